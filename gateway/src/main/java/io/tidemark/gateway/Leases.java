package io.tidemark.gateway;

import io.tidemark.escrow.LeaseTerms;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.wire.LeaseRequestEncoder;
import io.tidemark.replication.Outbox;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The gateway's lease from each ledger shard, without which it takes no credit that the shard has lent. Money does not
 * depend on a lease. It bounds how stale the slices can be, and it runs out before the shard may fence the epoch.
 */
final class Leases {
    private static final long RENEWAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    private final GroupLayout layout;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final LeaseRequestEncoder encoder = new LeaseRequestEncoder();

    // Log times, by shard.
    private final long[] expiryNs;
    private final long[] renewalNs;

    /** Answers to requests up to this log time are ignored. */
    private long dropTimeNs = -1;

    private long nowNs;

    Leases(GroupLayout layout, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.outbox = outbox;
        this.writer = writer;
        expiryNs = new long[layout.shardCount()];
        renewalNs = new long[layout.shardCount()];
    }

    void beginEntry(long nowNs) {
        this.nowNs = nowNs;
    }

    boolean areAllHeld() {
        for (int shard = 0; shard < expiryNs.length; shard++) {
            if (!isHeld(shard)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the leases of the account's member and group are held. */
    boolean areHeld(AccountState account) {
        return isHeld(account.member.shard) && (!account.hasGroup() || isHeld(account.groupShard));
    }

    /** Returns whether the account's missing leases can still arrive before {@code deadlineNs}. */
    boolean areExpected(AccountState account, long deadlineNs) {
        return nowNs < deadlineNs
                && isHeldOrExpected(account.member.shard)
                && (!account.hasGroup() || isHeldOrExpected(account.groupShard));
    }

    /**
     * Drops every lease and asks again: in a new epoch, and at a leader change, where log time omits an unknown
     * interval.
     */
    void dropAll() {
        Arrays.fill(expiryNs, 0);
        Arrays.fill(renewalNs, 0);
        dropTimeNs = getRequestTimeNs();
    }

    /** The lease counts from the request, so a delayed grant never extends it. */
    void onGrant(int shard, long requestTimeNs) {
        if (requestTimeNs > dropTimeNs) {
            expiryNs[shard] = requestTimeNs + LeaseTerms.DURATION_NS;
        }
    }

    /** Sends the renewals that are due. An unresponsive shard gets none, which bounds the backlog of its channel. */
    void sendRenewals(int epoch) {
        for (int shard = 0; shard < renewalNs.length; shard++) {
            if (nowNs >= renewalNs[shard] && isResponsive(shard)) {
                writer.begin(encoder).requestTimeNs(getRequestTimeNs()).epoch(epoch);
                writer.send(layout.getShardGroup(shard), encoder);
                renewalNs[shard] = nowNs + RENEWAL_INTERVAL_NS;
            }
        }
    }

    long getNextDeadlineNs() {
        long deadlineNs = StateMachine.NO_DEADLINE;
        for (int shard = 0; shard < renewalNs.length; shard++) {
            if (isResponsive(shard)) {
                deadlineNs = Math.min(deadlineNs, renewalNs[shard]);
            }
        }
        return deadlineNs;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nowNs);
        output.writeLong(dropTimeNs);
        for (int shard = 0; shard < expiryNs.length; shard++) {
            output.writeLong(expiryNs[shard]);
            output.writeLong(renewalNs[shard]);
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        nowNs = input.readLong();
        dropTimeNs = input.readLong();
        for (int shard = 0; shard < expiryNs.length; shard++) {
            expiryNs[shard] = input.readLong();
            renewalNs[shard] = input.readLong();
        }
    }

    /** Log time may stand still across a leader change, yet a request after a drop must differ from those before. */
    private long getRequestTimeNs() {
        return Math.max(nowNs, dropTimeNs + 1);
    }

    private boolean isHeld(int shard) {
        return nowNs < expiryNs[shard];
    }

    private boolean isHeldOrExpected(int shard) {
        return isHeld(shard) || isResponsive(shard);
    }

    private boolean isResponsive(int shard) {
        return outbox.isResponsive(layout.getShardGroup(shard));
    }
}
