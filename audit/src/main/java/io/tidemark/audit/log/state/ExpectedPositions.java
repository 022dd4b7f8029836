package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.util.List;

/** The positions that a group must have: those it started with, plus each fill that it received, once. */
public final class ExpectedPositions {

    public final PositionStore store = new PositionStore();

    /** Copies the first {@code accountCount} accounts of {@code initial}. */
    public ExpectedPositions(PositionStore initial, int accountCount) {
        for (int account = 0; account < accountCount; account++) {
            for (int entry = 0; entry < initial.getEntryCount(account); entry++) {
                int contract = initial.getEntryContract(account, entry);
                store.addLots(account, contract, true, initial.getEntryLongLots(account, entry));
                store.addLots(account, contract, false, initial.getEntryShortLots(account, entry));
            }
        }
    }

    /** Applies a fill. {@code addedLots} is negative for a close. */
    public void addLots(ReferenceData referenceData, int account, int contract, boolean longSide, long addedLots) {
        if (addedLots < 0 && store.getLots(account, contract, longSide) + addedLots < 0) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "a fill closes %d lots, more than %s"
                            .formatted(
                                    -addedLots,
                                    Descriptions.describePosition(referenceData, account, contract, longSide)));
        }
        store.addLots(account, contract, longSide, addedLots);
    }

    /** Applies a gateway's removal of a position, which must be the whole side of an expired contract. */
    public void removeExpiredLots(ReferenceData referenceData, int account, int contract, boolean longSide, long lots) {
        if (!referenceData.isExpired(contract) || lots != store.getLots(account, contract, longSide)) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "an expiry removes %d lots, which are not all expired lots of %s"
                            .formatted(
                                    lots, Descriptions.describePosition(referenceData, account, contract, longSide)));
        }
        store.addLots(account, contract, longSide, -lots);
    }

    /** {@code settled} is the reference data of the last settlement, so it may lack later contracts. */
    public void checkNoExpiredLots(ReferenceData settled, int account) {
        for (int entry = 0; entry < store.getEntryCount(account); entry++) {
            int contract = store.getEntryContract(account, entry);
            if (contract < settled.getContractCount() && settled.isExpired(contract)) {
                throw new Violation(
                        AuditedPromise.EXACTLY_ONCE,
                        "account %d keeps its position in the expired contract %s"
                                .formatted(
                                        account, settled.getContract(contract).name()));
            }
        }
    }

    /** Checks one account of {@code actual}, which {@code source} names. */
    public void checkAccount(ReferenceData referenceData, int account, PositionStore actual, String source) {
        for (PositionStore listed : List.of(store, actual)) {
            for (int entry = 0; entry < listed.getEntryCount(account); entry++) {
                checkSide(referenceData, account, listed.getEntryContract(account, entry), true, actual, source);
                checkSide(referenceData, account, listed.getEntryContract(account, entry), false, actual, source);
            }
        }
    }

    private void checkSide(
            ReferenceData referenceData,
            int account,
            int contract,
            boolean longSide,
            PositionStore actual,
            String source) {
        long expectedLots = store.getLots(account, contract, longSide);
        long actualLots = actual.getLots(account, contract, longSide);
        if (actualLots != expectedLots) {
            throw new Violation(
                    AuditedPromise.EXACTLY_ONCE,
                    "%s is %d at the %s, but its fills give %d"
                            .formatted(
                                    Descriptions.describePosition(referenceData, account, contract, longSide),
                                    actualLots,
                                    source,
                                    expectedLots));
        }
    }
}
