package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Product;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/**
 * A gateway has a lower margin rate or mark before the shard has applied it to the member of account 0. Only the margin that this
 * frees can fund the reserve of the account's close.
 */
class LateMarginTermsTest {
    @Nested
    class SecondShard extends ScriptedTest {
        SecondShard() {
            super(createExchange(/* otherAccountCount= */ 1, /* memberIndex= */ 1));
        }

        @Test
        void lowerRateCancelsNoFundedCloseWhileTheLinkBetweenTheShardsIsBroken() {
            exchange.enableSnapshotChecks();
            var close = createClosingSell(0, 100, "90");
            assertSucceeds(close);
            exchange.getCluster().getNetwork().blockLink(getShardLeader(0), getShardLeader(1));

            assertResponse(createCommand(new Command.SetMarginRate("P", 500)), Reason.NONE);
            runForMs(1_000);

            assertThat(describeEvents(close)).containsExactly("accepted 100");
            assertThat(exchange.getLedgerFunds(1).blocked()).isEqualTo(5_000_00);
        }

        @Test
        void higherRateCancelsNoFundedCloseWhileItsGatewayLacksTheRate() {
            exchange.enableSnapshotChecks();
            var close = createClosingSell(0, 100, "90");
            assertSucceeds(close, createCommand(new Command.SetMarginRate("P", 500)));
            int gatewayLeader =
                    exchange.getCluster().findLeader(0).orElseThrow().getId();
            exchange.getCluster().getNetwork().blockLink(getShardLeader(0), gatewayLeader);

            assertResponse(createCommand(new Command.SetMarginRate("P", 1_000)), Reason.NONE);
            runForMs(1_000);

            assertThat(describeEvents(close)).containsExactly("accepted 100");
        }

        private int getShardLeader(int shard) {
            return exchange.getCluster()
                    .findLeader(exchange.getLayout().getShardGroup(shard))
                    .orElseThrow()
                    .getId();
        }
    }

    @Nested
    class LargeShard extends ScriptedTest {
        LargeShard() {
            super(createExchange(/* otherAccountCount= */ 30_000, /* memberIndex= */ 2));
        }

        @Test
        void lowerRateCancelsNoFundedCloseBeforeThePassReachesItsMember() {
            var close = createClosingSell(0, 100, "90");
            assertSucceeds(close);

            assertSucceeds(createCommand(new Command.SetMarginRate("P", 500)));
            runForMs(1_000);

            assertThat(describeEvents(close)).containsExactly("accepted 100");
            assertThat(exchange.getLedgerFunds(2).blocked()).isEqualTo(5_000_00);
        }
    }

    @Nested
    class SlowPass extends ScriptedTest {
        SlowPass() {
            super(createSpreadExchange(/* accountCount= */ 15_000));
        }

        @Test
        void markThatThePassHasNotReachedCancelsNoFundedClose() {
            var close = createOrder(0, 0, Side.BUY, Effect.CLOSE, 100, "90");
            assertSucceeds(close);

            // Each trade lowers the requirement by as much as it raises the reserve.
            for (int tenths = 9; tenths > 7; tenths--) {
                exchange.sendRequest(createSell(1, 500, "99." + tenths));
                exchange.sendRequest(createBuy(2, 500, "99." + tenths));
                runForMs(300);
            }
            runForMs(500);

            assertThat(describeEvents(close)).containsExactly("accepted 100");
            assertThat(exchange.getFrozenFunds(0)).isEqualTo(8_002_00);
        }
    }

    @Nested
    class LateTrades extends ScriptedTest {
        LateTrades() {
            super(createSpreadExchange(/* accountCount= */ 3));
        }

        @Test
        void tradeThatABrokenLinkDelaysCancelsNoFundedClose() {
            assertCloseSurvivesTrades(/* blocksLink= */ true);
        }

        @Test
        void tradeJustBeforeTheReviewCancelsNoFundedClose() {
            assertCloseSurvivesTrades(/* blocksLink= */ false);
        }

