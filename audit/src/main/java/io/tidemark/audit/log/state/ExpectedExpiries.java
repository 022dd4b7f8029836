package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.PositionResources;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.wire.ExpiredLotsDecoder;
import io.tidemark.reference.ReferenceData;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongCounterMap;

/** What the expiries of a settlement must do at one shard: close every position in the contracts, and free exactly their lots. */
public final class ExpectedExpiries {
    private final GroupLayout layout;
    private final int shard;
    private final Ledger ledger;
    private final LoanBook loanBook;

    /** By limit of a group, the expired lots less those that this shard has reported. Empty between entries. */
    private final Long2LongCounterMap unreportedLots = new Long2LongCounterMap(0);

    public ExpectedExpiries(GroupLayout layout, int shard, Ledger ledger, LoanBook loanBook) {
        this.layout = layout;
        this.shard = shard;
        this.ledger = ledger;
        this.loanBook = loanBook;
    }

    public void observeReceived(ExpiredLotsDecoder message) {
        loanBook.getLoans(message.resource()).heldLots -= message.weightedLots();
    }

    public void observeSent(ExpiredLotsDecoder message) {
        unreportedLots.addAndGet(message.resource(), -message.weightedLots());
    }

    /** Follows a settlement with the reference data {@code data}. */
    public void closePositions(ReferenceData data, ExpectedPositions positions, ExpectedFigures figures) {
        IntStream.range(0, data.getAccountCount())
                .forEach(account -> positions.store.visitExpiredSides(data, account, (contract, isLong, lots) -> {
                    positions.addLots(data, account, contract, isLong, -lots);
                    figures.addFill(
                            data.getAccountMember(account),
                            isLong ? -lots : lots,
                            data.computeLotValue(
                                    contract, data.getContract(contract).settlementPrice()));
                    PositionResources.visitLimits(
                            data,
                            account,
                            contract,
                            isLong,
                            (resource, weight) -> releaseLots(resource, lots * weight));
                }));
    }

    public void checkReports() {
        unreportedLots.forEach((resource, lots) -> {
            throw Descriptions.createViolation(
                    ledger.getReferenceData(), resource, "the report of an expiry lacks %s", lots);
        });
    }

    /** After a snapshot, the book reads a limit from the ledger when it is first used, so that must precede the release. */
    public void loadLimits(ExpectedPositions positions) {
        ReferenceData data = ledger.getReferenceData();
        IntStream.range(0, data.getAccountCount())
                .forEach(account -> positions.store.visitExpiredSides(
                        data,
                        account,
                        (contract, isLong, lots) ->
                                PositionResources.visitLimits(data, account, contract, isLong, (resource, weight) -> {
                                    if (isOwnLimit(resource)) {
                                        loanBook.getLoans(resource);
                                    }
                                })));
    }

    private void releaseLots(long resource, long weightedLots) {
        if (!ResourceIds.isGroupLimit(resource)) {
            loanBook.getLoans(resource).heldLots -= weightedLots;
        } else {
            unreportedLots.addAndGet(resource, weightedLots);
        }
    }

    private boolean isOwnLimit(long resource) {
        return layout.getOwnerShard(ResourceIds.getOwner(resource)) == shard;
    }
}
