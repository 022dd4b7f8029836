package io.tidemark.audit.promise;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import org.agrona.collections.LongLongConsumer;

/** Finds the position limits that a lot counts toward. */
public final class PositionResources {
    private PositionResources() {}

    /** Passes the resource id of the member's limit, and of the group's if any, with the contract's weight. */
    public static void visitLimits(
            ReferenceData referenceData, int account, int contract, boolean longSide, LongLongConsumer visitor) {
        Contract definition = referenceData.getContract(contract);
        visitor.accept(
                ResourceIds.getMemberLimit(referenceData.getAccountMember(account), definition.product(), longSide),
                definition.weight());
        int group = referenceData.getAccountGroup(account);
        if (group != ReferenceData.NO_GROUP) {
            visitor.accept(ResourceIds.getGroupLimit(group, definition.product(), longSide), definition.weight());
        }
    }
}
