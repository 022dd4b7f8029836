package io.tidemark.verifier.state;

import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * A member's funds in cents, or one side of a position limit in weighted lots. A history does not show when the cluster
 * acted, so a use counts only while it is certain: from the arrival of its confirmation until the earliest time at which
 * it can have ended. A deficit is therefore a violation under every possible timing.
 */
public final class TrackedResource {
    /** An amount that was certainly in use at {@code startUs}, unless its end was earlier. */
    public record Use(TrackedResource resource, long startUs, long amount) {
        public void recordEnd(long earliestEndUs) {
            resource.headroom.addUse(startUs, earliestEndUs, amount);
        }
    }

    private static final int CLAIM_FIELD_COUNT = 3;

    public final HeadroomCurve headroom;
    private final String name;
    private final Promise promise;
    private final LongStream.Builder claims = LongStream.builder();

    public TrackedResource(String name, Promise promise, long capacity) {
        this.name = name;
        this.promise = promise;
        headroom = new HeadroomCurve(capacity);
    }

    /** Requires that {@code amount} was free at some instant of the interval. This covers orders with no certain use. */
    void addClaim(long startUs, long endUs, long amount) {
        claims.add(startUs).add(endUs).add(amount);
    }

    public void checkCapacity(Findings findings) {
        record Claim(String resource, long sentUs, long acceptedUs, long amount) {}

        HeadroomCurve.Steps steps = headroom.computeSteps();
        Optional<String> deficit = steps.findDeficit();
        findings.checkRule(promise, deficit.isEmpty(), "the certain use fits", name + " " + deficit.orElse(""));
        long[] fields = claims.build().toArray();
        for (int index = 0; index < fields.length; index += CLAIM_FIELD_COUNT) {
            var claim = new Claim(name, fields[index], fields[index + 1], fields[index + 2]);
            boolean fits =
                    steps.streamAmounts(claim.sentUs(), claim.acceptedUs()).anyMatch(free -> free >= claim.amount());
            findings.checkRule(promise, fits, "an accepted order fitted at some instant", claim);
        }
    }
}
