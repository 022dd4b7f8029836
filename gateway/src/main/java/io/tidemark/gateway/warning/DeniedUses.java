package io.tidemark.gateway.warning;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.warning.LimitExcess;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The uses that the shards have stated in their recent denials, for the rejections that follow. */
public final class DeniedUses {
    private static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    private record StatedUse(long used, long timeNs) {}

    private final LogClock clock;
    private final Map<Long, StatedUse> usesByResource = new TreeMap<>();

    DeniedUses(LogClock clock) {
        this.clock = clock;
    }

    /** {@code used} is negative in the denial of an earlier release. */
    public void addUse(long resource, long used) {
        usesByResource.put(resource, new StatedUse(Math.max(LimitExcess.UNKNOWN_USE, used), clock.getNowNs()));
    }

    /** Returns the use of the funds or the position limit that {@code reason} names, or {@link LimitExcess#UNKNOWN_USE}. */
    public long findUse(Reason reason, AccountState account, int product, boolean isLong) {
        long resource = switch (reason) {
            case MEMBER_POSITION_LIMIT -> ResourceIds.getMemberLimit(account.member.index, product, isLong);
            case GROUP_POSITION_LIMIT -> ResourceIds.getGroupLimit(account.group, product, isLong);
            default -> ResourceIds.getFunds(account.member.index);
        };
        StatedUse stated = usesByResource.get(resource);
        return stated == null || isOutdated(stated) ? LimitExcess.UNKNOWN_USE : stated.used();
    }

    void removeOutdatedUses() {
        usesByResource.values().removeIf(this::isOutdated);
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                usesByResource.entrySet(),
                entry -> Snapshots.writeLongs(
                        output,
                        entry.getKey(),
                        entry.getValue().used(),
                        entry.getValue().timeNs()));
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(
                input, () -> usesByResource.put(input.readLong(), new StatedUse(input.readLong(), input.readLong())));
    }

    private boolean isOutdated(StatedUse stated) {
        return clock.getNowNs() - stated.timeNs() > MAX_AGE_NS;
    }
}
