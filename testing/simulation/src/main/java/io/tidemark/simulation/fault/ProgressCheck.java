package io.tidemark.simulation.fault;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.check.RandomSetting;
import io.tidemark.workload.history.HistoryType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Checks, while faults last, that whatever needs none of the missing groups and links still finishes. */
final class ProgressCheck {

    /** After a change of the faults: an election, and a fence and a reclaim of each of two successive epochs. */
    static final Duration CONVERGENCE_TIME = Duration.ofSeconds(25);

    private static final long RESPONSE_TIMEOUT_NS = SECONDS.toNanos(2);

    /** A gateway's earlier silence can still cause its fence for this long after it has ended. */
    private static final long FENCE_DELAY_NS = SECONDS.toNanos(5);

    /** A shard that cannot rule out a restart of the cluster waits 120 s for a gateway. */
    private static final long START_TIMEOUT_NS = SECONDS.toNanos(120) + CONVERGENCE_TIME.toNanos();

    private static final long NEVER = Long.MIN_VALUE / 2;

    private final RandomCluster cluster;
    private final SimulatedExchange exchange;
    private final GroupLayout layout;
    private final int authorityGroup;

    // By group: the latest series of faults that can have changed its leader.
    private final long[] disruptionStartNs;
    private final long[] disruptionEndNs;

    // By gateway.
    private final long[] silenceEndNs;
    private final int[] firstUnfencedEpochs;

    private SimulatedTopology topology;

