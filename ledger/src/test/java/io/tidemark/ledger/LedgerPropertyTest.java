package io.tidemark.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.model.Member;
import io.tidemark.reference.model.Spread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random trading, transfers, commands, settlements and partitions on tight credit, against {@link PlainModel}. */
class LedgerPropertyTest {
    private static final int ACTION_COUNT = 600;
    private static final Exchange OPENING = new Exchange(TestExchange.createReferenceData()
            .addProduct("Y", "0.08", "3", 40, 25)
            .addContract("Y1", "Y", 1, "10", "0.0625", "100", "50", "150", "5", 2)
            .addSpread(new Spread(0, 1, 1, 2, 5_500))
            .addMember("M2", "2500")
            .addMember("M3", "700")
            .addAccount("A", "M2", 0, "H")
            .addAccount("B", "M2", 2, "")
            .addAccount("C", "M3", 1, "H")
            .build());

    private final TestExchange exchange = new TestExchange(OPENING);
    private final TestCluster cluster = exchange.cluster;
    private final List<String> commandKeys = new ArrayList<>();
    private SplittableRandom random;
    private int transferCount;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("tidemark.seedCount", 15));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void figuresMatchThePlainModelAndAllAvailableFundsCanBeWithdrawn(long seed) {
        random = new SplittableRandom(seed);
        for (int action = 0; action < ACTION_COUNT; action++) {
            performRandomAction();
            cluster.runFor(
                    Duration.ofMillis(random.nextInt(100) == 0 ? 11_000 : random.nextInt(4) * random.nextInt(6)));
        }
        cluster.healChannels();
        cluster.runFor(Duration.ofSeconds(10));
        cluster.restoreSecondReplicas();

        assertThat(exchange.transferOutcomes).hasSize(transferCount);
        assertThat(commandKeys).map(key -> exchange.getChange(key).status()).doesNotContain(Change.Status.IN_PROGRESS);
        int memberCount = exchange.getReferenceData().getMemberCount();
        IntStream.range(0, memberCount).forEach(this::checkFigures);
        for (int member = 0; member < memberCount; member++) {
            LedgerFunds funds = getFunds(member);
            checkWithdrawal(
                    member,
                    Math.max(
                            0, funds.withdrawableEquity() - funds.requirement() - funds.blocked() - sumFrozen(member)));
        }
        // An operator's mark at the same price makes the losses that trades have reversed withdrawable.
        for (int contract = 0; contract < exchange.getReferenceData().getContractCount(); contract++) {
            exchange.setMark(
                    exchange.getReferenceData().getContract(contract).name(),
                    Prices.format(cluster.getGateway(0).getView().getMark(contract)));
        }
        for (int member = 0; member < memberCount; member++) {
            checkFigures(member);
            checkWithdrawal(member, computeAvailable(member));
        }
    }

    private void performRandomAction() {
        ReferenceData data = exchange.getReferenceData();
        String contract =
                data.getContract(random.nextInt(data.getContractCount())).name();
        String price = Prices.format(Prices.ONE * random.nextInt(96 * 16, 104 * 16) / 16);
        String account = data.getAccountName(random.nextInt(data.getAccountCount()));
        int groupCount = cluster.layout.getGroupCount();
        switch (random.nextInt(50)) {
            case 0, 1 -> exchange.sendMark(contract, price);
            case 2, 3, 4 ->
                exchange.sendTransfer(
                        random.nextInt(data.getMemberCount()),
                        ++transferCount,
                        random.nextBoolean() ? TransferType.DEPOSIT : TransferType.WITHDRAW,
                        random.nextLong(1, 600_00));
            case 5, 6 -> commandKeys.add(exchange.sendCommand(createRandomCommand(account)));
            case 7 -> cluster.cutChannel(random.nextInt(groupCount), random.nextInt(groupCount));
            case 8 -> cluster.isolateGroup(random.nextInt(groupCount));
            case 9, 10, 11 -> cluster.healChannels();
            case 12 -> cluster.changeLeader(random.nextInt(groupCount));
            case 13, 14, 15 -> cluster.restoreSecondReplicas();
            default ->
                exchange.sendOrder(
                        account,
                        contract,
                        random.nextBoolean() ? Side.BUY : Side.SELL,
                        Effect.AUTO,
                        random.nextInt(1, 4),
                        price);
        }
    }

    private Command createRandomCommand(String account) {
        ReferenceData data = exchange.getReferenceData();
        String product = random.nextBoolean() ? "X" : "Y";
        String member = data.getMember(random.nextInt(data.getMemberCount())).name();
        String newName = "N" + commandKeys.size();
        return switch (random.nextInt(7)) {
            case 0 -> new Command.SetMarginRate(product, random.nextInt(500, 1_500));
            case 1 -> new Command.SetPositionLimit(Scope.GROUP, null, product, random.nextInt(60));
            case 2 -> new Command.SetPositionLimit(Scope.MEMBER, member, product, random.nextInt(60));
            case 3 -> new Command.AddMember(newName, "%064x".formatted(newName.hashCode()));
            case 4 ->
                new Command.AddAccounts(List.of(new Command.NewAccount(
                        newName, member, random.nextInt(3), random.nextBoolean() ? newName : "G")));
            case 5 -> new Command.SetKillSwitch(Scope.ACCOUNT, account, random.nextInt(3) == 0);
            default -> Command.Settle.createAtMarks();
        };
    }

    private void checkFigures(int member) {
        Member definition = exchange.getReferenceData().getMember(member);
        LedgerFunds funds = getFunds(member);
        PlainModel.Figures expected = PlainModel.computeFigures(OPENING, exchange, member);
        long transferred = exchange.transferOutcomes.stream()
                .filter(outcome -> outcome.member() == member && outcome.reason() == Reason.NONE)
                .mapToLong(outcome -> outcome.type() == TransferType.DEPOSIT ? outcome.amount() : -outcome.amount())
                .sum();
        long expectedEquity = definition.equityCents() + transferred + MarginMath.roundDownToCents(expected.profit());

        assertThat(funds.requirement()).isEqualTo(expected.requirement());
        assertThat(funds.markedEquity()).isEqualTo(expectedEquity);
        assertThat(sumFrozen(member))
                .as("no shortfall remains")
                .isLessThanOrEqualTo(Math.max(0, funds.markedEquity() - funds.requirement()));
        assertThat(computeAvailable(member)).isNotNegative();
    }

    private void checkWithdrawal(int member, long maxAmount) {
        assertThat(withdrawFunds(member, maxAmount + 1)).isIn(Reason.INSUFFICIENT_FUNDS, Reason.MARGIN_CALL);
        if (maxAmount > 0) {
            assertThat(withdrawFunds(member, maxAmount)).isEqualTo(Reason.NONE);
        }
    }

    private LedgerFunds getFunds(int member) {
        return exchange.getFunds(exchange.getReferenceData().getMember(member).name());
    }

    private long computeAvailable(int member) {
        LedgerFunds funds = getFunds(member);
        return funds.recordedEquity() - funds.collected() - funds.blocked() - sumFrozen(member);
    }

    private long sumFrozen(int member) {
        return IntStream.range(0, cluster.layout.gatewayCount())
                .mapToLong(gateway -> cluster.getGateway(gateway).getView().getFrozenFunds(member))
                .sum();
    }

    private Reason withdrawFunds(int member, long amount) {
        exchange.sendTransfer(member, ++transferCount, TransferType.WITHDRAW, amount);
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        return exchange.transferOutcomes.get(transferCount - 1).reason();
    }
}
