package io.tidemark.simulation.fault;

import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Spread;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import java.util.SplittableRandom;

/** Sends the desk's corrections. It has its own random source, so the other draws stay the same. */
final class CorrectionWorkload {
    private final RandomCluster cluster;
    private final SimulatedExchange exchange;
    private final SplittableRandom random;
    private boolean isEnabled;
    private int lastKey;

    CorrectionWorkload(RandomCluster cluster) {
        this.cluster = cluster;
        exchange = cluster.exchange;
        random = new SplittableRandom(exchange.getConfig().seed()).split();
        isEnabled = random.nextInt(3) == 0;
    }

    void scheduleCommands(long durationNs) {
        for (int remaining = isEnabled ? random.nextInt(4) : 0; remaining > 0; remaining--) {
            cluster.getScheduler().schedule(random.nextLong(durationNs), this::sendRandomCommand);
        }
    }

    /** Drops the scheduled commands, so that the final checks see a constant state. */
    void stopCommands() {
        isEnabled = false;
    }

    private void sendRandomCommand() {
        if (isEnabled) {
            Command command = drawHedgeChange(exchange.getReferenceData());
            cluster.sendRequest(new SimulatedRequest.OperatorCommand("correction-" + ++lastKey, command));
        }
    }

    private Command drawHedgeChange(ReferenceData data) {
        if (data.getSpreads().isEmpty() || random.nextInt(3) == 0) {
            return new Command.SetCalendarCharge(
                    data.getProduct(random.nextInt(data.getProductCount())).name(),
                    random.nextLong(RandomWorkload.TYPICAL_LOT_MARGIN_CENTS));
        }
        Spread spread = data.getSpreads().get(random.nextInt(data.getSpreads().size()));
        var legs = new Command.SpreadLegs(
                data.getProduct(spread.productA()).name(),
                spread.ratioA(),
                data.getProduct(spread.productB()).name(),
                spread.ratioB());
        return random.nextInt(4) == 0
                ? new Command.RemoveSpread(legs)
                : new Command.SetSpread(legs, random.nextInt(10_000));
    }
}
