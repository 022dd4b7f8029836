package io.tidemark.simulation.funds;

import io.tidemark.escrow.lender.Pool;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.gateway.Gateway;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.simulation.PromiseCheck;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulationConfig;
import java.time.Duration;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A hedged member trades at the limit of its funds through delays, fences, expiries and price moves, against a {@link FundsModel}. */
public final class HedgeRun {
    private static final int PHASE_COUNT = 12;

    /** Within the margin that {@link FundsModel#BINDING_TIME_NS} leaves for commits. */
    private static final long MAX_ENTRY_AGE_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private final SplittableRandom random;
    private final Consumer<String> trace;
    private final SimulatedExchange exchange;
    private final Scheduler scheduler;
    private final FundsModel model;
    private final HedgeExchange definition;
    private final HedgeOperator operator;
    private final HedgeWorkload workload;
    private final GroupFaults faults;
    private final MessageObserver observer;
    private final long[] commitTimesNs;
    private boolean isStarted;
    private @Nullable SplittableRandom moveRandom;

    public HedgeRun(SplittableRandom random, Consumer<String> trace) {
        this.random = random;
        this.trace = trace;
        definition = HedgeExchange.drawExchange(random);
        exchange = new SimulatedExchange(
                definition.createOpeningBooks(),
                SimulationConfig.withSeed(random.nextLong()).withShardCount(random.nextInt(1, 3)));
        commitTimesNs = new long[exchange.getLayout().getGroupCount()];
        scheduler = exchange.getCluster().getScheduler();
        model = new FundsModel(
                definition.margin(), definition.accounts(), definition.equityCents(), scheduler::nanoTime);
        var calls = new PendingCalls(exchange, this::traceEvent);
        operator = new HedgeOperator(calls, model, definition.paddingCount(), random.split());
        workload = new HedgeWorkload(exchange, definition, calls, operator, model, random.split());
        faults = new GroupFaults(exchange, model, random.split(), this::traceEvent);
        observer = new MessageObserver(model, exchange.getLayout(), calls::findOldestSendTimeNs);
        exchange.addMessageListener(observer);
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.addCommitListener((group, buffer, offset, length) -> {
            calls.pollResponses();
            model.verifyFunds(isStarted ? sumSpendableFunds(group) : 0);
        });
    }

    /** Adds moves of the member's accounts. They have their own random source, so the other draws stay the same. */
    public void enableMoves() {
        moveRandom = new SplittableRandom(exchange.getConfig().seed());
    }

    /**
     * Returns the number of checks in which the member was near the limit of its funds.
     *
     * @throws AssertionError at the first violation of a check
     */
    public long runFaults() {
        traceEvent("starting hedges in " + model.margin.contracts + " with spread ratios " + model.margin.spreadRatios
                + " at " + model.margin.spreadCreditPercent + "% and " + definition.paddingCount()
                + " padding contracts: " + model.accounts);
        if (random.nextInt(6) == 0) {
            exchange.enableSnapshotChecks();
        }
        exchange.start();
        isStarted = true;
        boolean movesMarks = random.nextBoolean();
        boolean hasChanges = movesMarks || random.nextBoolean();
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            if (random.nextInt(3) == 0) {
                faults.endFaults();
            }
            if (random.nextInt(4) > 0) {
                faults.addFault();
            }
            if (random.nextInt(4) == 0) {
                faults.addFault();
            }
            if (random.nextBoolean()) {
                if (hasChanges) {
                    changeTerms(movesMarks);
                } else {
                    exchange.runFor(Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 14_000 : 3_500)));
                }
            }
            if (random.nextInt(3) == 0) {
                workload.spendAndFill();
            }
            if (random.nextBoolean()) {
                workload.withdrawAndClose();
            }
            double maxGapExponent = random.nextDouble(6, 8.8);
            for (int remaining = random.nextInt(5, 80); remaining > 0; remaining--) {
                workload.sendMemberRequest();
                if (moveRandom != null && moveRandom.nextInt(25) == 0) {
                    operator.moveAccount(
                            moveRandom.nextInt(model.accounts.size()),
                            moveRandom.nextInt(HedgeExchange.MEMBER_GATEWAY_COUNT));
                }
                // From within one commit to longer than a timeout.
                scheduler.runFor((long) StrictMath.pow(10, random.nextDouble(5, maxGapExponent)));
            }
        }
        faults.endFaults();
        exchange.waitUntilQuiescent();
        if (model.hasConstantTerms() && !definition.hasLosingCloses() && !observer.mayHaveTakenStep()) {
            verifyNoShortfall();
        }
        workload.verifyRelease();
        return model.getTightCheckCount();
    }

    private void verifyNoShortfall() {
        exchange.getEvents().stream()
                .filter(event -> event.reason() == Reason.SHORTFALL)
                .findFirst()
                .ifPresent(event -> {
                    throw new AssertionError("a shortfall cancelled an order at constant marks: " + event);
                });
    }

    /** A group applies timeouts only in an entry, so each one's funds count from its latest entry, and only while that is recent. */
    private long sumSpendableFunds(int committingGroup) {
        commitTimesNs[committingGroup] = scheduler.nanoTime();
        long resource = ResourceIds.getFunds(HedgeExchange.MEMBER);
        int shard = exchange.getLayout().getOwnerShard(HedgeExchange.MEMBER);
        Pool pool = exchange.getPool(resource);
        long cents = hasRecentEntry(exchange.getLayout().getShardGroup(shard))
                ? Math.max(0, pool.getFree() - pool.getBlocked() - pool.getHold())
                : 0;
        for (int index = 0; index < HedgeExchange.MEMBER_GATEWAY_COUNT; index++) {
            Gateway gateway = exchange.getGateway(index);
            if (hasRecentEntry(index)
                    && gateway.isReady()
                    && gateway.getEpoch() >= exchange.getLedger(shard).getFirstUnfencedEpoch(index)) {
                cents += gateway.getHolder().getIdle(resource);
            }
        }
        return cents;
    }

    private boolean hasRecentEntry(int group) {
        return scheduler.nanoTime() - commitTimesNs[group] < MAX_ENTRY_AGE_NS;
    }

    private void changeTerms(boolean movesMarks) {
        if (movesMarks && random.nextInt(4) > 0) {
            operator.moveMark();
        } else {
            switch (random.nextInt(3)) {
                case 0 -> operator.settleDay();
                case 1 -> operator.changeMarginRate();
                default -> operator.changeHedgeTerms();
            }
        }
        if (random.nextBoolean()) {
            workload.cancelAllOrders();
        }
        long waitNs = FundsModel.BINDING_TIME_NS + (random.nextBoolean() ? FundsModel.LEASE_NS : 0);
        exchange.runFor(Duration.ofNanos(waitNs).plusMillis(random.nextInt(300)));
    }

    private void traceEvent(String description) {
        trace.accept(String.format(Locale.ROOT, "%11.6f s  %s", scheduler.nanoTime() / 1e9, description));
    }
}
