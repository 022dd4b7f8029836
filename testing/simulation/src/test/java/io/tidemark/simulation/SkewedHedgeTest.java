package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Account 0 is long 100 lots of a dear month and short 99 of a cheap one, so a scan of $1,100 rests on a delta of 1. One short lot
 * of another product earns it a credit of $960, and closing that lot raises the requirement by $860.
 */
class SkewedHedgeTest extends ScriptedTest {
    private static final int HEDGE_CONTRACT = 2;
    private static final int CONTRACT_COUNT = 20;
    private static final long CREDIT_CENTS = 960_00;
    private static final long INCREASE_CENTS = 860_00;

    SkewedHedgeTest() {
        super(createSkewedHedge());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linearReserveOfACloseCoversTheCreditOfASkewedScan(boolean startsWithCancel) {
        // This draws funds to the account's gateway.
        SimulatedRequest.NewOrder openingOrder = createBuy(0, 300, "110");
        assertSucceeds(openingOrder, createCancel(openingOrder));
        runForMs(1_100);
        if (startsWithCancel) {
            var cancelledClose = createOrder(0, 3, Side.SELL, Effect.CLOSE, 1, "101");
            assertSucceeds(cancelledClose, createCancel(cancelledClose));
        }
        assertThat(exchange.getFrozenFunds(0)).isZero();

        assertResponse(createOrder(0, HEDGE_CONTRACT, Side.BUY, Effect.CLOSE, 1, "99"), Reason.NONE);
        assertThat(exchange.getFrozenFunds(0)).isGreaterThan(CREDIT_CENTS);

        // The recall of a withdrawal ends the linear reserve.
        long availableCents =
                Money.parse("100000") - exchange.getLedgerFunds(MEMBER).collected() - CREDIT_CENTS;
        assertWithdrawable(Money.format(availableCents));
        assertThat(exchange.getFrozenFunds(0)).isEqualTo(CREDIT_CENTS);
    }

    @Test
    void openingLotThatEndsTheCreditOfASkewedScanIsFunded() {
        assertSucceeds(createOrder(0, 1, Side.SELL, Effect.OPEN, 1, "100"));

        // The delta falls to 0 and the scan by 100.
        assertThat(exchange.getFrozenFunds(0)).isGreaterThanOrEqualTo(INCREASE_CENTS);
    }

    private static Exchange createSkewedHedge() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 5_000, 5_000)
                .addProduct("Q", "0.1", "0", 5_000, 5_000)
                .addProduct("R", "0.1", "0", 5_000, 5_000)
                .addContract("P1", "P", 0, "10", "0.01", "110", "50", "150", "0", 1)
                .addContract("P2", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addContract("Q1", "Q", 0, "10", "0.01", "100", "50", "150", "0", 1);
        for (int contract = HEDGE_CONTRACT + 1; contract < CONTRACT_COUNT; contract++) {
            builder.addContract("R" + contract, "R", 0, "10", "0.01", "100", "50", "150", "0", 1);
        }
        builder.addSpread("P", 1, "Q", 1, "0.8").addMember("M0", "100000").addMember("M1", "1000000");
        for (int account = 0; account <= COUNTERPARTY; account++) {
            builder.addAccount("A" + account, account == COUNTERPARTY ? "M1" : "M0", Math.min(account, 1), "");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        positions.add(0, 0, 100, 0);
        positions.add(0, 1, 0, 99);
        positions.add(0, HEDGE_CONTRACT, 0, 1);
        for (int contract = HEDGE_CONTRACT + 1; contract < CONTRACT_COUNT; contract++) {
            positions.add(0, contract, 1, 0);
        }
        return new Exchange(referenceData, positions.build());
    }
}
