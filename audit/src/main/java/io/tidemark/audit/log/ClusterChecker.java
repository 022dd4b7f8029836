package io.tidemark.audit.log;

import io.tidemark.audit.archive.ArchiveAudit;
import io.tidemark.audit.log.state.AccountStay;
import io.tidemark.audit.log.state.ClusterDefinition;
import io.tidemark.audit.log.state.Descriptions;
import io.tidemark.audit.log.state.HolderBalances;
import io.tidemark.audit.promise.AccountEventChecker;
import io.tidemark.audit.promise.Activity;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.PositionResources;
import io.tidemark.audit.promise.TransferKey;
import io.tidemark.audit.promise.Violation;
import io.tidemark.engine.feed.EngineListener;
import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.lifecycle.GatewayListener;
import io.tidemark.ledger.Ledger;
import io.tidemark.ledger.state.LedgerListener;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.replication.channel.Outbox;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * Creates a {@link GroupChecker} for each group and compares the groups with each other.
 *
 * <p>The promises about margin and limits concern every instant across all groups, but they follow from three local
 * facts: a holder uses no more than it has received, a shard sends out no more than exists, and a channel delivers only
 * what was sent. So groups may be replayed in any order or in parallel, and their logs may end at different moments.
 */
public final class ClusterChecker {
    private final ClusterDefinition cluster;
    private final GroupLayout layout;
    private final GroupChecker[] checkers;
    private final LongAdder replayedEventCount = new LongAdder();

    public ClusterChecker(Exchange exchange, GroupLayout layout, AllocationPolicy policy) {
        this.layout = layout;
        cluster = new ClusterDefinition(exchange, layout, policy, new OpeningAllocation(exchange, layout, policy));
        checkers = new GroupChecker[layout.getGroupCount()];
    }

    public GroupLayout getLayout() {
        return layout;
    }

    /** Creates the checker of {@code group}, replacing an earlier one. Different groups may use different threads. */
    public GroupChecker createStateMachine(int group, Outbox outbox) {
        return createStateMachine(
                group,
                outbox,
                (position, member, buffer, offset, length) -> replayedEventCount.increment(),
                (clientId, requestId, reason) -> {},
                (buffer, offset, length) -> {});
    }

    /** Like {@link #createStateMachine(int, Outbox)}, and passes the output to the listener of the group's role. */
    public GroupChecker createStateMachine(
            int group,
            Outbox outbox,
            GatewayListener gatewayListener,
            EngineListener engineListener,
            LedgerListener ledgerListener) {
        checkers[group] = switch (layout.getRole(group)) {
            case GATEWAY -> new GatewayChecker(cluster, group, outbox, gatewayListener);
            case ENGINE -> new EngineChecker(cluster, group, outbox, engineListener);
            case LEDGER -> new LedgerChecker(cluster, group, outbox, ledgerListener);
        };
        return checkers[group];
    }

    /**
     * Compares each group's state with its model and both ends of each channel. If the cluster {@link #isQuiescent}, it
     * also compares loans and positions across groups. May be called whenever no group is within an entry.
     */
    public void checkFinalState() {
        for (GroupChecker checker : checkers) {
            try {
                checker.checkState();
                checkReceivedMessages(checker);
            } catch (Violation violation) {
                throw violation.withLocation(layout.getGroupName(checker.group));
            }
        }
        ReferenceData data = getReferenceData();
        IntStream.range(0, data.getAccountCount())
                .filter(account -> data.getMoveCount(account) > 0)
                .forEach(account -> AccountStay.checkContinuity(data.getAccountName(account), listStays(account)));
        if (isQuiescent()) {
            IntStream.range(0, layout.shardCount()).mapToObj(this::getLedger).forEach(this::checkLoansAreHeld);
            checkPositionsAgree();
            checkGroupLots();
        }
    }

    /** Returns whether every message that the groups have sent, apart from leases, has been applied. */
    public boolean isQuiescent() {
        return Arrays.stream(checkers)
                .allMatch(receiver -> Arrays.stream(checkers)
                        .allMatch(sender -> sender.sentDigests[receiver.group].isInSyncWith(
                                receiver.receivedDigests[sender.group])));
    }

