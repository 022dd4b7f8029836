package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The spreads form one chain with ratios of 1:20, and every lot margin is $100. In each product, account 0 is long 100 lots of one month
 * and short 60 of another, so its scans add up to $80,000 and earn no credit. Its member has $38,800 available.
 */
class SteepChainTest extends ScriptedTest {
    private static final int PRODUCT_COUNT = 20;

    SteepChainTest() {
        super(createChain());
    }

    @BeforeEach
    void drawFundsToTheGateway() {
        SimulatedRequest.NewOrder order = createBuy(0, 300, "100");
        assertSucceeds(order, createCancel(order));
        runForMs(1_100);
    }

    @Test
    void requestsAndFillsOfAFundedAccountTakeFewPasses() {
        assertSucceeds(createOrder(COUNTERPARTY, 1, Side.SELL, Effect.OPEN, 100, "100"));
        long passCount = exchange.getGateway(0).getReserveEvaluationCount();

        for (int contract = 0; contract < 2 * PRODUCT_COUNT; contract += 2) {
            var close = createOrder(0, contract, Side.SELL, Effect.CLOSE, 1, "101");
            var quote = createOrder(0, contract, Side.BUY, Effect.OPEN, 1, "99");
            assertResponse(close, Reason.NONE);
            assertResponse(quote, Reason.NONE);
            assertResponse(createOrder(0, 1, Side.BUY, Effect.OPEN, 1, "100"), Reason.NONE);
            assertResponse(createCancel(quote), Reason.NONE);
        }

        assertThat(exchange.getGateway(0).getReserveEvaluationCount() - passCount)
                .isLessThan(10);
    }

    @Test
    void burstWhoseLinearReserveExceedsTheSliceTakesOnePassForEachRequest() {
        earnCreditBeyondTheSlice();
        long passCount = exchange.getGateway(0).getReserveEvaluationCount();

        List<Call> calls = sendBurst(60);
        runForMs(200);

        assertThat(calls).filteredOn(call -> call.getReason() != Reason.NONE).isEmpty();
        assertThat(exchange.getGateway(0).getReserveEvaluationCount() - passCount)
                .isLessThanOrEqualTo(calls.size() + 10);
    }

    @Test
    @ExpectedToFail(
            value = "B783: in a steep chain with a small slice, each request takes a pass over the portfolio",
            withExceptions = AssertionError.class)
    void burstWhoseLinearReserveExceedsTheSliceTakesFewPasses() {
        earnCreditBeyondTheSlice();
        long passCount = exchange.getGateway(0).getReserveEvaluationCount();

        sendBurst(60);
        runForMs(200);

        assertThat(exchange.getGateway(0).getReserveEvaluationCount() - passCount)
                .isLessThan(15);
    }

    @ParameterizedTest
    @ValueSource(ints = {-8, -4, -2, 0, 2, 4, 8, 16})
    void claimOfAnEstimateRefusesNoOrderAtAnyGateway(int delayMs) {
        earnCreditBeyondTheSlice();
        var largeOrder = createOrder(1, 0, Side.BUY, Effect.OPEN, 380, "99");

        List<Call> calls = new ArrayList<>(delayMs < 0 ? List.of(exchange.sendRequest(largeOrder)) : sendBurst(150));
        runForMs(Math.abs(delayMs));
        calls.addAll(delayMs < 0 ? sendBurst(150) : List.of(exchange.sendRequest(largeOrder)));
        runForMs(1_000);

        assertThat(calls).filteredOn(call -> call.getReason() != Reason.NONE).isEmpty();
    }

    @Test
    void estimateBeyondTheAllowanceRefusesNoOrderAtAnotherGateway() {
        earnCreditBeyondTheSlice();
        assertResponse(createDeposit("30000"), Reason.NONE);
        runForMs(1_100);
        sendBurst(400);
        runForMs(100);

        assertResponse(createOrder(1, 0, Side.BUY, Effect.OPEN, 438, "99"), Reason.NONE);
    }

    @Test
    void estimateTakesTheCreditThatAFillAdds() {

        assertSucceeds(createOrder(COUNTERPARTY, 2, Side.BUY, Effect.OPEN, 80, "100"));
        assertResponse(createOrder(0, 4, Side.SELL, Effect.CLOSE, 1, "101"), Reason.NONE);
        assertResponse(createOrder(0, 4, Side.SELL, Effect.CLOSE, 1, "101"), Reason.NONE);

        assertResponse(createOrder(0, 2, Side.SELL, Effect.OPEN, 80, "100"), Reason.NONE);
        // A large account confirms its fills within 50 ms.
        runForMs(60);

        // The second product is now short 40 lots, which earn a credit of 2,100. Later closes add no bound for its
        // loss.
        assertThat(exchange.getFrozenFunds(MEMBER)).isGreaterThanOrEqualTo(2_100_00);
    }

    /** Makes the second product short 400 lots, whose credit of $21,000 an estimate starts from. That leaves $53,800 available. */
    private void earnCreditBeyondTheSlice() {
        assertResponse(createDeposit("30000"), Reason.NONE);
        assertSucceeds(
                createOrder(COUNTERPARTY, 2, Side.BUY, Effect.OPEN, 440, "100"),
                createOrder(0, 2, Side.SELL, Effect.OPEN, 440, "100"));
        runForMs(5_000);
    }

    /** Sends opening orders of one lot without waiting for their responses. */
    private List<Call> sendBurst(int orderCount) {
        return IntStream.range(0, orderCount)
                .mapToObj(index -> exchange.sendRequest(
                        createOrder(0, 2 * (2 + index % (PRODUCT_COUNT - 2)), Side.BUY, Effect.OPEN, 1, "99")))
                .toList();
    }

    private static Exchange createChain() {
        ReferenceDataBuilder builder = ReferenceData.builder();
        for (int product = 0; product < PRODUCT_COUNT; product++) {
            String name = "P" + product;
            builder.addProduct(name, "0.1", "1", 50_000, 50_000)
                    .addContract(name + "H", name, 0, "10", "0.01", "100", "50", "150", "0", 1)
                    .addContract(name + "M", name, 0, "10", "0.01", "100", "50", "150", "0", 1);
            if (product > 0) {
                builder.addSpread("P" + (product - 1), 1, name, 20, "0.5");
            }
        }
        builder.addMember("M0", "120000").addMember("M1", "1000000");
        for (int account = 0; account <= COUNTERPARTY; account++) {
            builder.addAccount("A" + account, account == COUNTERPARTY ? "M1" : "M0", Math.min(account, 1), "");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        for (int product = 0; product < PRODUCT_COUNT; product++) {
            positions.add(0, 2 * product, 100, 0).add(0, 2 * product + 1, 0, 60);
        }
        return new Exchange(referenceData, positions.build());
    }
}
