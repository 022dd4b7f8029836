package io.tidemark.gateway.credit;

import io.tidemark.escrow.policy.LeaseTerms;
import io.tidemark.escrow.policy.Uptime;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LeaseRequestEncoder;
import io.tidemark.protocol.wire.LeaseSuspensionDecoder;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * The gateway's lease from each ledger shard, without which it takes no credit that the shard has lent. Money does not
 * depend on a lease. It bounds how stale the slices can be, and it runs out before the shard may fence the epoch.
 *
 * <p>Operators' changes complete without a fenced gateway, so a new epoch takes no order until shard 0's first grant has
 * <em>confirmed</em> it. Those changes precede the grant in the channel, and shard 0 awaits the gateway for later ones.
 */
public final class HeldLeases {
    private static final long RENEWAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

    /** How often a claim that has timed out looks for the response of its shard. */
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** The request time of the latest grant from a fence until the first grant of the new epoch. */
    private static final long NO_GRANT_NS = -1;

    /** A request, a trim and a sweep take one round trip each. The fourth allows for the slowest holder. */
    private static final int ROUND_TRIPS_PER_DECISION = 4;

    private final GroupLayout layout;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final LeaseRequestEncoder encoder = new LeaseRequestEncoder();
    private final Uptime uptime = new Uptime();

    // Log times, by shard.
    private final long[] expiryNs;
    private final long[] renewalNs;

    // Of the latest grant: when it was requested, and when it arrived.
    private final long[] grantRequestNs;
    private final long[] grantArrivalNs;

    /** The members whose shards have suspended the lease for them. */
    private final BitSet suspendedMembers = new BitSet();

    /** Answers to requests up to this log time are ignored. */
    private long dropTimeNs = -1;

    private boolean isEpochConfirmed = true;
    private long nowNs;

    /** The most real time that the log time omits before the current entry, if that is a leader's first. */
    private long maxOmittedNs;

    public HeldLeases(GroupLayout layout, Outbox outbox, MessageWriter writer) {
        this.layout = layout;
        this.outbox = outbox;
        this.writer = writer;
        expiryNs = new long[layout.shardCount()];
        renewalNs = new long[layout.shardCount()];
        grantRequestNs = new long[layout.shardCount()];
        grantArrivalNs = new long[layout.shardCount()];
    }

    public void beginEntry(long nowNs, long wallTimeUs) {
        this.nowNs = nowNs;
        maxOmittedNs = LeaseTerms.DURATION_NS;
        uptime.beginEntry(nowNs, wallTimeUs);
    }

    public long getEntryGapNs() {
        return uptime.getEntryGapNs();
    }

    boolean isEpochConfirmed() {
        return isEpochConfirmed;
    }

    /** Returns whether the confirmation of the epoch can still arrive before {@code deadlineNs}. */
    boolean isConfirmationExpected(long deadlineNs) {
        return nowNs < deadlineNs && isResponsive(LedgerRequest.AUTHORITY_SHARD);
    }

