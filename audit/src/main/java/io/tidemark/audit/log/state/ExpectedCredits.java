package io.tidemark.audit.log.state;

import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.state.WideSum;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.PositionConfirmationDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2LongCounterMap;

/** Derives from a shard's messages the positions whose hedge credit it may grant, and the credit that it must withhold. */
public final class ExpectedCredits {
    private final Ledger ledger;

    /** By the complete confirmations, and by all parts. */
    private final PositionStore confirmedLots = new PositionStore();

    private final PositionStore receivedLots = new PositionStore();

    // By account.
    private final Int2IntCounterMap epochs = new Int2IntCounterMap(0);
    private final Long2LongCounterMap withheldCredits = new Long2LongCounterMap(0);

    /** The gateways whose next confirmation may have started before the snapshot, and the accounts of those in this entry. */
    private final BitSet uncertainGateways = new BitSet();

    private final BitSet uncertainAccounts = new BitSet();
    private boolean isFirstEntry;
    private ReferenceData observedData;

    /** {@code carriedLots} has the positions with which the cluster was created. */
    public ExpectedCredits(Ledger ledger, PositionStore carriedLots) {
        this.ledger = ledger;
        observedData = ledger.getReferenceData();
        listAccounts().forEach(account -> setLots(account, carriedLots));
    }

    public void restoreFromLedger() {
        isFirstEntry = true;
        observedData = ledger.getReferenceData();
        copyFromLedger();
    }

    /** An account that has changed its gateway starts with {@code reportedLots} as confirmed. Must precede each observed message. */
    @SuppressWarnings("ReferenceEquality") // Each change creates a new instance.
    public void followMoves(PositionStore reportedLots) {
        ReferenceData current = ledger.getReferenceData();
        if (current != observedData) {
            listAccounts()
                    .filter(account -> current.getMoveCount(account) != observedData.getMoveCount(account))
                    .forEach(account -> {
                        setLots(account, reportedLots);
                        epochs.remove(account);
                        withheldCredits.remove(account);
                    });
            observedData = current;
        }
    }

    public void observeFill(FillReportDecoder fill) {
        if (tryEnterEpoch(fill.account(), fill.epoch()) && fill.actingVersion() >= 5) {
            withheldCredits.getAndAdd(fill.account(), Math.max(0, -fill.uncollectedFreeze()));
        }
    }

    /** Returns whether {@code message} completes a confirmation whose spent reserve the shard must take from the loan. */
    public boolean observeConfirmation(int gateway, PositionConfirmationDecoder message) {
        int account = message.account();
        if (ledger.getReferenceData().getAccountGateway(account) != gateway) {
            return message.complete() == Flag.TRUE && message.epoch() >= ledger.getFirstUnreclaimedEpoch(gateway);
        }
        if (message.replacesAll() == Flag.TRUE) {
            receivedLots.clearLots(account);
        }
        if (message.contract() >= 0) {
            receivedLots.setLots(account, message.contract(), message.longLots(), message.shortLots());
        }
        if (message.complete() != Flag.TRUE) {
            return false;
        }
        uncertainAccounts.set(account, uncertainAccounts.get(account) || uncertainGateways.get(gateway));
        uncertainGateways.clear(gateway);
        if (message.epoch() < ledger.getFirstUnreclaimedEpoch(gateway) || !tryEnterEpoch(account, message.epoch())) {
            return false;
        }
        confirmedLots.copyAccount(receivedLots, account, account);
        withheldCredits.getAndAdd(account, message.withheldChange());
        return true;
    }

    public void endEntry() {
        if (isFirstEntry) {
            // The first entry after an upgrade removes the lots that had fills in transit.
            copyFromLedger();
            isFirstEntry = false;
        }
        uncertainAccounts.stream().forEach(account -> setLots(account, ledger.getConfirmedPositions()));
        uncertainAccounts.clear();
    }

    /** Adds what the shard must collect for {@code account} to {@code sum}. */
    void addCollectedMargin(PortfolioCalculator calculator, PositionStore reportedLots, int account, WideSum sum) {
        boolean isReclaimed = epochs.get(account)
                < ledger.getFirstUnreclaimedEpoch(ledger.getReferenceData().getAccountGateway(account));
        PositionStore lots = isReclaimed ? reportedLots : confirmedLots;
        sum.addProduct(1, calculator.computeGrossMargin(reportedLots, account));
        if (!hasExpiredLots(lots, account)) {
            sum.addProduct(-1, calculator.computeGrossMargin(lots, account));
            sum.addProduct(1, calculator.computeRequirement(lots, account));
        }
        sum.addProduct(isReclaimed ? 0 : 1, withheldCredits.get(account));
    }

    /** Returns false if the account has reached a later epoch. */
    public boolean tryEnterEpoch(int account, int epoch) {
        if (epoch > epochs.get(account)) {
            epochs.addAndGet(account, epoch - epochs.get(account));
            withheldCredits.remove(account);
            confirmedLots.clearLots(account);
        }
        return epoch == epochs.get(account);
    }

    private void copyFromLedger() {
        listAccounts().forEach(account -> {
            setLots(account, ledger.getConfirmedPositions());
            epochs.addAndGet(account, ledger.getAccountEpoch(account) - epochs.get(account));
            withheldCredits.addAndGet(account, ledger.getWithheldCredit(account) - withheldCredits.get(account));
            uncertainGateways.set(ledger.getReferenceData().getAccountGateway(account));
        });
    }

    private boolean hasExpiredLots(PositionStore lots, int account) {
        return IntStream.range(0, lots.getEntryCount(account))
                .anyMatch(entry -> ledger.getReferenceData().isExpired(lots.getEntryContract(account, entry)));
    }

    private void setLots(int account, PositionStore source) {
        confirmedLots.copyAccount(source, account, account);
        receivedLots.copyAccount(source, account, account);
    }

    private IntStream listAccounts() {
        return IntStream.range(0, ledger.getReferenceData().getAccountCount());
    }
}
