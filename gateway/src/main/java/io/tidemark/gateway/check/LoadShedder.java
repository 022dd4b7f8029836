package io.tidemark.gateway.check;

import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AdmissionVerdictDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/**
 * Rejects an order or a replace that needs a group which the leader's latest verdict names as overloaded. That precedes all other
 * checks, because a rejection has to cost far less than an accept.
 */
public final class LoadShedder {
    /** In an overload of shared cores, one gateway can reject nothing for several seconds. */
    private static final long RECENT_DURATION_NS = TimeUnit.SECONDS.toNanos(10);

    private final LogClock clock;
    private final int gateway;
    private final GroupLayout layout;
    private final Contracts contracts;
    private final RequestValidator validator;
    private final Admission admission;
    private final BitSet overloadedGroups = new BitSet();

    /** Log times, by member. It only advises the next leader, so it is not in the snapshot. */
    private final Long2LongHashMap recentUntilNsByMember = new Long2LongHashMap(Long.MIN_VALUE);

    public LoadShedder(
            LogClock clock,
            int gateway,
            GroupLayout layout,
            Contracts contracts,
            RequestValidator validator,
            Admission admission) {
        this.clock = clock;
        this.validator = validator;
        this.gateway = gateway;
        this.layout = layout;
        this.contracts = contracts;
        this.admission = admission;
    }

    public void onVerdict(AdmissionVerdictDecoder verdict) {
        overloadedGroups.clear();
        for (AdmissionVerdictDecoder.OverloadedGroupsDecoder row : verdict.overloadedGroups()) {
            overloadedGroups.set(row.group());
        }
    }

    public boolean isSheddingAll() {
        return overloadedGroups.get(gateway);
    }

    public boolean hasShedRecently(int member) {
        return clock.getNowNs() < recentUntilNsByMember.get(member);
    }

    public void onLeaderChange() {
        overloadedGroups.clear();
    }

    /** Returns whether {@code request} is a replace that no overload rejects. */
    public boolean isReduction(Request request, AccountState account) {
        return validator.isReduction(request, account);
    }

    /** Returns whether it has rejected the request. A reducing replace and the first close of a position always pass. */
    public boolean tryShedRequest(Request request, AccountState account) {
        if (overloadedGroups.isEmpty()) {
            return false;
        }
        int contract = validator.findContract(request, account);
        if (contract == ReferenceData.NOT_FOUND
                || !isOverloaded(contract, account)
                || validator.isReduction(request, account)
                || validator.isFirstClose(request, account)) {
            return false;
        }
        recentUntilNsByMember.put(account.member.index, clock.getNowNs() + RECENT_DURATION_NS);
        admission.rejectRequest(request, account, Reason.OVERLOADED);
        return true;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, overloadedGroups);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readBits(input, overloadedGroups);
    }

    private boolean isOverloaded(int contract, AccountState account) {
        return isSheddingAll()
                || overloadedGroups.get(contracts.getEngineGroup(contract))
                || overloadedGroups.get(layout.getShardGroup(account.member.shard));
    }
}
