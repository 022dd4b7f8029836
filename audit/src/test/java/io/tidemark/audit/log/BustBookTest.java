package io.tidemark.audit.log;

import static io.tidemark.audit.promise.ViolationAssertions.assertViolation;

import io.tidemark.audit.log.state.BustBook;
import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.FillReportEncoder;
import io.tidemark.protocol.wire.Side;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** In the trade, account 1 has bought 5 lots from account 2 at 100. */
class BustBookTest {
    private static final long TRADE_ID = 7;

    private final BustBook book = new BustBook();

    @BeforeEach
    void addTrade() {
        book.addOriginalFill(createFill(1, 5, 100));
        book.addOriginalFill(createFill(2, -5, 100));
        book.endEntry();
    }

    @Test
    void reversalInThreeFillsPassesOnlyOnce() {
        addReversingFill(1, -2, 100);
        addReversingFill(1, -3, 100);
        addReversingFill(2, 5, 100);
        book.endEntry();

        assertViolation(AuditedPromise.EXACTLY_ONCE, "trade 7 is busted twice", () -> addReversingFill(1, -5, 100));
    }

    @ParameterizedTest
    @CsvSource({"3, 2, 5, 100", "2, 1, 5, 100", "1, 2, 4, 100", "1, 2, 5, 101"})
    void reversalOnOtherTermsIsAViolation(int buyer, int seller, int quantity, long price) {
        addReversingFill(buyer, -quantity, price);
        addReversingFill(seller, quantity, price);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "trade 7 is reversed with other accounts", book::endEntry);
    }

    @Test
    void reversalOfOneSideIsAViolation() {
        addReversingFill(2, 5, 100);

        assertViolation(AuditedPromise.EXACTLY_ONCE, "5 more lots bought than sold", book::endEntry);
    }

    private void addReversingFill(int account, int boughtLots, long price) {
        book.addReversingFill(createFill(account, boughtLots, price), /* maxTradeId= */ TRADE_ID);
    }

    private static FillReportDecoder createFill(int account, int boughtLots, long price) {
        var buffer = new ExpandableArrayBuffer();
        new FillReportEncoder()
                .wrap(buffer, 0)
                .tradeId(TRADE_ID)
                .account(account)
                .price(price)
                .side(boughtLots > 0 ? Side.BUY : Side.SELL)
                .quantity(Math.abs(boughtLots));
        return new FillReportDecoder()
                .wrap(buffer, 0, FillReportDecoder.BLOCK_LENGTH, FillReportDecoder.SCHEMA_VERSION);
    }
}
