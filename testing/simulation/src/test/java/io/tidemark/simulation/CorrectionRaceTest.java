package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The desk's corrections, concurrent with members' requests, marks, settlements and missing fills. */
class CorrectionRaceTest {
    private static final String KEY = "correction";

    /** B800. The liquidation is parked at the gateway until the close that reserves its lots has ended. */
    @Nested
    class ParkedLiquidation extends ScriptedTest {
        @BeforeEach
        void startLiquidation() {
            exchange.enableSnapshotChecks();
            assertSucceeds(
                    createSell(COUNTERPARTY, 5, "100"),
                    createBuy(0, 5, "100"),
                    createClosingSell(0, 5, "120"),
                    createBuy(COUNTERPARTY, 5, "99"));
            exchange.sendRequest(
                    new SimulatedRequest.OperatorCommand(KEY, new Command.Liquidate("A0", "C0", Side.SELL, 5, null)));
            runForMs(50);
        }

        @Test
        void passesACancelOfItsOrderId() {
            assertResponse(
                    new SimulatedRequest.Cancel(0, DeskOrderIds.createId(1, Reason.LIQUIDATION, 0)),
                    Reason.UNKNOWN_ORDER);

            assertLiquidated();
        }

        @Test
        void passesACancelAll() {
            exchange.sendCancelAll(0, "M0", null, () -> {});

            assertLiquidated();
        }

        @Test
        void passesAKillSwitch() {
            assertSucceeds(createCommand(new Command.SetKillSwitch(Scope.MEMBER, "M0", true)));

            assertLiquidated();
        }

        private void assertLiquidated() {
            runForMs(1_000);
            assertThat(exchange.getLedger(0).getChange(KEY).detail()).isEqualTo("filled 5 of 5 lots");
        }
    }

    /** B801. Account 1 has frozen its member's last $500 for a transfer, whose sender has not responded yet. */
    @Nested
    class WaitingTransfer extends ScriptedTest {
        @BeforeEach
        void startTransfer() {
            exchange.enableSnapshotChecks();
            assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(0, 5, "100"));
            assertSucceeds(createBuy(COUNTERPARTY_ON_GATEWAY_0, 5, "100"));
            exchange.getCluster().blockGroupLink(0, getEngineGroup(0));
            exchange.sendRequest(new SimulatedRequest.OperatorCommand(
                    KEY, new Command.TransferPosition("A4", "A1", "C0", /* longSide= */ true, 5, null)));
            runForMs(50);
        }

        @Test
        void shortfallRejectsIt() {
            exchange.sendRequest(createMark("80"));
            runForMs(3_000);
            healFaults();

            assertThat(exchange.getLedger(0).getChange(KEY).detail()).startsWith("account A1: insufficient_funds");
            assertThat(exchange.getLedger(0).getLots(1, 0, true)).isZero();
        }

        @Test
        void shortfallRejectsItAfterAKillSwitch() {
            exchange.sendRequest(createCommand(new Command.SetKillSwitch(Scope.MEMBER, "M0", true)));
            runForMs(50);

            shortfallRejectsIt();
        }

