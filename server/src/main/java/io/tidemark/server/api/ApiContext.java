package io.tidemark.server.api;

/** What the HTTP listeners of all replicas of a process share. */
public final class ApiContext {
    final ConcurrencyLimit memberQueries =
            new ConcurrencyLimit("queries of members", 8, /* isDividedAmongUsers= */ true);
    final ConcurrencyLimit deskQueries = new ConcurrencyLimit("queries", 24, /* isDividedAmongUsers= */ false);
    final ConcurrencyLimit changes = new ConcurrencyLimit("changes", 24, /* isDividedAmongUsers= */ false);

    /** One member gets as many as it can have connections. This bounds the threads of the requests that it has abandoned. */
    final ConcurrencyLimit memberCancels =
            new ConcurrencyLimit("cancels of members", 512, /* isDividedAmongUsers= */ true);

    final UserSessions sessions;

    public ApiContext(UserSessions sessions) {
        this.sessions = sessions;
    }
}