    public boolean areAllHeld() {
        for (int shard = 0; shard < expiryNs.length; shard++) {
            if (!isHeld(shard)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the leases of the account's member and group are held. */
    boolean areHeld(AccountState account) {
        return isHeld(account.member.shard)
                && !isSuspended(account.member)
                && (!account.hasGroup() || isHeld(account.groupShard));
    }

    boolean isSuspended(GatewayMember member) {
        return suspendedMembers.get(member.index);
    }

    public boolean isHeld(int shard) {
        return nowNs < expiryNs[shard];
    }

    /** Returns false if {@code shard} may count this gateway as lost, because it has granted no lease since the latest fence. */
    boolean knowsEpoch(int shard) {
        return grantRequestNs[shard] != NO_GRANT_NS;
    }

    /** Returns when the latest grant of {@code shard} was requested. */
    long getGrantRequestNs(int shard) {
        return grantRequestNs[shard];
    }

    /** Returns whether the account's missing leases can still arrive before {@code deadlineNs}. */
    boolean areExpected(AccountState account, long deadlineNs) {
        return nowNs < deadlineNs
                && isHeldOrExpected(account.member.shard)
                && (!account.hasGroup() || isHeldOrExpected(account.groupShard));
    }

    public void limitOmittedTime(long omittedNs) {
        maxOmittedNs = Math.min(omittedNs, LeaseTerms.DURATION_NS);
    }

    /** Shortens each lease by the time that the log may omit. Without a bound on that time, no lease remains. */
    public void onLeaderChange() {
        uptime.onLeaderChange();
        if (maxOmittedNs == LeaseTerms.DURATION_NS) {
            dropAll();
            return;
        }
        for (int shard = 0; shard < expiryNs.length; shard++) {
            expiryNs[shard] -= maxOmittedNs;
        }
        restartRequests();
    }

    public void startEpoch() {
        isEpochConfirmed = false;
        Arrays.fill(grantRequestNs, NO_GRANT_NS);
        dropAll();
    }

    /**
     * Delays a pending confirmation by a round trip from this entry. Requests that the server authenticated before it
     * applied the entry are in the log by then.
     */
    public void restartConfirmation() {
        if (!isEpochConfirmed) {
            dropAll();
        }
    }

    public void onPeerProbe(int sourceGroup, DirectBuffer buffer, int offset) {
        uptime.respondToProbe(sourceGroup, buffer, offset, 0, writer);
    }

    public void onSuspension(int shard, LeaseSuspensionDecoder suspension) {
        byte[] bits = new byte[suspension.membersLength()];
        suspension.getMembers(bits, 0, bits.length);
        for (int member : suspendedMembers.stream().toArray()) {
            suspendedMembers.set(member, layout.getOwnerShard(member) != shard);
        }
        suspendedMembers.or(BitSet.valueOf(bits));
    }

    /** The lease counts from the request, so a delayed grant never extends it. */
    public void onGrant(int shard, long requestTimeNs) {
        if (requestTimeNs > dropTimeNs || knowsEpoch(shard)) {
            grantRequestNs[shard] = requestTimeNs;
            grantArrivalNs[shard] = nowNs;
        }
        if (requestTimeNs > dropTimeNs) {
            expiryNs[shard] = requestTimeNs + LeaseTerms.DURATION_NS;
            isEpochConfirmed |= shard == LedgerRequest.AUTHORITY_SHARD;
        }
    }

    /**
     * Returns until when a claim on {@code shard} that has waited for {@code timeoutNs} since {@code startNs} waits on. The shard may have
     * stalled, so a renewal follows the claim's request. Its grant shows that the shard has the request, and how slow it is.
     */
    long extendDeadline(int shard, long startNs, long timeoutNs) {
        if (!isResponsive(shard)) {
            return 0;
        }
        if (grantRequestNs[shard] > startNs) {
            long roundTripNs = grantArrivalNs[shard] - grantRequestNs[shard];
            return grantArrivalNs[shard] + Math.min(timeoutNs, ROUND_TRIPS_PER_DECISION * roundTripNs);
        }
        if (renewalNs[shard] - RENEWAL_INTERVAL_NS <= startNs) {
            renewalNs[shard] = Math.min(renewalNs[shard], nowNs + 1);
        }
        return nowNs + POLL_INTERVAL_NS;
    }

    /** Sends the renewals that are due. An unresponsive shard gets none, which bounds the backlog of its channel. */
    public void sendRenewals(int epoch) {
        for (int shard = 0; shard < renewalNs.length; shard++) {
            if (nowNs >= renewalNs[shard] && isResponsive(shard)) {
                writer.begin(encoder).requestTimeNs(getRequestTimeNs()).epoch(epoch);
                writer.send(layout.getShardGroup(shard), encoder);
                renewalNs[shard] = nowNs + RENEWAL_INTERVAL_NS;
            }
        }
    }

    public long getNextDeadlineNs() {
        long deadlineNs = StateMachine.NO_DEADLINE;
        for (int shard = 0; shard < renewalNs.length; shard++) {
            if (isResponsive(shard)) {
                deadlineNs = Math.min(deadlineNs, renewalNs[shard]);
            }
        }
        return deadlineNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nowNs);
        output.writeLong(dropTimeNs);
        for (int shard = 0; shard < expiryNs.length; shard++) {
            output.writeLong(expiryNs[shard]);
            output.writeLong(renewalNs[shard]);
        }
        output.writeBoolean(isEpochConfirmed);
        uptime.writeSnapshot(output);
        Snapshots.writeLongs(output, grantRequestNs);
        Snapshots.writeLongs(output, grantArrivalNs);
        Snapshots.writeBits(output, suspendedMembers);
    }

    public void readSnapshot(DataInput input) throws IOException {
        nowNs = input.readLong();
        dropTimeNs = input.readLong();
        for (int shard = 0; shard < expiryNs.length; shard++) {
            expiryNs[shard] = input.readLong();
            renewalNs[shard] = input.readLong();
        }
        isEpochConfirmed = input.readBoolean();
        uptime.readSnapshot(input);
        Snapshots.readLongs(input, grantRequestNs);
        Snapshots.readLongs(input, grantArrivalNs);
        Snapshots.readBits(input, suspendedMembers);
    }

    private void dropAll() {
        Arrays.fill(expiryNs, 0);
        restartRequests();
    }

    private void restartRequests() {
        Arrays.fill(renewalNs, 0);
        dropTimeNs = getRequestTimeNs();
    }

    /** Log time may stand still across a leader change, yet a request after a drop must differ from those before. */
    private long getRequestTimeNs() {
        return Math.max(nowNs, dropTimeNs + 1);
    }

    private boolean isHeldOrExpected(int shard) {
        return isHeld(shard) || isResponsive(shard);
    }

    private boolean isResponsive(int shard) {
        return outbox.isResponsive(layout.getShardGroup(shard));
    }
}
