package io.tidemark.reference.settings;

import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;

/**
 * The orders of one member, group or account.
 *
 * @param gateway an index or {@link #ALL}
 * @param contract an index or {@link #ALL}
 * @param side {@code NULL_VAL} for both
 */
public record OrderSelection(PartyType partyType, int party, int gateway, int contract, Side side) {
    public static final int ALL = -1;

    /** Selects all orders of the party. */
    public OrderSelection(PartyType partyType, int party) {
        this(partyType, party, ALL, ALL, Side.NULL_VAL);
    }

    /** {@code account} belongs to the party. */
    public OrderSelection narrowToAccount(int account) {
        return new OrderSelection(PartyType.ACCOUNT, account, gateway, contract, side);
    }

    /** Ignores {@link #gateway}. */
    public boolean includesAccount(ReferenceData referenceData, int account) {
        return party == getParty(referenceData, partyType, account);
    }

    public boolean includesTerms(int orderContract, boolean isBuy) {
        return (contract == ALL || contract == orderContract) && includesSide(isBuy);
    }

    boolean includesSide(boolean isBuy) {
        return side != (isBuy ? Side.SELL : Side.BUY);
    }

    static int getParty(ReferenceData referenceData, PartyType partyType, int account) {
        return switch (partyType) {
            case MEMBER -> referenceData.getAccountMember(account);
            case GROUP -> referenceData.getAccountGroup(account);
            case ACCOUNT -> account;
            case NULL_VAL -> throw Invariant.createViolation("a selection has a partyType");
        };
    }
}
