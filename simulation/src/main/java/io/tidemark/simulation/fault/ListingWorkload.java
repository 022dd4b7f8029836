package io.tidemark.simulation.fault;

import io.tidemark.margin.Contract;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.admin.Command;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Sends the commands that halt, change and expire contracts. It has its own random source, so the other draws stay the same. */
final class ListingWorkload {
    private final RandomCluster cluster;
    private final SimulatedExchange exchange;
    private final SplittableRandom random;
    private final boolean isEnabled;
    private int lastKey;

    ListingWorkload(RandomCluster cluster) {
        this.cluster = cluster;
        exchange = cluster.exchange;
        random = new SplittableRandom(~exchange.getConfig().seed());
        isEnabled = random.nextInt(3) == 0;
    }

    void scheduleCommands(long durationNs) {
        for (int remaining = isEnabled ? random.nextInt(3) : 0; remaining > 0; remaining--) {
            cluster.getScheduler().schedule(random.nextLong(durationNs), () -> sendRandomCommand(durationNs));
        }
    }

    /** Ends the halts, so that the final checks can trade. All faults must have ended. */
    void resumeTrading() {
        if (isEnabled) {
            exchange.waitUntilQuiescent();
            sendCommand(new Command.SetHalt(null, false));
            exchange.getReferenceData()
                    .getProducts()
                    .forEach(product -> sendCommand(new Command.SetHalt(product.name(), false)));
        }
    }

    private void sendRandomCommand(long durationNs) {
        ReferenceData data = exchange.getReferenceData();
        Contract contract = data.getContract(random.nextInt(data.getContractCount()));
        switch (random.nextInt(5)) {
            case 1 -> expireContract(contract);
            case 0, 2 ->
                haltTemporarily(
                        random.nextBoolean()
                                ? null
                                : data.getProduct(contract.product()).name(),
                        durationNs);
            default -> sendCommand(new Command.SetPriceLimits(List.of(drawLimits(contract))));
        }
    }

    private void haltTemporarily(@Nullable String product, long maxDurationNs) {
        sendCommand(new Command.SetHalt(product, true));
        cluster.getScheduler()
                .schedule(random.nextLong(maxDurationNs), () -> sendCommand(new Command.SetHalt(product, false)));
    }

    /** Contract 0 never expires, so that something trades until the end. */
    private void expireContract(Contract contract) {
        long finalPrice = random.nextLong(contract.lowerLimit(), contract.upperLimit() + 1);
        if (exchange.getReferenceData().requireContract(contract.name()) > 0) {
            sendCommand(new Command.Settle(
                    null, List.of(), null, true, List.of(new Command.Expiry(contract.name(), finalPrice))));
        }
    }

    /** The limits may become narrower than the prices of resting orders. */
    private Command.PriceLimits drawLimits(Contract contract) {
        long price = contract.roundToward(contract.settlementPrice(), contract.lowerLimit());
        return new Command.PriceLimits(
                contract.name(),
                price - contract.tickSize() * random.nextInt(1, 120),
                price + contract.tickSize() * random.nextInt(1, 120));
    }

    private void sendCommand(Command command) {
        cluster.sendRequest(new SimulatedRequest.OperatorCommand("listing-" + ++lastKey, command));
    }
}
