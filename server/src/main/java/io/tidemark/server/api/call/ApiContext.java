package io.tidemark.server.api.call;

/** What the HTTP listeners of all replicas of a process share. */
public final class ApiContext {
    public final ConcurrencyLimit memberQueries =
            new ConcurrencyLimit("queries of members", 8, /* isDividedAmongUsers= */ true);
    public final ConcurrencyLimit deskQueries = new ConcurrencyLimit("queries", 24, /* isDividedAmongUsers= */ false);
    public final ConcurrencyLimit changes = new ConcurrencyLimit("changes", 24, /* isDividedAmongUsers= */ false);

    /** A console has four queries in flight, and a change can wait 30 s for a group that is down. */
    public final ConcurrencyLimit riskRequests =
            new ConcurrencyLimit("requests of risk users", 64, /* isDividedAmongUsers= */ true);

    /** One member gets as many as it can have connections. This bounds the threads of the requests that it has abandoned. */
    public final ConcurrencyLimit memberCancels =
            new ConcurrencyLimit("cancels of members", 512, /* isDividedAmongUsers= */ true);

    public final UserSessions sessions;

    public ApiContext(UserSessions sessions) {
        this.sessions = sessions;
    }
}
