package io.tidemark.server.http;

import io.tidemark.server.loop.InputBudget;

/** The limits that all HTTP listeners of a process share. Each connection holds a thread, so they are also counted. */
public final class HttpQuotas {
    final ConnectionQuota unauthenticated = new ConnectionQuota(HttpListener.MAX_UNAUTHENTICATED_COUNT);
    final ConnectionQuota authenticated = new ConnectionQuota(HttpListener.MAX_AUTHENTICATED_COUNT);
    final InputBudget inputBudget;

    public HttpQuotas(InputBudget inputBudget) {
        this.inputBudget = inputBudget;
    }
}
