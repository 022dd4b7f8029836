package io.tidemark.marks;

import static io.tidemark.marks.PriceMath.INFINITY;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** What a contract's own trades and orders show about its price. Durations are counts of reports, which are at least 100 ms apart. */
final class ContractEvidence {
    /** The reports for which a bid or an offer must stand. */
    static final int QUOTE_REPORT_COUNT = 5;

    /** The reports for which a trade counts, and for which evidence must contradict a spread. */
    static final int TRADE_REPORT_COUNT = 10;

    private final RecentBands quotes = new RecentBands(QUOTE_REPORT_COUNT);
    private final RecentTrades recentTrades = new RecentTrades();

    /** Of the lead only. They do not expire. */
    private final RecentTrades leadTrades = new RecentTrades();

    private long reportNumber;

    void setVolume(int volume) {
        recentTrades.setVolume(volume);
        leadTrades.setVolume(volume);
    }

    /** Adds trades to the report that {@link #countReport} will end. */
    void addTrades(RecentTrades trades, boolean isLead) {
        recentTrades.removeTradesBefore(reportNumber - TRADE_REPORT_COUNT + 1);
        boolean hadVolume = recentTrades.hasVolume();
        recentTrades.addTrades(trades, reportNumber);
        if (!hadVolume && recentTrades.hasVolume()) {
            // Otherwise lots that span two reports would expire before they have counted for long enough.
            recentTrades.setReportNumbers(reportNumber);
        }
        if (isLead) {
            leadTrades.addTrades(trades, /* reportNumber= */ 0);
        }
    }

    void countReport(long bid, long offer) {
        // A book is crossed only while orders wait for their turn, and then shows no price.
        quotes.addBand(bid <= offer ? bid : -INFINITY, bid <= offer ? offer : INFINITY);
        reportNumber++;
    }

    /** Returns the lowest price that the recent trades and the quotes allow. */
    long computeFloor(Contract terms) {
        return quotes.clampPrice(findFloor(recentTrades, terms));
    }

    long computeCeiling(Contract terms) {
        return quotes.clampPrice(findCeiling(recentTrades, terms));
    }

    /** Returns the median of the lead's trades within its quotes. Trades that the quotes overrule are discarded. */
    long updateLeadPrice(long price, Contract terms) {
        long tradedPrice = PriceMath.clamp(price, findFloor(leadTrades, terms), findCeiling(leadTrades, terms));
        long quotedPrice = quotes.clampPrice(tradedPrice);
        if (quotedPrice != tradedPrice) {
            leadTrades.clear();
        }
        return quotedPrice;
    }

    void discardLeadTrades() {
        leadTrades.clear();
    }

    void discardTrades() {
        leadTrades.clear();
        recentTrades.clear();
    }

    void discardAll() {
        discardTrades();
        quotes.clear();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeLongs(output, reportNumber);
        quotes.writeSnapshot(output);
        recentTrades.writeSnapshot(output);
        leadTrades.writeSnapshot(output);
    }

    void readSnapshot(DataInput input) throws IOException {
        reportNumber = input.readLong();
        quotes.readSnapshot(input);
        recentTrades.readSnapshot(input);
        leadTrades.readSnapshot(input);
    }

    /** A trade at a daily limit does not bound the price on the side beyond that limit. */
    private static long findFloor(RecentTrades trades, Contract terms) {
        long price = trades.findFloor();
        return price <= terms.lowerLimit() ? -INFINITY : price;
    }

    private static long findCeiling(RecentTrades trades, Contract terms) {
        long price = trades.findCeiling();
        return price >= terms.upperLimit() ? INFINITY : price;
    }
}