    ProgressCheck(RandomCluster cluster) {
        this.cluster = cluster;
        exchange = cluster.exchange;
        layout = exchange.getLayout();
        authorityGroup = layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD);
        topology = new SimulatedTopology(layout, List.of());
        disruptionStartNs = createTimes(layout.getGroupCount());
        disruptionEndNs = createTimes(layout.getGroupCount());
        silenceEndNs = createTimes(layout.gatewayCount());
        firstUnfencedEpochs = new int[layout.gatewayCount()];
        exchange.addCommitListener((group, buffer, offset, length) -> verifyFences(group));
    }

    void setFaults(List<LongFault> faults) {
        long nowNs = getNowNs();
        for (int gateway = 0; gateway < silenceEndNs.length; gateway++) {
            if (topology.mayBeFenced(gateway)) {
                silenceEndNs[gateway] = nowNs;
            }
        }
        topology = new SimulatedTopology(layout, List.copyOf(faults));
        IntStream.range(0, layout.getGroupCount()).forEach(group -> {
            if (faults.stream().noneMatch(fault -> fault.isWithinGroup(group))) {
                disruptionEndNs[group] = Math.min(disruptionEndNs[group], nowNs);
                return;
            }
            if (disruptionEndNs[group] < nowNs - START_TIMEOUT_NS) {
                disruptionStartNs[group] = nowNs;
            }
            disruptionEndNs[group] = Long.MAX_VALUE;
        });
    }

    /** The faults must have been the same for {@link #CONVERGENCE_TIME}, and the workload must be idle. */
    void verifyProgress() {
        if (topology.isUp(authorityGroup)) {
            verifySettingIsApplied(cluster.workload.drawTokenChange());
            verifySettingIsApplied(cluster.workload.drawOrderSizeChange());
        }
        if (layout.listGroups(Role.LEDGER)
                .allMatch(shard -> isConverged(shard) && topology.isConnected(authorityGroup, shard))) {
            // A scheduled command can join the calls during a wait.
            List.copyOf(cluster.calls).stream()
                    .filter(call -> call.getRequest() instanceof SimulatedRequest.OperatorCommand request
                            && canComplete(request.command()))
                    .forEach(call -> waitUntil(call.getRequest() + " finishes", call::isAnswered));
            cluster.addCount("checks of commands during a fault", 1);
        }
        ReferenceData data = exchange.getOpeningBooks().referenceData();
        for (int member = 0; member < data.getMemberCount(); member++) {
            if (isConverged(getOwnerGroup(member)) && !needsHeldGains(member) && areMembersMarksPolled(member)) {
                verifyRequestIsDecided(cluster.workload.createSmallestWithdrawal(member), member, "withdrawals");
            }
        }
        for (int account = 0; account < data.getAccountCount(); account++) {
            SimulatedRequest.NewOrder order = cluster.workload.drawSmallestOrder(account);
            if (canDecideOrder(order, data)) {
                verifyRequestIsDecided(order, data.getAccountMember(order.account()), "orders");
            }
        }
    }

    /**
     * The replacement of a token awaits even a fenced gateway, and a lower limit the orders that a gateway has sent to
     * an engine. A change of positions awaits its fills, and one of a group or a gateway its cancels.
     */
    private boolean canComplete(Command command) {
        if (command instanceof Command.SetPositionLimit
                || command instanceof Command.PositionCommand
                || command instanceof Command.SetGroup
                || command instanceof Command.MoveCommand) {
            return layout.listGroups(Role.GATEWAY)
                    .allMatch(gateway -> !topology.isConnected(authorityGroup, gateway)
                            || topology.countLinks(gateway, Role.ENGINE, SimulatedTopology.Link.CONNECTED)
                                    == layout.engineCount());
        }
        return !RandomSetting.mayRevokeAccess(command)
                || layout.listGroups(Role.GATEWAY).allMatch(gateway -> topology.isConnected(authorityGroup, gateway));
    }

    private void verifySettingIsApplied(SimulatedRequest.OperatorCommand request) {
        RandomSetting setting = Objects.requireNonNull(RandomSetting.findSetting(request.command()));
        cluster.sendRequest(request);
        IntStream.concat(layout.listGroups(Role.GATEWAY), layout.listGroups(Role.ENGINE))
                .filter(group -> topology.isConnected(authorityGroup, group))
                .forEach(group -> waitUntil(
                        layout.getGroupName(group) + " applies " + request.command(),
                        () -> setting.isAppliedAt(exchange, group)));
        cluster.addCount("checks of settings during a fault", 1);
    }

    private void verifyRequestIsDecided(SimulatedRequest request, int member, String kind) {
        Call call = cluster.sendRequest(request);
        waitUntil(request + " gets a response", call::isAnswered);
        // The shard withholds the losses that a stale mark can hide.
        if ((call.getReason() == Reason.CREDIT_UNAVAILABLE && areMembersMarksPolled(member))
                || call.getReason() == Reason.ENGINE_UNAVAILABLE) {
            throw Invariant.createViolation("no false reject while the groups that it needs are connected: " + call);
        }
        cluster.addCount("checks of " + kind + " during a fault", 1);
    }

    private void verifyFences(int group) {
        if (layout.getRole(group) != Role.LEDGER) {
            return;
        }
        for (int gateway = 0; gateway < firstUnfencedEpochs.length; gateway++) {
            int epoch = exchange.getLedger(layout.getIndexInRole(group)).getFirstUnfencedEpoch(gateway);
            if (epoch > firstUnfencedEpochs[gateway]) {
                firstUnfencedEpochs[gateway] = epoch;
                Invariant.check(
                        topology.mayBeFenced(gateway) || getNowNs() < silenceEndNs[gateway] + FENCE_DELAY_NS,
                        layout.getGroupName(group) + " does not fence the healthy " + layout.getGroupName(gateway));
            }
        }
    }

    /** Returns whether one cent depends on the deficits of a shard that may be unable to settle or to report them. */
    private boolean needsHeldGains(int member) {
        LedgerFunds funds = exchange.getLedgerFunds(member);
        boolean hasSettled = IntStream.range(0, layout.shardCount())
                .anyMatch(shard -> exchange.getLedger(shard).getTradingDay() > 1);
        return hasSettled
                && funds.withdrawableEquity() <= funds.requirement()
                && funds.markedEquity() > funds.requirement()
                && layout.listGroups(Role.LEDGER)
                        .anyMatch(shard -> !isConverged(shard) || !topology.isConnected(shard, getOwnerGroup(member)));
    }

    private boolean canDecideOrder(SimulatedRequest.NewOrder order, ReferenceData data) {
        int gateway = exchange.getReferenceData().getAccountGateway(order.account());
        int engineGroup =
                layout.getEngineGroup(data.getContract(order.contract()).engine());
        return topology.isConnected(gateway, authorityGroup)
                && topology.isConnected(gateway, engineGroup)
                && topology.isConnected(gateway, getOwnerEngineGroup(order.contract()))
                && isMarkPolled(order.contract())
                && IntStream.of(
                                data.getAccountMember(order.account()),
                                exchange.getReferenceData().getAccountGroup(order.account()))
                        .filter(owner -> owner != ReferenceData.NO_GROUP)
                        .map(this::getOwnerGroup)
                        .allMatch(shard -> topology.isConnected(gateway, shard) && isConverged(shard));
    }

    /** Covers the contracts that the member has held or traded. */
    private boolean areMembersMarksPolled(int member) {
        ReferenceData data = exchange.getReferenceData();
        PositionStore carried =
                exchange.getOpeningBooks().createPositionStore(account -> data.getAccountMember(account) == member);
        IntStream carriedContracts = IntStream.range(
                        0, exchange.getOpeningBooks().referenceData().getAccountCount())
                .flatMap(account -> IntStream.range(0, carried.getEntryCount(account))
                        .map(entry -> carried.getEntryContract(account, entry)));
        IntStream tradedContracts = exchange.getEvents().stream()
                .filter(event -> event.type() == HistoryType.FILLED && data.getAccountMember(event.account()) == member)
                .mapToInt(AuditedEvent::contract);
        return IntStream.concat(carriedContracts, tradedContracts).distinct().allMatch(this::isMarkPolled);
    }

    /** Returns whether the owner reaches the engines of the contract and of its lead. */
    private boolean isMarkPolled(int contract) {
        ReferenceData data = exchange.getReferenceData();
        String product = data.getProduct(data.getContract(contract).product()).name();
        // A shard that the owner has skipped can know an earlier lead.
        IntStream leads = IntStream.range(0, layout.shardCount())
                .mapToObj(shard -> exchange.getLedger(shard).listLeads())
                .flatMap(List::stream)
                .filter(lead -> lead.product().equals(product))
                .mapToInt(lead -> data.requireContract(lead.lead()));
        return IntStream.concat(IntStream.of(contract), leads)
                .map(polled -> layout.getEngineGroup(data.getContract(polled).engine()))
                .allMatch(group -> topology.isConnected(getOwnerEngineGroup(contract), group));
    }

    private int getOwnerEngineGroup(int contract) {
        ReferenceData data = exchange.getReferenceData();
        return layout.getEngineGroup(
                data.getOwnerEngine(data.getContract(contract).product()));
    }

    /** Returns whether the shard must by now have reclaimed all credit that it cannot recall. */
    private boolean isConverged(int shardGroup) {
        boolean isRestartRuledOut = disruptionEndNs[shardGroup] < getNowNs() - START_TIMEOUT_NS
                || IntStream.range(0, layout.getGroupCount())
                        .anyMatch(peer -> topology.isConnected(shardGroup, peer)
                                && disruptionEndNs[peer] < disruptionStartNs[shardGroup]);
        return topology.canReclaim(shardGroup) && isRestartRuledOut;
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        Invariant.check(
                cluster.getScheduler().runUntil(condition, RESPONSE_TIMEOUT_NS), "during the faults, " + description);
    }

    private int getOwnerGroup(int owner) {
        return layout.getShardGroup(layout.getOwnerShard(owner));
    }

    private long getNowNs() {
        return cluster.getScheduler().nanoTime();
    }

    private static long[] createTimes(int count) {
        long[] times = new long[count];
        Arrays.fill(times, NEVER);
        return times;
    }
}
