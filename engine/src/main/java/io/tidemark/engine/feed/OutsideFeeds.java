package io.tidemark.engine.feed;

import io.tidemark.marks.MarkTable;
import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.FeedMarks;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.LoggedFeedMarksDecoder;
import io.tidemark.protocol.wire.LoggedFeedMarksEncoder;
import io.tidemark.protocol.wire.PollAgesEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies the batches of outside price feeds to the owned products that have one, and knows how old their prices are. */
public final class OutsideFeeds {
    /** A later time is refused, because it would hide a delay and block the following batches. */
    private static final long MAX_CLOCK_SKEW_US = TimeUnit.MILLISECONDS.toMicros(500);

    private static final class Feed {
        /** Of its latest batch, on the feed's clock. */
        long batchTimeUs;

        /** The log time at which its prices were current. The marks of the trades count as such when a feed starts. */
        long priceTimeNs;
    }

    private final MarkTable table;
    private final Runnable changeListener;

    /** A product whose contracts have all expired has none. */
    private final SortedMap<Integer, Feed> feedsByProduct = new TreeMap<>();

    private ReferenceData data;

    // Of the latest entry.
    private long nowNs;
    private long wallTimeUs;

    OutsideFeeds(ReferenceData data, MarkTable table, Runnable changeListener) {
        this.data = data;
        this.table = table;
        this.changeListener = changeListener;
    }

    void beginEntry(long logTimeNs, long entryWallTimeUs) {
        nowNs = logTimeNs;
        wallTimeUs = entryWallTimeUs;
    }

    /** Follows each change of the table's reference data, and each settlement. */
    void setReferenceData(ReferenceData referenceData) {
        data = referenceData;
        for (int product = 0; product < data.getProductCount(); product++) {
            boolean hasFeed = data.getProduct(product).hasFeed()
                    && table.listActiveContracts(product).findAny().isPresent();
            if (hasFeed) {
                feedsByProduct.computeIfAbsent(product, key -> createFeed());
            } else if (feedsByProduct.remove(product) != null) {
                table.onFeedEnd(product);
            }
        }
    }

    /** Prices move on while the engine has no leader. */
    void onLeaderChange(long omittedNs) {
        feedsByProduct.values().forEach(feed -> feed.priceTimeNs -= omittedNs);
    }

    /** Checks all rows, so that every engine refuses a bad batch. */
    public List<byte[]> encodeBatch(FeedMarks batch) {
        Bounds.checkRange("the number of marks", batch.marks().size(), 1, Page.MAX_ROW_COUNT);
        SortedMap<Integer, Long> prices = new TreeMap<>();
        for (FeedMarks.Mark mark : batch.marks()) {
            int contract = data.requireContract(mark.contract());
            if (!data.getContract(contract).isWithinMarkRange(mark.price())) {
                throw new InvalidInputException(
                        "price " + Prices.format(mark.price()) + " of " + Decimals.quote(mark.contract()) + " exceeds "
                                + Bounds.MAX_MARK_FACTOR + " times the daily limit");
            } else if (prices.put(contract, mark.price()) != null) {
                throw new InvalidInputException("marks has contract " + Decimals.quote(mark.contract()) + " twice");
            }
        }
        prices.keySet().removeIf(contract -> !table.isOwned(contract));
        return prices.isEmpty()
                ? List.of()
                : List.of(Messages.encode(new LoggedFeedMarksEncoder(), command -> {
                    LoggedFeedMarksEncoder.MarksEncoder rows =
                            command.timeUs(batch.timeUs()).marksCount(prices.size());
                    prices.forEach((contract, price) -> rows.next().price(price).contract(contract));
                }));
    }

