package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Money;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.LimitScope;
import java.util.Arrays;

/** Names resources and amounts in the evidence of a violation. */
public final class Descriptions {
    private Descriptions() {}

    /** Returns a violation of the promise that protects {@code resource}. Each {@code %s} formats one amount of it. */
    @SuppressWarnings("AnnotateFormatMethod")
    public // The amounts are converted to text first.
    static Violation createViolation(ReferenceData referenceData, long resource, String format, long... amounts) {
        boolean isFunds = ResourceIds.isFunds(resource);
        Object[] texts = Arrays.stream(amounts)
                .mapToObj(amount -> isFunds ? Money.format(amount) : amount + " weighted lots")
                .toArray();
        return new Violation(
                isFunds ? AuditedPromise.MARGIN_WITHIN_EQUITY : AuditedPromise.POSITION_LIMITS,
                describeResource(referenceData, resource) + ": " + format.formatted(texts));
    }

    static String describePosition(ReferenceData referenceData, int account, int contract, boolean longSide) {
        return "the %s position of account %s in %s"
                .formatted(
                        longSide ? "long" : "short",
                        referenceData.getAccountName(account),
                        referenceData.getContract(contract).name());
    }

    private static String describeResource(ReferenceData referenceData, long resource) {
        LimitScope scope = ResourceIds.isGroupLimit(resource) ? LimitScope.GROUP : LimitScope.MEMBER;
        String owner = scope.getCode() + " " + referenceData.getOwnerName(scope, ResourceIds.getOwner(resource));
        if (ResourceIds.isFunds(resource)) {
            return "funds of " + owner;
        }
        return "%s limit of %s in %s"
                .formatted(
                        ResourceIds.isLong(resource) ? "long" : "short",
                        owner,
                        referenceData
                                .getProduct(ResourceIds.getProduct(resource))
                                .name());
    }
}
