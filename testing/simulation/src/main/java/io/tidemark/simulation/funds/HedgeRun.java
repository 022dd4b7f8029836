package io.tidemark.simulation.funds;

import io.tidemark.replication.simulated.Scheduler;
import io.tidemark.simulation.PromiseCheck;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulationConfig;
import java.time.Duration;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** A hedged member trades at the limit of its funds through delays, fences, expiries and price moves, against a {@link FundsModel}. */
public final class HedgeRun {
    private static final int PHASE_COUNT = 12;

    private final SplittableRandom random;
    private final Consumer<String> trace;
    private final SimulatedExchange exchange;
    private final Scheduler scheduler;
    private final FundsModel model;
    private final HedgeWorkload workload;
    private final GroupFaults faults;

    public HedgeRun(SplittableRandom random, Consumer<String> trace) {
        this.random = random;
        this.trace = trace;
        HedgeExchange definition = HedgeExchange.drawExchange(random);
        exchange = new SimulatedExchange(
                definition.createOpeningBooks(),
                SimulationConfig.withSeed(random.nextLong()).withShardCount(1));
        scheduler = exchange.getCluster().getScheduler();
        model = new FundsModel(
                definition.margin(), definition.accounts(), definition.equityCents(), scheduler::nanoTime);
        workload = new HedgeWorkload(
                exchange, model, definition.getCounterpartyAccount(), random.split(), this::traceEvent);
        faults = new GroupFaults(exchange, model, random.split(), this::traceEvent);
        exchange.addMessageListener(new MessageObserver(model, exchange.getLayout(), workload::findOldestSendTimeNs));
        exchange.addCommitListener(new PromiseCheck(exchange));
        exchange.addCommitListener((group, buffer, offset, length) -> {
            workload.pollResponses();
            model.verifyFunds();
        });
    }

    /**
     * Returns the number of checks in which the member was near the limit of its funds.
     *
     * @throws AssertionError at the first violation of a check
     */
    public long runFaults() {
        traceEvent("starting hedges in " + model.margin.contracts + " with " + model.margin.spread + ": "
                + model.accounts);
        exchange.start();
        boolean movesMarks = random.nextBoolean();
        for (int phase = 0; phase < PHASE_COUNT; phase++) {
            if (random.nextInt(3) == 0) {
                faults.endFaults();
            }
            if (random.nextInt(4) > 0) {
                faults.addFault();
            }
            if (random.nextBoolean()) {
                changeTerms(movesMarks);
            }
            if (random.nextBoolean()) {
                workload.withdrawAndClose();
            }
            double maxGapExponent = random.nextDouble(6, 8.8);
            for (int remaining = random.nextInt(5, 80); remaining > 0; remaining--) {
                workload.sendMemberRequest();
                // From within one commit to longer than a timeout.
                scheduler.runFor((long) StrictMath.pow(10, random.nextDouble(5, maxGapExponent)));
            }
        }
        faults.endFaults();
        exchange.waitUntilQuiescent();
        return model.getTightCheckCount();
    }

    private void changeTerms(boolean movesMarks) {
        if (movesMarks && random.nextInt(4) > 0) {
            workload.moveMark();
        } else if (random.nextBoolean()) {
            workload.settleDay();
        } else {
            workload.changeMarginRate();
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
