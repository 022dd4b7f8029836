package io.tidemark.audit.ideal;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Prices;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import org.junit.jupiter.api.Test;

/** Accounts 0 and 1 belong to one member, and account 2 to another. */
class IdealMarksTest {
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("P", "0.1", "0", 1_000, 1_000)
            .addContract("C", "P", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addMember("N", "1000")
            .addAccount("A", "M", 0, "")
            .addAccount("B", "M", 0, "")
            .addAccount("C", "N", 0, "")
            .build());

    private final IdealExchange ideal = new IdealExchange(EXCHANGE, /* maxCopyBytes= */ 0);
    private final IdealMarks marks = new IdealMarks(EXCHANGE, ideal);
    private long timeUs;
    private long tradeCount;

    @Test
    void onlyATradeBetweenMembersMovesTheMark() {
        addTrade(/* seller= */ 1, "93");
        assertMarkAfter(1_000, "100");

        addTrade(/* seller= */ 2, "93");
        assertMarkAfter(1, "93");
    }

    @Test
    void bidMovesTheMarkOnlyIfItsLotsRestForHalfASecond() {
        IdealOrder shortBid = addBid("110");
        assertMarkAfter(300, "100");
        shortBid.removedLots = 1;
        marks.reduceOrder(shortBid);
        assertMarkAfter(1_000, "100");

        addBid("105");
        assertMarkAfter(500, "105");
    }

    @Test
    void bidBeforeAnOperatorsMarkCountsOnlyAfterAReplace() {
        IdealOrder bid = addBid("99");
        marks.addOperatorMark(0, Prices.parse("93"));
        marks.addVersion(bid, Prices.parse("99"));
        assertMarkAfter(1_000, "93");

        marks.addVersion(bid, Prices.parse("98"));
        assertMarkAfter(1_000, "98");
    }

    private IdealOrder addBid(String price) {
        marks.advanceTime(timeUs);
        var order = new IdealOrder(0, 0, /* buy= */ true, /* opening= */ true);
        order.quantity = 20;
        marks.addVersion(order, Prices.parse(price));
        return order;
    }

    private void addTrade(int seller, String price) {
        marks.advanceTime(timeUs);
        tradeCount++;
        marks.addFill(new IdealOrder(0, 0, /* buy= */ true, /* opening= */ true), tradeCount, Prices.parse(price), 20);
        marks.addFill(
                new IdealOrder(seller, 0, /* buy= */ false, /* opening= */ true), tradeCount, Prices.parse(price), 20);
    }

    private void assertMarkAfter(long delayMs, String expectedMark) {
        timeUs += delayMs * 1_000;
        marks.advanceTime(timeUs);
        assertThat(Prices.format(ideal.getMark(0))).isEqualTo(expectedMark);
    }
}
