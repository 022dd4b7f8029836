package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.util.List;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** The gateway of a hedged account cannot reach its shard, or the engine of one leg. */
class DisconnectedHedgeTest {

    @Nested
    class ExpiredLease extends HedgedAccountTest {
        ExpiredLease() {
            super(positions -> positions.add(0, X1, 100, 0).add(0, X2, 0, 100));
        }

        @Test
        void sliceFundsACloseAtConstantMarks() {
            expireLease();

            assertResponse(createClose(X2, Side.BUY, 2, "100"), Reason.NONE);
        }

        /** B620. The member's loss is 10,000. */
        @Test
        void sliceFundsNoCloseAfterAMarkHasChanged() {
            expireLease();
            exchange.sendRequest(createMark("90"));
            runForMs(500);

            assertResponse(createClose(X1, Side.SELL, 2, "90"), Reason.CREDIT_UNAVAILABLE);
        }

        private void expireLease() {
            var close = createClose(X1, Side.SELL, 20, "101");
            assertSucceeds(close);
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
            runForMs(8_000);
            assertResponse(createCancel(close), Reason.NONE);
            runForMs(20);
            assertResponse(createBuy(0, 1, "100"), Reason.CREDIT_UNAVAILABLE);
        }
    }

    /** With X2 at its upper limit, the member loses 5,000, and the short leg alone needs 1,500. */
    @Nested
    class StaleLeg extends HedgedAccountTest {
        StaleLeg() {
            super("7000", positions -> positions.add(0, X1, 10, 0).add(0, X2, 0, 10));
        }

        @Test
        void fundedAccountTradesOnTheOtherEngine() {
            var restingClose = createClose(X1, Side.SELL, 4, "101");
            assertSucceeds(restingClose);
            exchange.getCluster().getGroupNodes(getEngineGroup(1)).forEach(node -> node.crashProcess());
            runForMs(5_000);

            assertResponse(createClose(X1, Side.SELL, 4, "101"), Reason.NONE);
            assertResponse(createBuy(0, 1, "99"), Reason.NONE);
            runForMs(2_000);
            assertThat(describeEvents(restingClose)).isEqualTo(List.of("accepted 4"));
        }
    }

    @Nested
    class FencedOpeningOrder extends HedgedAccountTest {
        FencedOpeningOrder() {
            super("2000", positions -> positions.add(0, X1, 10, 0));
        }

        @Test
        void closeDoesNotUndoAHedgeThatOnlyTheShardKnows() {
            withdrawCreditOfHiddenHedge();

            assertResponse(createClose(X1, Side.SELL, 10, "100"), Reason.INSUFFICIENT_FUNDS);
        }

        /** B780. */
        @Test
        void centThatProvesTheGrossMarginIsNotFrozen() {
            withdrawCreditOfHiddenHedge();
            assertResponse(createDeposit("2000.01"), Reason.NONE);

            assertResponse(createClose(X1, Side.SELL, 10, "100"), Reason.NONE);

            assertThat(exchange.getEvents())
                    .last()
                    .extracting(AuditedEvent::amount)
                    .isEqualTo(0L);
            assertThat(exchange.getGateway(0).getCloseReserve(0)).isZero();
        }

        private void withdrawCreditOfHiddenHedge() {
            assertSucceeds(createOrder(0, X2, Side.SELL, Effect.OPEN, 10, "100"));
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            assertResponse(createCounterOrder(X2, Side.BUY, 10, "100"), Reason.NONE);
            exchange.getCluster().blockGroupLink(0, getMemberShardGroup());
            runForMs(12_000);
            assertResponse(createWithdrawal("2000"), Reason.NONE);
            exchange.getCluster().healFaults();
            exchange.getCluster().blockGroupLink(getEngineGroup(1), 0);
            runForMs(3_000);
        }
    }
}
