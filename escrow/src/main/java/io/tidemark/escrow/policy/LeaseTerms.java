package io.tidemark.escrow.policy;

import java.util.concurrent.TimeUnit;

/** What a gateway and a ledger shard must agree on about a lease. */
public final class LeaseTerms {
    /** A gateway counts it from its request and a shard from its grant, so the gateway's lease ends first. */
    public static final long DURATION_NS = TimeUnit.SECONDS.toNanos(6);

    private LeaseTerms() {}
}