    /** Returns the number of groups whose checks started at a snapshot. */
    public long getRestoredGroupCount() {
        return Arrays.stream(checkers).filter(GroupChecker::isRestored).count();
    }

    /** Returns the interval in which the entries of every group were checked. */
    public CheckedInterval getCheckedInterval() {
        long endUs = Arrays.stream(checkers)
                .mapToLong(GroupChecker::getWallTimeUs)
                .max()
                .orElseThrow();
        long startUs = Arrays.stream(checkers)
                .filter(GroupChecker::isRestored)
                .mapToLong(GroupChecker::getFirstWallTimeUs)
                .max()
                .orElse(Arrays.stream(checkers)
                        .mapToLong(GroupChecker::getFirstWallTimeUs)
                        .min()
                        .orElseThrow());
        return new CheckedInterval(
                Math.min(startUs, endUs), endUs, getRestoredGroupCount() == 0, replayedEventCount.sum());
    }

    public ArchiveAudit getArchiveAudit(int shard) {
        return getLedger(shard).archive;
    }

    /** Returns the events that each of the account's gateways produced, in the order of its moves. */
    public List<AccountEventChecker> listEventStreams(String accountName) {
        int account = getReferenceData().findAccount(accountName);
        return account == ReferenceData.NOT_FOUND
                ? List.of()
                : listStays(account).stream().map(stay -> stay.events).toList();
    }

