package io.tidemark.model.escrow;

import io.tidemark.model.check.Property;
import io.tidemark.protocol.wire.AllocationDecoder;
import io.tidemark.protocol.wire.AllocationEncoder;
import io.tidemark.protocol.wire.CreditReturnEncoder;
import io.tidemark.protocol.wire.DenialEncoder;
import io.tidemark.protocol.wire.Flag;
import java.util.Optional;

/**
 * A rule, and the property that fails without it. The production code has no switch for any of them: the model corrupts
 * the field that carries the rule, or calls the lender wrongly.
 */
enum EscrowRule {
    /** The ledger revokes a denial when more credit becomes available. */
    REVOKE_DENIAL(Property.NO_STALE_DENIAL),
    /** A holder gives up its idle credit when the ledger sweeps, before anyone is denied. */
    SWEEP_BEFORE_DENIAL(Property.NO_FALSE_REJECT),
    /** An engine states its reserved lots, so that the ledger denies no claim that their release would cover. */
    REPORT_RESERVED_LOTS(Property.NO_FALSE_REJECT),
    /** A holder remembers a denial instead of asking again. */
    REMEMBER_DENIAL(Property.BOUNDED_REQUESTS),
    /** A holder answers a recall even if it has nothing to return. */
    ANSWER_EMPTY_RECALL(Property.PROGRESS),
    /** A return names the allocations that it follows, so that an older one is not taken for the response to a recall. */
    NUMBER_RETURNS(Property.WITHDRAWAL_AFTER_RECALL),
    /** A withdrawal waits for the recall even if the pool covers it. */
    AWAIT_RECALL_FOR_WITHDRAWAL(Property.WITHDRAWAL_AFTER_RECALL),
    /** A lower limit is acknowledged only after the recall. */
    AWAIT_RECALL_FOR_LIMIT(Property.LIMIT_BINDS_WHEN_ACKNOWLEDGED),
    /** A fenced epoch's credit counts as spent until the barriers arrive. */
    RECLAIM_AFTER_BARRIERS(Property.NO_DOUBLE_SPENDING);

    final Property guardedProperty;

    EscrowRule(Property guardedProperty) {
        this.guardedProperty = guardedProperty;
    }

    /** Returns what is sent in place of {@code message} when this rule is removed. */
    Optional<WireMessage> corruptMessage(WireMessage message) {
        if (this == REVOKE_DENIAL && isRevocation(message)) {
            return Optional.empty();
        }
        return Optional.of(
                switch (this) {
                    case SWEEP_BEFORE_DENIAL ->
                        message.withChange(
                                new AllocationEncoder(), allocation -> allocation.allowance(Integer.MAX_VALUE));
                    case REMEMBER_DENIAL ->
                        message.withChange(new DenialEncoder(), denial -> denial.threshold(Integer.MAX_VALUE));
                    case ANSWER_EMPTY_RECALL ->
                        message.withChange(
                                new AllocationEncoder(), allocation -> allocation.requiresReturn(Flag.FALSE));
                    case NUMBER_RETURNS ->
                        message.withChange(
                                new CreditReturnEncoder(), credit -> credit.allocationNumber(Integer.MAX_VALUE));
                    case REPORT_RESERVED_LOTS ->
                        message.withChange(new CreditReturnEncoder(), credit -> credit.provisionalAmount(0));
                    default -> message;
                });
    }

    private static boolean isRevocation(WireMessage message) {
        return message.createDecoder() instanceof AllocationDecoder allocation
                && allocation.amount() == 0
                && allocation.requestNumber() == 0
                && allocation.requiresReturn() == Flag.FALSE;
    }
}
