package io.tidemark.ledger.marks;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One product, settled at 100 with limits of 80 and 120. FRONT and NEXT are on engine 0, and BACK is on engine 1. A lot is worth 10
 * times its price. Accounts C and L carry the open interest and trade with each other. Member M has 20,000.
 */
public final class MarkFixture {
    /** Longer than the 1 s for which a month's trades must contradict its mark, and a poll. */
    static final Duration SPREAD_DELAY = Duration.ofMillis(1_200);

    public final TestExchange exchange;
    public final TestCluster cluster;

    /** Whether each trade is followed by the time that a spread needs. */
    private boolean awaitsSpreads;

    /** Whether each trade is followed by {@link #designateLargestContract}. */
    boolean isRolling;

    public MarkFixture(long frontLots, long nextLots, long backLots) {
        ReferenceData data = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 10_000_000, 10_000_000)
                .addContract("FRONT", "P", 0, "10", "0.25", "100", "80", "120", "1", 1)
                .addContract("NEXT", "P", 0, "10", "0.25", "100", "80", "120", "1", 1)
                .addContract("BACK", "P", 1, "10", "0.25", "100", "80", "120", "1", 1)
                .addMember("M", "20000")
                .addMember("C", "10000000000")
                .addMember("L", "10000000000")
                .addAccount("M", "M", 0, "")
                .addAccount("C", "C", 0, "")
                .addAccount("L", "L", 0, "")
                .build();
        exchange = new TestExchange(new Exchange(
                data,
                CarriedPositions.builder(data)
                        .add("C", "FRONT", frontLots, 0)
                        .add("L", "FRONT", 0, frontLots)
                        .add("C", "NEXT", nextLots, 0)
                        .add("L", "NEXT", 0, nextLots)
                        .add("C", "BACK", backLots, 0)
                        .add("L", "BACK", 0, backLots)
                        .build()));
        cluster = exchange.cluster;
    }

    /** Returns a market whose marks have followed each trade before the next. */
    public static MarkFixture createSlow(long frontLots, long nextLots, long backLots) {
        var market = new MarkFixture(frontLots, nextLots, backLots);
        market.awaitsSpreads = true;
        return market;
    }

    /** Returns a slow market in which an operator rolls whenever a trade has changed the contract with the largest open interest. */
    static MarkFixture createRolling(long frontLots, long nextLots, long backLots) {
        MarkFixture market = createSlow(frontLots, nextLots, backLots);
        market.isRolling = true;
        return market;
    }

    public void openLots(String contract, long quantity, String price) {
        executeTrade("C", "L", contract, Effect.OPEN, quantity, price);
    }

    void closeLots(String contract, long quantity, String price) {
        executeTrade("L", "C", contract, Effect.CLOSE, quantity, price);
    }

    public void executeTrade(String buyer, String seller, String contract, Effect effect, long quantity, String price) {
        exchange.sendOrder(seller, contract, Side.SELL, effect, quantity, price);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        long orderId = exchange.sendOrder(buyer, contract, Side.BUY, effect, quantity, price);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(exchange.getStatus(orderId)).isEqualTo("filled");
        if (awaitsSpreads) {
            cluster.runFor(SPREAD_DELAY.minus(TestExchange.QUIESCENCE_DELAY));
        }
        if (isRolling) {
            designateLargestContract();
        }
    }

    /** Sends both orders of a trade at once, and runs the cluster for {@code delay}. */
    public void sendTrade(String contract, long quantity, String price, Duration delay) {
        exchange.sendOrder("L", contract, Side.SELL, Effect.OPEN, quantity, price);
        exchange.sendOrder("C", contract, Side.BUY, Effect.OPEN, quantity, price);
        cluster.runFor(delay);
    }

    long getOpenInterest(int contract) {
        return cluster.getLedger(0)
                .getLots(exchange.getReferenceData().requireAccount("L"), contract, /* longSide= */ false);
    }

    void designateLargestContract() {
        int largest = IntStream.range(0, exchange.getReferenceData().getContractCount())
                .reduce((first, second) -> getOpenInterest(second) > getOpenInterest(first) ? second : first)
                .orElseThrow();
        exchange.executeCommand(new Command.SetLead(
                exchange.getReferenceData().getContract(largest).name()));
    }

    public void completeCommand(Command command) {
        Change change = exchange.executeCommand(command);
        assertThat(change.status()).as("%s", change).isEqualTo(Change.Status.COMPLETED);
    }

    public void setLimits(String contract, long lowerLimit, long upperLimit) {
        completeCommand(createLimits(contract, lowerLimit, upperLimit));
    }

    static Command createLimits(String contract, long lowerLimit, long upperLimit) {
        return new Command.SetPriceLimits(
                List.of(new Command.PriceLimits(contract, lowerLimit * Prices.ONE, upperLimit * Prices.ONE)));
    }

    static Command createListing(String contract, int engine) {
        var row = new Command.NewContract(
                contract,
                "P",
                engine,
                10 * Prices.ONE,
                Prices.parse("0.25"),
                100 * Prices.ONE,
                80 * Prices.ONE,
                120 * Prices.ONE,
                1_00,
                1);
        return new Command.AddListings(List.of(), List.of(row), List.of());
    }

    public static Command createMark(String contract, String price) {
        return new Command.SetMark(contract, Prices.parse(price), /* allowOutsideLimits= */ true);
    }

    public static Command createProductMark(String contract, String price) {
        return new Command.SetProductMark(contract, Prices.parse(price));
    }

    /** Cuts the channels to {@code engine} from all groups but the gateway. */
    void delayFeedTo(int engine) {
        IntStream.range(1, cluster.layout.getGroupCount())
                .forEach(group -> cluster.cutChannel(group, cluster.layout.getEngineGroup(engine)));
    }

    public void healChannels() {
        cluster.healChannels();
        cluster.runFor(awaitsSpreads ? SPREAD_DELAY : TestExchange.QUIESCENCE_DELAY);
    }

    /** Returns the marks by contract, and checks that both shards and the gateway agree on them. */
    List<Long> listMarks() {
        cluster.restoreSecondReplicas();
        return IntStream.range(0, exchange.getReferenceData().getContractCount())
                .mapToObj(contract -> {
                    long mark = cluster.getLedger(0).getMark(contract);
                    assertThat(List.of(
                                    cluster.getLedger(1).getMark(contract),
                                    cluster.getGateway(0).getView().getMark(contract)))
                            .as("marks of contract %d at shard 1 and the gateway", contract)
                            .containsOnly(mark);
                    return mark;
                })
                .toList();
    }

    public void assertMarks(String... expectedMarks) {
        assertThat(listMarks()).map(Prices::format).containsExactly(expectedMarks);
    }
}
