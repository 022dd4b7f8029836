package io.tidemark.reference.limits;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The limits that the exchange and the member have set for one account. */
public record LimitLevels(LimitTable ofExchange, LimitTable ofMember) {
    public static final LimitLevels NONE = new LimitLevels(LimitTable.EMPTY, LimitTable.EMPTY);

    public LimitTable getLevel(boolean isOfMember) {
        return isOfMember ? ofMember : ofExchange;
    }

    public LimitLevels withLevel(boolean isOfMember, LimitTable limits) {
        return isOfMember ? new LimitLevels(ofExchange, limits) : new LimitLevels(limits, ofMember);
    }

    /** Returns the limits that bind, or null if none is set. */
    public @Nullable LimitTable computeEffectiveLimits() {
        return equals(NONE) ? null : ofExchange.intersect(ofMember);
    }

    void writeTo(DataOutput output) throws IOException {
        ofExchange.writeTo(output);
        ofMember.writeTo(output);
    }

    static LimitLevels readFrom(DataInput input) throws IOException {
        return new LimitLevels(LimitTable.readFrom(input), LimitTable.readFrom(input));
    }
}