        @Test
        void denialOfAnEarlierOrderCancelsNoFundedClose() {
            exchange.enableSnapshotChecks();
            var close = createOrder(0, 0, Side.BUY, Effect.CLOSE, 100, "90");
            assertSucceeds(close);
            assertResponse(createBuy(0, 1, "90"), Reason.INSUFFICIENT_FUNDS);
            // The shard denies the repeated order before it has the trade, and the gateway gets that denial behind its
            // review.
            exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
            exchange.sendRequest(createBuy(0, 1, "90"));
            runForMs(20);
            executeTrade("99.9");
            runForMs(200);
            healFaults();

            assertThat(describeEvents(close)).containsExactly("accepted 100");
        }

        private void assertCloseSurvivesTrades(boolean blocksLink) {
            var close = createOrder(0, 0, Side.BUY, Effect.CLOSE, 100, "90");
            assertSucceeds(close);
            executeTrade("99.9");
            if (blocksLink) {
                exchange.getCluster()
                        .getNetwork()
                        .blockLink(
                                exchange.getCluster()
                                        .findLeader(getEngineGroup(0))
                                        .orElseThrow()
                                        .getId(),
                                exchange.getCluster()
                                        .findLeader(getMemberShardGroup())
                                        .orElseThrow()
                                        .getId());
            }

            executeTrade("99.8");
            runForMs(1_500);

            assertThat(describeEvents(close)).containsExactly("accepted 100");
        }

        private void executeTrade(String price) {
            exchange.sendRequest(createSell(1, 500, price));
            exchange.sendRequest(createBuy(2, 500, price));
            runForMs(350);
        }
    }

    /** Account 0 has a spread that needs $2,000, or $10,000 without its short leg. The other accounts make a pass rare. */
    private static Exchange createSpreadExchange(int accountCount) {
        int contractCount = 12;
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, 1_000_000)
                .addProduct("Q", "0.1", "0", 1_000_000, 1_000_000)
                .addSpread("P", 1, "Q", 1, "0.9")
                .addMember("M0", "10000")
                .addMember("M1", "100000000")
                .addMember("M2", "100000000");
        for (int contract = 0; contract < contractCount; contract++) {
            builder.addContract("X" + contract, contract == 0 ? "P" : "Q", 0, "10", "0.01", "100", "50", "150", "0", 1);
        }
        for (int account = 0; account < accountCount; account++) {
            builder.addAccount("A" + account, "M" + Math.min(account, 2), Math.min(account, 2), "");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions =
                CarriedPositions.builder(referenceData).add(0, 0, 0, 100).add(0, 1, 100, 0);
        for (int account = 3; account < accountCount; account++) {
            for (int contract = 1; contract < contractCount; contract++) {
                positions.add(account, contract, 0, 1);
            }
        }
        return new Exchange(referenceData, positions.build());
    }

    /** The other accounts belong to member 0, and hold every contract. */
    private static Exchange createExchange(int otherAccountCount, int memberIndex) {
        int contractCount = 10;
        // The resting close has too few lots to move the mark.
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct(new Product("P", 1_000, 0, 1_000_000, 1_000_000, 1_000_000, Product.NO_LEAD, 500));
        for (int contract = 0; contract < contractCount; contract++) {
            builder.addContract("X" + contract, "P", contract % 2, "10", "0.01", "100", "50", "150", "0", 1);
        }
        for (int member = 0; member < 3; member++) {
            builder.addMember("M" + member, member == memberIndex ? "10000" : "100000000");
        }
        builder.addAccount("A", "M" + memberIndex, 0, "");
        for (int account = 1; account <= otherAccountCount; account++) {
            builder.addAccount("A" + account, "M0", 2, "");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions =
                CarriedPositions.builder(referenceData).add(0, 0, 100, 0);
        for (int account = 1; account <= otherAccountCount; account++) {
            for (int contract = 0; contract < contractCount; contract++) {
                positions.add(account, contract, 0, 1);
            }
        }
        return new Exchange(referenceData, positions.build());
    }
}