    public void onBatch(DirectBuffer buffer, int offset) {
        LoggedFeedMarksDecoder batch = Messages.wrapDecoder(new LoggedFeedMarksDecoder(), buffer, offset);
        long timeUs = batch.timeUs();
        Map<Integer, SortedMap<Integer, Long>> pricesByProduct = new TreeMap<>();
        for (LoggedFeedMarksDecoder.MarksDecoder row : batch.marks()) {
            if (findRefusal(row.contract(), timeUs) == null) {
                pricesByProduct
                        .computeIfAbsent(data.getContract(row.contract()).product(), product -> new TreeMap<>())
                        .put(row.contract(), row.price());
            }
        }
        pricesByProduct.forEach((product, prices) -> {
            Feed feed = Objects.requireNonNull(feedsByProduct.get(product));
            feed.batchTimeUs = timeUs;
            feed.priceTimeNs =
                    Math.max(feed.priceTimeNs, nowNs - TimeUnit.MICROSECONDS.toNanos(Math.max(0, wallTimeUs - timeUs)));
            table.setFeedMarks(prices);
            changeListener.run();
        });
    }

    /** Describes the rows of the owned products. It changes no state. */
    public FeedMarks.Receipt describeBatch(FeedMarks batch) {
        int appliedCount = 0;
        List<FeedMarks.Ignored> ignored = new ArrayList<>();
        for (FeedMarks.Mark mark : batch.marks()) {
            int contract = data.requireContract(mark.contract());
            Feed feed = feedsByProduct.get(data.getContract(contract).product());
            if (feed != null && feed.batchTimeUs == batch.timeUs() && !data.isExpired(contract)) {
                appliedCount++;
            } else if (table.isOwned(contract)) {
                ignored.add(new FeedMarks.Ignored(
                        mark.contract(),
                        Objects.requireNonNullElse(
                                findRefusal(contract, batch.timeUs()),
                                "the mark source or the clock has just changed")));
            }
        }
        return new FeedMarks.Receipt(appliedCount, ignored, List.of());
    }

    /** Appends the ages at {@code arrivalNs}, by ascending product. */
    void encodeAges(PollAgesEncoder message, long arrivalNs) {
        PollAgesEncoder.FeedsEncoder rows = message.feedsCount(feedsByProduct.size());
        if (!feedsByProduct.isEmpty()) {
            feedsByProduct.forEach((product, feed) ->
                    rows.next().ageNs(Math.max(0, arrivalNs - feed.priceTimeNs)).product(product));
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, feedsByProduct.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            Snapshots.writeLongs(output, entry.getValue().batchTimeUs, entry.getValue().priceTimeNs);
        });
    }

    void readSnapshot(DataInput input, ReferenceData referenceData) throws IOException {
        data = referenceData;
        feedsByProduct.clear();
        Snapshots.readEach(input, () -> {
            Feed feed = feedsByProduct.computeIfAbsent(input.readInt(), key -> new Feed());
            feed.batchTimeUs = input.readLong();
            feed.priceTimeNs = input.readLong();
        });
    }

    private Feed createFeed() {
        var feed = new Feed();
        feed.priceTimeNs = nowNs;
        return feed;
    }

    /** A batch time that is in the future after a step of the clock blocks nothing. */
    private @Nullable String findRefusal(int contract, long timeUs) {
        Feed feed = feedsByProduct.get(data.getContract(contract).product());
        long ageUs = wallTimeUs - timeUs;
        if (data.isExpired(contract)) {
            return "the contract has expired";
        } else if (feed == null) {
            return "the mark source of its product is not the feed";
        } else if (ageUs < -MAX_CLOCK_SKEW_US) {
            return "time_us is " + -ageUs / 1_000 + " ms ahead of the cluster's clock";
        } else if (TimeUnit.MICROSECONDS.toNanos(ageUs) >= PriceProbes.MAX_AGE_NS) {
            return "time_us is " + ageUs / 1_000 + " ms behind the cluster's clock";
        }
        return timeUs <= feed.batchTimeUs && feed.batchTimeUs <= wallTimeUs + MAX_CLOCK_SKEW_US
                ? "its product has a later batch"
                : null;
    }
}
