package io.tidemark.gateway.check;

import io.tidemark.gateway.request.Request;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Rejects the new orders and replaces beyond their member's rate limit at this gateway. Each request that passes charges the member
 * its share of a second of log time, and the charge may run one second ahead.
 */
public final class RateLimits {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

    private final LogClock clock;

    private final AccountStates accounts;
    private final RequestValidator validator;
    private final Admission admission;

    public RateLimits(LogClock clock, AccountStates accounts, RequestValidator validator, Admission admission) {

        this.clock = clock;

        this.accounts = accounts;
        this.validator = validator;
        this.admission = admission;
    }

    /** Returns whether it has rejected the request. A reducing replace is exempt, like a cancel. */
    public boolean tryRejectRequest(Request request, AccountState account) {
        GatewayMember member = account.member;
        if (member.requestIntervalNs == 0 || validator.isReduction(request, account)) {
            return false;
        }
        long chargeEndNs = Math.max(member.rateChargeEndNs, clock.getNowNs()) + member.requestIntervalNs;
        if (chargeEndNs <= clock.getNowNs() + SECOND_NS) {
            member.rateChargeEndNs = chargeEndNs;
            return false;
        }
        admission.rejectRequest(request, account, Reason.RATE_LIMIT);
        return true;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                accounts.getMembers().stream()
                        .filter(member -> member.rateChargeEndNs != 0)
                        .toList(),
                member -> {
                    output.writeInt(member.index);
                    output.writeLong(member.rateChargeEndNs);
                });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input,
                () -> Objects.requireNonNull(accounts.findMember(input.readInt())).rateChargeEndNs = input.readLong());
    }
}