    private List<AccountStay> listStays(int account) {
        return IntStream.range(0, layout.gatewayCount())
                .mapToObj(gateway -> getGateway(gateway).listStays(account))
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(stay -> stay.moveCount))
                .toList();
    }

    /** Returns whether a transfer moved {@code signedCents}, or may have done so before its shard's snapshot. */
    public boolean mayHaveApplied(TransferKey transfer, long signedCents) {
        int member = getReferenceData().findMember(transfer.member());
        if (member == ReferenceData.NOT_FOUND) {
            return false;
        }
        LedgerChecker ledger = getLedger(layout.getOwnerShard(member));
        Long appliedCents = ledger.cashBook.getAppliedCents().get(transfer);
        return appliedCents == null ? ledger.isRestored() : appliedCents == signedCents;
    }

    /** Returns the wall time at which a transfer moved {@code signedCents}, unless a failover can have lost its response. */
    public OptionalLong findAcknowledgementUs(TransferKey transfer, long signedCents) {
        int member = getReferenceData().findMember(transfer.member());
        return mayHaveApplied(transfer, signedCents)
                ? getLedger(layout.getOwnerShard(member)).cashBook.findAcknowledgementUs(transfer)
                : OptionalLong.empty();
    }

    /** Returns whether an operator has changed the reference data since the cluster was created, even if only for a time. */
    public boolean isReferenceDataChanged() {
        return getLedger(0).hasSeenChangedRules()
                || getLedger(0).getStateMachine().getTradingDay() > 1;
    }

    /** Returns what the logs show of client activity. Transfers and marks before a snapshot are missing. */
    public Activity getActivity() {
        return new Activity(
                IntStream.range(0, layout.gatewayCount())
                        .mapToLong(
                                gateway -> getGateway(gateway).getStateMachine().getEventPosition())
                        .sum(),
                IntStream.range(0, layout.shardCount())
                        .mapToLong(shard ->
                                getLedger(shard).cashBook.getAppliedCents().size())
                        .sum(),
                layout.listGroups(Role.ENGINE)
                        .mapToLong(group -> ((EngineChecker) checkers[group]).getOperatorMarkCount())
                        .sum());
    }

    private void checkReceivedMessages(GroupChecker receiver) {
        for (GroupChecker sender : checkers) {
            OptionalLong position =
                    sender.sentDigests[receiver.group].findDifference(receiver.receivedDigests[sender.group]);
            if (position.isPresent()) {
                throw new Violation(
                        AuditedPromise.EXACTLY_ONCE,
                        "the messages applied from %s differ from those it sent, in the block at channel position %d"
                                .formatted(layout.getGroupName(sender.group), position.getAsLong()));
            }
        }
    }

    private void checkLoansAreHeld(LedgerChecker ledger) {
        for (Pool pool : ledger.getStateMachine().getPools()) {
            for (Pool.LoanBalance loan : pool.listLoans()) {
                HolderBalances balances = getBalances(loan.holder());
                long held =
                        balances.getEpoch() == loan.epoch() ? balances.getHeld(pool.getResource()) : loan.outstanding();
                if (held != loan.outstanding()) {
                    throw Descriptions.createViolation(
                            getReferenceData(),
                            pool.getResource(),
                            layout.getGroupName(loan.holder()) + " holds %s, but the ledger has lent it %s",
                            held,
                            loan.outstanding());
                }
                checkWithheldCredit(ledger.getStateMachine(), pool, loan);
            }
        }
    }

    private void checkWithheldCredit(Ledger ledger, Pool pool, Pool.LoanBalance loan) {
        if (ResourceIds.isFunds(pool.getResource())
                && checkers[loan.holder()] instanceof GatewayChecker gateway
                && gateway.getBalances().getEpoch() == loan.epoch()
                && loan.epoch() >= ledger.getFirstUnfencedEpoch(loan.holder())) {
            long expected = gateway.getStateMachine().getWithheldCredit(ResourceIds.getOwner(pool.getResource()));
            long actual = pool.getCommitted(loan.holder(), loan.epoch()) - loan.outstanding();
            if (actual != expected) {
                throw Descriptions.createViolation(
                        getReferenceData(),
                        pool.getResource(),
                        layout.getGroupName(loan.holder())
                                + " relies on a withheld credit of %s, but the ledger withholds %s",
                        expected,
                        actual);
            }
        }
    }

    private void checkPositionsAgree() {
        ReferenceData referenceData = getReferenceData();
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            LedgerChecker ledger = getLedger(layout.getOwnerShard(referenceData.getAccountMember(account)));
            getGateway(referenceData.getAccountGateway(account))
                    .getPositions()
                    .checkAccount(referenceData, account, ledger.getPositions().store, "ledger");
        }
    }

    /** No fill shows the lots that have moved between groups, so each group's held lots are compared with its accounts' positions. */
    private void checkGroupLots() {
        ReferenceData data = getReferenceData();
        List<Ledger> ledgers = IntStream.range(0, layout.shardCount())
                .mapToObj(shard -> getLedger(shard).getStateMachine())
                .toList();
        if (!data.hasGroupChanges() || ledgers.stream().anyMatch(Ledger::isClosingDay)) {
            return;
        }
        Map<Long, Long> expectedLots = new TreeMap<>();
        ledgers.forEach(ledger -> ledger.getPools().forEach(pool -> expectedLots.put(pool.getResource(), 0L)));
        for (int account = 0; account < data.getAccountCount(); account++) {
            PositionStore positions = getLedger(layout.getOwnerShard(data.getAccountMember(account)))
                    .getPositions()
                    .store;
            for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
                int contract = positions.getEntryContract(account, entry);
                for (boolean isLong : new boolean[] {true, false}) {
                    long lots = positions.getLots(account, contract, isLong);
                    PositionResources.visitLimits(
                            data,
                            account,
                            contract,
                            isLong,
                            (resource, weight) -> expectedLots.merge(resource, lots * weight, Long::sum));
                }
            }
        }
        expectedLots
                .keySet()
                .removeIf(resource -> ResourceIds.isFunds(resource) || !ResourceIds.isGroupLimit(resource));
        expectedLots.forEach((resource, lots) -> {
            long heldLots = ledgers.get(layout.getOwnerShard(ResourceIds.getOwner(resource)))
                    .peekPool(resource)
                    .getSettled();
            if (heldLots != lots) {
                throw Descriptions.createViolation(
                        data, resource, "%s count as held, but its accounts hold %s", heldLots, lots);
            }
        });
    }

    private HolderBalances getBalances(int holder) {
        return checkers[holder] instanceof EngineChecker engine
                ? engine.balances
                : getGateway(holder).getBalances();
    }

    /** Shard 0 applies every change first. */
    private ReferenceData getReferenceData() {
        return getLedger(0).getStateMachine().getReferenceData();
    }

    private GatewayChecker getGateway(int gateway) {
        return (GatewayChecker) checkers[gateway];
    }

    private LedgerChecker getLedger(int shard) {
        return (LedgerChecker) checkers[layout.getShardGroup(shard)];
    }
}