        @Test
        void passesAKillSwitchAndALowerOrderSize() {
            exchange.sendRequest(createCommand(new Command.SetKillSwitch(Scope.MEMBER, "M0", true)));
            exchange.sendRequest(createCommand(new Command.SetMaxOrderQuantity("P", 1)));
            runForMs(500);
            healFaults();

            assertThat(exchange.getLedger(0).getChange(KEY).status()).isEqualTo(Change.Status.COMPLETED);
        }
    }

    /** B802. The member has $15,000, of which one lot of Y takes $10,000. */
    @Nested
    class BustThatRestoresAHedge extends HedgedAccountTest {
        BustThatRestoresAHedge() {
            super(
                    "15000",
                    positions -> positions.add(0, X1, 50, 0).add(0, X2, 0, 50).add(1, Y, 1, 0));
        }

        /** The requirement is 15,000 before the bust, and 10,000 after it. */
        @Test
        void confirmationThatOvertakesTheFillFreesNoMoreThanTheBust() {
            exchange.enableSnapshotChecks();
            assertSucceeds(createCounterOrder(X2, Side.SELL, 50, "100"), createClose(X2, Side.BUY, 50, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), getMemberShardGroup());
            exchange.sendRequest(createCommand(new Command.BustTrade(
                    /* tradeId= */ 2,
                    /* tradingDay= */ 1,
                    "X2",
                    50,
                    Prices.parse("100"),
                    new Command.TradeSide("A0", Effect.CLOSE),
                    new Command.TradeSide("A3", Effect.OPEN))));
            runForMs(50);
            assertThat(countFilledLots(0)).isEqualTo(100);

            assertThat(exchange.executeRequest(createOrder(2, X1, Side.BUY, Effect.OPEN, 51, "100")))
                    .isIn(Reason.INSUFFICIENT_FUNDS, Reason.CREDIT_UNAVAILABLE);

            healFaults();
            assertResponse(createOrder(2, X1, Side.BUY, Effect.OPEN, 50, "100"), Reason.NONE);
        }

        /** B902. The busted trade has gained 2,500, which offsets the loss in Y. So only 2,750 are available after the bust. */
        @Test
        void confirmationThatOvertakesTheFillFreesNoGainOfTheBustedTrade() {
            assertSucceeds(createCounterOrder(X2, Side.SELL, 50, "95"), createClose(X2, Side.BUY, 50, "95"));
            assertSucceeds(new SimulatedRequest.SetMark(Y, Prices.parse("97.5")));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), getMemberShardGroup());
            exchange.sendRequest(createCommand(new Command.BustTrade(
                    /* tradeId= */ 2,
                    /* tradingDay= */ 1,
                    "X2",
                    50,
                    Prices.parse("95"),
                    new Command.TradeSide("A0", Effect.CLOSE),
                    new Command.TradeSide("A3", Effect.OPEN))));
            runForMs(50);
            assertThat(countFilledLots(0)).isEqualTo(100);

            assertThat(exchange.executeRequest(createOrder(2, X1, Side.BUY, Effect.OPEN, 28, "100")))
                    .isIn(Reason.INSUFFICIENT_FUNDS, Reason.CREDIT_UNAVAILABLE);

            healFaults();
            assertResponse(createOrder(2, X1, Side.BUY, Effect.OPEN, 28, "100"), Reason.INSUFFICIENT_FUNDS);
            assertResponse(createOrder(2, X1, Side.BUY, Effect.OPEN, 27, "100"), Reason.NONE);
        }
    }

    /** B803. One shard owns both the account's member and its new group. */
    @Nested
    class RegroupingDuringAnExpiry extends ScriptedTest {
        RegroupingDuringAnExpiry() {
            super(createExchange());
        }

        static IntStream listDelaysUs() {
            return IntStream.range(0, 20).map(step -> 300 * step);
        }

        @ParameterizedTest
        @MethodSource("listDelaysUs")
        void lotsExpireOnce(int settlementDelayUs) {
            exchange.waitUntilQuiescent();
            runForMs(500);
            Call move = exchange.sendRequest(createCommand(new Command.SetGroup("A0", "G")));
            exchange.runFor(Duration.ofNanos(1_000L * settlementDelayUs));

            assertSucceeds(createCommand(new Command.Settle(
                    null, List.of(), null, null, List.of(new Command.Expiry("C0", Prices.parse("100"))))));

            assertThat(move.getReason()).isEqualTo(Reason.NONE);
            assertThat(exchange.getPool(ResourceIds.getGroupLimit(0, 0, /* isLong= */ true))
                            .getSettled())
                    .isZero();
        }

        private static Exchange createExchange() {
            ReferenceData referenceData = ReferenceData.builder()
                    .addProduct("P", "0.1", "0", 50, 20)
                    .addContract("C0", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                    .addMember("M0", "1000")
                    .addAccount("A0", "M0", 0, "")
                    .build();
            return new Exchange(
                    referenceData,
                    CarriedPositions.builder(referenceData).add(0, 0, 5, 5).build());
        }
    }
}
