package io.tidemark.marks;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.PollAgesDecoder;
import io.tidemark.protocol.wire.PriceProbeEncoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/**
 * Measures the age of the reports behind a gateway's or a shard's {@link PriceSets}. It probes every engine periodically, with at most one
 * probe unanswered. A <em>poll time</em> is a log time of this group: the price sets reflect all that the polled engine had committed by then.
 */
public final class PriceProbes {
    /** A mark whose poll time is older is stale. */
    public static final long MAX_AGE_NS = TimeUnit.SECONDS.toNanos(2);

    /** With two polls of 100 ms, this leaves 1.3 s of {@link #MAX_AGE_NS} for an outage. */
    public static final long PROBE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long NO_PROBE = Long.MIN_VALUE;
    private static final long NO_FEED = Long.MAX_VALUE;

    private final GroupLayout layout;
    private final PriceSets priceSets;
    private final MessageWriter writer;
    private final PriceProbeEncoder encoder = new PriceProbeEncoder();
    private final PollAgesDecoder decoder = new PollAgesDecoder();

    /** By engine, the time of its unanswered probe. */
    private final long[] probeTimesNs;

    /** By engine, the time of its last answered probe. */
    private final long[] answeredProbeTimesNs;

    /** By {@code owner * engineCount + polledEngine}. */
    private final long[] pollTimesNs;

    /** By product, the time of its outside feed's latest prices, or {@link #NO_FEED}. A product can precede its listing. */
    private long[] feedTimesNs = {};

    private long[] feedOwners = {};

    private long nextProbeNs = PROBE_INTERVAL_NS;
    private boolean hasHadLeader;

    // Of the current entry.
    private long nowNs;
    private long omittedNs;

    public PriceProbes(GroupLayout layout, PriceSets priceSets, MessageWriter writer) {
        this.layout = layout;
        this.priceSets = priceSets;
        this.writer = writer;
        probeTimesNs = new long[layout.engineCount()];
        Arrays.fill(probeTimesNs, NO_PROBE);
        answeredProbeTimesNs = new long[layout.engineCount()];
        pollTimesNs = new long[layout.engineCount() * layout.engineCount()];
    }

