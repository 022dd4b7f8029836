package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The member has no funds. Its accounts 0 and 2 on gateway 0, and 1 on gateway 1, each hold one long and one short lot. */
class MemberStepTest extends ScriptedTest {
    MemberStepTest() {
        super(createLockedPositions());
    }

    @Test
    void oneOfSimultaneousStepsPasses() {
        var calls = IntStream.range(0, COUNTERPARTY)
                .mapToObj(account -> exchange.sendRequest(createClosingSell(account, 1, "100")))
                .toList();
        exchange.waitUntilQuiescent();

        assertThat(calls.stream().map(call -> call.getReason()))
                .containsExactlyInAnyOrder(Reason.NONE, Reason.INSUFFICIENT_FUNDS, Reason.INSUFFICIENT_FUNDS);
    }

    @Test
    void nextAccountStepsOnceTheOtherLegHasFollowed() {
        for (int account = 0; account < COUNTERPARTY; account++) {
            assertSucceeds(createBuy(COUNTERPARTY, 1, "100"), createClosingSell(account, 1, "100"));
            for (int other = account + 1; other < COUNTERPARTY; other++) {
                assertResponse(createClosingSell(other, 1, "100"), Reason.MARGIN_CALL);
            }
            assertSucceeds(
                    createSell(COUNTERPARTY, 1, "100"), createOrder(account, 0, Side.BUY, Effect.CLOSE, 1, "100"));
        }

        assertFunds("0", "0");
    }

    private static Exchange createLockedPositions() {
        ReferenceDataBuilder builder = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 50, 50)
                .addContract("C0", "P", 0, "10", "0.01", "100", "50", "150", "0", 1)
                .addMember("M0", "0")
                .addMember("M1", "1000000");
        for (int account = 0; account <= COUNTERPARTY; account++) {
            builder.addAccount("A" + account, account == COUNTERPARTY ? "M1" : "M0", account % 2, "");
        }
        ReferenceData referenceData = builder.build();
        CarriedPositions.Builder positions = CarriedPositions.builder(referenceData);
        IntStream.range(0, COUNTERPARTY).forEach(account -> positions.add(account, 0, 1, 1));
        return new Exchange(referenceData, positions.build());
    }
}
