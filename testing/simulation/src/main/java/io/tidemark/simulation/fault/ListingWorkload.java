package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.workload.history.HistoryType;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Sends the commands that list, halt, change and expire contracts. It has its own random source, so the other draws stay the same. */
final class ListingWorkload {
    private final RandomCluster cluster;
    private final SimulatedExchange exchange;
    private final SplittableRandom random;
    private boolean isEnabled;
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

    /** Ends the halts and drops the scheduled commands, so that the final checks can trade. All faults must have ended. */
    void resumeTrading() {
        if (isEnabled) {
            exchange.waitUntilQuiescent();
            sendCommand(new Command.SetHalt(null, false));
            exchange.getReferenceData()
                    .getProducts()
                    .forEach(product -> sendCommand(new Command.SetHalt(product.name(), false)));
            isEnabled = false;
        }
    }

    void countOutcomes() {
        int openingCount = exchange.getOpeningBooks().referenceData().getContractCount();
        for (AuditedEvent event : exchange.getEvents()) {
            if (event.type() == HistoryType.FILLED) {
                cluster.addCount("fills in listed contracts", event.contract() >= openingCount ? 1 : 0);
                cluster.addCount(
                        "fills in contracts that later expired",
                        exchange.getReferenceData().isExpired(event.contract()) ? 1 : 0);
            }
        }
    }

    private void sendRandomCommand(long durationNs) {
        ReferenceData data = exchange.getReferenceData();
        Contract contract = data.getContract(random.nextInt(data.getContractCount()));
        switch (random.nextInt(8)) {
            case 3, 4 -> listContract(data, contract, durationNs);
            case 5 -> addSpread(data);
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

    /** Commands that name the new contract race with its listing. */
    private void listContract(ReferenceData data, Contract template, long durationNs) {
        String name = "L" + lastKey;
        List<Command.NewProduct> products = random.nextInt(3) == 0
                ? List.of(new Command.NewProduct(
                        name, random.nextInt(1000, 3000), 125, random.nextInt(80), random.nextInt(80), null))
                : List.of();
        String product =
                products.isEmpty() ? data.getProduct(template.product()).name() : name;
        long price = random.nextInt(50, 150) * Prices.ONE;
        var row = new Command.NewContract(
                name,
                product,
                random.nextInt(data.getEngineCount()),
                template.multiplier(),
                template.tickSize(),
                price,
                price - 20 * Prices.ONE,
                price + 20 * Prices.ONE,
                20_00,
                random.nextInt(1, 4));
        sendCommand(new Command.AddListings(products, List.of(row), List.of()));
        for (int remaining = random.nextInt(3); remaining > 0; remaining--) {
            cluster.getScheduler()
                    .schedule(
                            random.nextLong(1 + (durationNs >> random.nextInt(12))),
                            () -> sendCommand(drawFollowingCommand(name, product, price)));
        }
    }

    private Command drawFollowingCommand(String contract, String product, long price) {
        return switch (random.nextInt(7)) {
            case 0 -> new Command.SetMark(contract, price + Prices.ONE);
            case 1 -> new Command.SetProductMark(contract, price - Prices.ONE);
            case 2 -> new Command.SetPositionLimit(Scope.MEMBER, null, product, random.nextInt(100));
            case 3 -> new Command.SetLead(contract);
            case 4 -> new Command.SetMarkVolume(product, random.nextInt(1, 30));
            case 5 -> new Command.ConfirmMarks(random.nextBoolean() ? product : null);
            default -> new Command.SetMarginRate(product, random.nextInt(500, 4000));
        };
    }

    private void addSpread(ReferenceData data) {
        var row = new Command.NewSpread(
                data.getProduct(random.nextInt(data.getProductCount())).name(),
                random.nextInt(1, 3),
                data.getProduct(random.nextInt(data.getProductCount())).name(),
                random.nextInt(1, 3),
                random.nextInt(10_000));
        sendCommand(new Command.AddListings(List.of(), List.of(), List.of(row)));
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
        if (isEnabled) {
            cluster.sendRequest(new SimulatedRequest.OperatorCommand("listing-" + ++lastKey, command));
        }
    }
}