    public void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
        omittedNs = MAX_AGE_NS;
    }

    public void limitOmittedTime(long maxOmittedNs) {
        omittedNs = Math.min(MAX_AGE_NS, maxOmittedNs);
    }

    /** Log time stops while the group has no leader, and prices do not. So probes and polls age by the omitted time. */
    public void onLeaderChange() {
        if (hasHadLeader) {
            nextProbeNs = nowNs;
            Arrays.setAll(pollTimesNs, index -> pollTimesNs[index] - omittedNs);
            Arrays.setAll(
                    feedTimesNs,
                    product -> feedTimesNs[product] == NO_FEED ? NO_FEED : feedTimesNs[product] - omittedNs);
            Arrays.setAll(answeredProbeTimesNs, engine -> answeredProbeTimesNs[engine] - omittedNs);
            Arrays.setAll(probeTimesNs, engine -> isProbing(engine) ? probeTimesNs[engine] - omittedNs : NO_PROBE);
        }
        hasHadLeader = true;
    }

    /** Applies a {@code PollAges}. A late response is followed by a new probe at once. */
    public void onResponse(int engineGroup, DirectBuffer buffer, int offset) {
        int owner = layout.getIndexInRole(engineGroup);
        long probeNs = probeTimesNs[owner];
        probeTimesNs[owner] = NO_PROBE;
        answeredProbeTimesNs[owner] = probeNs;
        long previousPollNs = pollTimesNs[owner * layout.engineCount() + owner];
        PollAgesDecoder.EnginesDecoder row =
                Messages.wrapDecoder(decoder, buffer, offset).engines();
        while (row.hasNext()) {
            int index = owner * layout.engineCount() + row.next().engine();
            previousPollNs = Math.max(previousPollNs, pollTimesNs[index]);
            pollTimesNs[index] = Math.max(pollTimesNs[index], probeNs - row.ageNs());
        }
        updateFeedTimes(owner, probeNs, previousPollNs);
        if (nowNs - probeNs >= PROBE_INTERVAL_NS) {
            sendProbe(owner);
        }
    }

    /** A product that has just got a feed starts at {@code previousPollNs} at least, so that no response lowers a poll time. */
    private void updateFeedTimes(int owner, long probeNs, long previousPollNs) {
        PollAgesDecoder.FeedsDecoder row = decoder.feeds();
        int endProduct = 0;
        while (row.hasNext()) {
            int product = row.next().product();
            addProducts(product + 1);
            clearFeeds(owner, endProduct, product);
            endProduct = product + 1;
            feedOwners[product] = owner;
            feedTimesNs[product] = Math.max(
                    feedTimesNs[product] == NO_FEED ? previousPollNs : feedTimesNs[product], probeNs - row.ageNs());
        }
        clearFeeds(owner, endProduct, feedTimesNs.length);
    }

    private void clearFeeds(int owner, int startProduct, int endProduct) {
        for (int product = startProduct; product < endProduct; product++) {
            feedTimesNs[product] = feedOwners[product] == owner ? NO_FEED : feedTimesNs[product];
        }
    }

    private void addProducts(int productCount) {
        int knownCount = feedTimesNs.length;
        if (knownCount < productCount) {
            feedTimesNs = Arrays.copyOf(feedTimesNs, productCount);
            feedOwners = Arrays.copyOf(feedOwners, productCount);
            Arrays.fill(feedTimesNs, knownCount, productCount, NO_FEED);
        }
    }

    /** Returns whether the product's owner responds, but has no current prices of its outside feed. */
    public boolean isFeedStale(int product) {
        return getFeedTimeNs(product) <= nowNs - MAX_AGE_NS
                && nowNs - answeredProbeTimesNs[(int) feedOwners[product]] < MAX_AGE_NS;
    }

    private long getFeedTimeNs(int product) {
        return product < feedTimesNs.length ? feedTimesNs[product] : NO_FEED;
    }

    /** Returns the oldest of the poll times of the contract's engine and of its lead's engine, and the time of its feed. Takes constant time. */
    public long getPollTimeNs(int contract) {
        return Math.min(
                getEnginePollTimeNs(contract),
                getFeedTimeNs(priceSets.getReferenceData().getContract(contract).product()));
    }

    private long getEnginePollTimeNs(int contract) {
        ReferenceData data = priceSets.getReferenceData();
        Contract terms = data.getContract(contract);
        int lead = priceSets.findLead(terms.product());
        int rowStart = data.getOwnerEngine(terms.product()) * layout.engineCount();
        long pollNs = pollTimesNs[rowStart + terms.engine()];
        return lead == ReferenceData.NOT_FOUND
                ? pollNs
                : Math.min(pollNs, pollTimesNs[rowStart + data.getContract(lead).engine()]);
    }

    public boolean isStale(int contract) {
        return nowNs - getPollTimeNs(contract) >= MAX_AGE_NS;
    }

    /**
     * Returns whether the contract's prices reflect all that was committed at {@code timeNs}, and its feed is not stale. It probes the owner if
     * polls are missing. No probe hastens a feed.
     */
    public boolean requirePolls(int contract, long timeNs) {
        ReferenceData data = priceSets.getReferenceData();
        if (getEnginePollTimeNs(contract) >= timeNs) {
            return getFeedTimeNs(data.getContract(contract).product()) > nowNs - MAX_AGE_NS;
        }
        sendProbe(data.getOwnerEngine(data.getContract(contract).product()), /* requiresPolls= */ true);
        return false;
    }

    /** Returns a log time before which this group has received all that {@code engine} had sent. */
    public long getAnsweredProbeTimeNs(int engine) {
        return answeredProbeTimesNs[engine];
    }

    private boolean isProbing(int engine) {
        return probeTimesNs[engine] != NO_PROBE;
    }

    /** Has no effect while a probe is unanswered, which bounds the backlog of the channel. */
    public void sendProbe(int engine) {
        sendProbe(engine, /* requiresPolls= */ false);
    }

    private void sendProbe(int engine, boolean requiresPolls) {
        if (!isProbing(engine)) {
            probeTimesNs[engine] = nowNs;
            writer.send(
                    layout.getEngineGroup(engine), writer.begin(encoder).requiresPolls(Messages.toFlag(requiresPolls)));
        }
    }

    /** Sends the periodic probes. */
    public void endEntry() {
        if (nowNs >= nextProbeNs) {
            nextProbeNs = nowNs + PROBE_INTERVAL_NS;
            for (int engine = 0; engine < probeTimesNs.length; engine++) {
                sendProbe(engine);
            }
        }
    }

    public long getNextDeadlineNs() {
        return nextProbeNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(nextProbeNs);
        output.writeBoolean(hasHadLeader);
        Snapshots.writeLongs(output, probeTimesNs);
        Snapshots.writeLongs(output, answeredProbeTimesNs);
        Snapshots.writeLongs(output, pollTimesNs);
        output.writeInt(feedTimesNs.length);
        Snapshots.writeLongs(output, feedTimesNs);
        Snapshots.writeLongs(output, feedOwners);
    }

    public void readSnapshot(DataInput input) throws IOException {
        nextProbeNs = input.readLong();
        hasHadLeader = input.readBoolean();
        Snapshots.readLongs(input, probeTimesNs);
        Snapshots.readLongs(input, answeredProbeTimesNs);
        Snapshots.readLongs(input, pollTimesNs);
        addProducts(input.readInt());
        Snapshots.readLongs(input, feedTimesNs);
        Snapshots.readLongs(input, feedOwners);
    }
}
