package io.tidemark.engine.feed;

import io.tidemark.engine.book.BookDepths;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.marks.MarkTable;
import io.tidemark.marks.PriceProbes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.RetiredMessages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.ConfirmMarksDecoder;
import io.tidemark.protocol.wire.ContractReportDecoder;
import io.tidemark.protocol.wire.DiscardEvidenceDecoder;
import io.tidemark.protocol.wire.DiscardEvidenceEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.OperatorMarkDecoder;
import io.tidemark.protocol.wire.OperatorMarkEncoder;
import io.tidemark.protocol.wire.PollDecoder;
import io.tidemark.protocol.wire.PollResponseDecoder;
import io.tidemark.protocol.wire.PositionTotalDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.PriceProbeDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.settings.EarlyMessages;
import io.tidemark.replication.channel.Outbox;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** The engine's part in marks. It dispatches their messages, and applies operators' marks and settlements to the products that it owns. */
public final class EngineMarks {
    /** The {@code closedDay} of a mark from shard 0, whose channel orders it among the settlements. */
    static final int CURRENT_DAY = -1;

    private static final long NO_MARK_NUMBER = 0;
    private static final int NO_UPGRADE = -1;
    private static final int FIRST_VERSION_WITH_OPEN_INTERESTS = 4;

    public final MarkReporter reporter;
    public final OutsideFeeds feeds;
    public final MarkTable table;

    private final int engine;
    private final GroupLayout layout;
    private final MessageWriter writer;

    private final MarkPoller poller;
    private final PricePublisher publisher;
    private final PendingProbes probes;
    private final DeferredMarks deferredMarks;
    private final PreviousMarks previousMarks = new PreviousMarks();
    private final EarlyMessages earlyMessages = new EarlyMessages();
    private final PriceProbeDecoder probeDecoder = new PriceProbeDecoder();
    private ReferenceData referenceData;
    private int closedDay;

    /** Set only between the restore of an upgrade and the entry that follows it at once, so it is not in snapshots. */
    private int upgradedVersion = NO_UPGRADE;

    // Of the current entry.
    private long nowNs;
    private long omittedNs;
    private boolean hasChanges;
    private boolean hasOperatorMark;

    public EngineMarks(
            int engine,
            GroupLayout layout,
            Exchange exchange,
            BookOrderTable orders,
            BookDepths depths,
            BitSet suspendedContracts,
            Outbox outbox,
            MessageWriter writer) {
        this.engine = engine;
        this.layout = layout;
        this.writer = writer;
        referenceData = exchange.referenceData();
        long[] openInterests = exchange.computeOpenInterests();
        table = new MarkTable(referenceData, openInterests, owner -> owner == engine);
        reporter = new MarkReporter(
                engine, layout, referenceData, openInterests, table, orders, depths, suspendedContracts, writer);
        poller = new MarkPoller(engine, layout, table, reporter, writer);
        publisher = new PricePublisher(layout, table, poller, outbox, writer);
        deferredMarks = new DeferredMarks(layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD), writer);
        feeds = new OutsideFeeds(referenceData, table, this::onFeedMarks);
        probes = new PendingProbes(layout, poller, publisher, feeds, outbox, writer);
        setReferenceData(referenceData);
        feeds.setReferenceData(referenceData);
    }

    public void onUpgrade(int sourceVersion) {
        upgradedVersion = sourceVersion;
    }

    public void beginEntry(long logTimeNs, long wallTimeUs) {
        nowNs = logTimeNs;
        omittedNs = PriceProbes.MAX_AGE_NS;
        publisher.beginEntry(wallTimeUs);
        feeds.beginEntry(logTimeNs, wallTimeUs);
        if (upgradedVersion != NO_UPGRADE) {
            completeUpgrade();
        }
    }

    public void limitOmittedTime(long maxOmittedNs) {
        omittedNs = Math.min(PriceProbes.MAX_AGE_NS, maxOmittedNs);
    }

    public void onLeaderChange() {
        poller.onLeaderChange(omittedNs);
        feeds.onLeaderChange(omittedNs);
    }

    /** Applies the message and returns true if it concerns marks. */
    public boolean tryApplyMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case PriceProbeDecoder.TEMPLATE_ID ->
                probes.addProbe(
                        sourceGroup,
                        Messages.wrapDecoder(probeDecoder, buffer, offset).requiresPolls() == Flag.TRUE,
                        nowNs);
            case PollDecoder.TEMPLATE_ID -> reporter.respondToPoll(sourceGroup, closedDay);
            case ContractReportDecoder.TEMPLATE_ID -> poller.onReport(buffer, offset, referenceData.getContractCount());
            case PollResponseDecoder.TEMPLATE_ID -> {
                poller.onResponse(sourceGroup, buffer, offset, closedDay);
                hasChanges = true;
            }
            case OperatorMarkDecoder.TEMPLATE_ID -> {
                OperatorMarkDecoder mark = Messages.wrapDecoder(new OperatorMarkDecoder(), buffer, offset);
                if (isApplicable(mark.contract(), mark.closedDay(), sourceGroup, buffer, offset)) {
                    onOperatorMark(mark, sourceGroup);
                }
            }
            case PriceBoundDecoder.TEMPLATE_ID -> {
                PriceBoundDecoder bound = Messages.wrapDecoder(new PriceBoundDecoder(), buffer, offset);
                if (deferredMarks.tryReleaseMark(bound.contract(), bound.price())) {
                    deliverMark(bound.contract(), bound.price());
                }
            }
            case ConfirmMarksDecoder.TEMPLATE_ID -> {
                int product = Messages.wrapDecoder(new ConfirmMarksDecoder(), buffer, offset)
                        .product();
                reporter.listOwnContracts(product).forEach(reporter::confirmContract);
                table.listActiveContracts(product).forEach(this::resetRange);
            }
            case DiscardEvidenceDecoder.TEMPLATE_ID -> {
                DiscardEvidenceDecoder discard = Messages.wrapDecoder(new DiscardEvidenceDecoder(), buffer, offset);
                if (isApplicable(discard.contract(), CURRENT_DAY, sourceGroup, buffer, offset)) {
                    reporter.discardEvidenceOnce(discard.contract(), discard.markNumber());
                }
            }
            case PositionTotalDecoder.TEMPLATE_ID ->
                reporter.onPositionTotal(Messages.wrapDecoder(new PositionTotalDecoder(), buffer, offset));
            default -> {
                return tryApplyRetiredMessage(sourceGroup, buffer, offset);
            }
        }
        return true;
    }

    /** Applies a mark that an operator has sent to this engine. Its confirmation precedes every later fill. */
    void submitMark(int contract, long price) {
        reporter.confirmContract(contract);
        if (referenceData.getContract(contract).isWithinDailyLimits(price)) {
            deferredMarks.supersedeMark(contract);
            deliverMark(contract, price);
        } else {
            deferredMarks.deferMark(contract, price);
        }
    }

    private void deliverMark(int contract, long price) {
        if (table.isOwned(contract)) {
            applyMark(contract, price, /* isWholeProduct= */ false, NO_MARK_NUMBER);
            return;
        }
        reporter.discardEvidence(contract);
        writer.send(
                getOwnerGroup(contract),
                writer.begin(new OperatorMarkEncoder())
                        .price(price)
                        .contract(contract)
                        .closedDay(closedDay)
                        .wholeProduct(Flag.FALSE)
                        .markNumber(reporter.getMarkNumber(contract)));
    }

    public void onReferenceChange(ReferenceData data, List<ReferenceUpdate> updates) {
        setReferenceData(data);
        feeds.setReferenceData(data);
        for (ReferenceUpdate update : updates) {
            if (update instanceof ReferenceUpdate.SetPriceLimits limits) {
                table.setLimits(data.requireContract(limits.contract()), limits.lowerLimit(), limits.upperLimit());
            }
        }
        hasChanges = true;
        releaseEarlyMessages();
    }

    /** Sets the marks to the settlement prices in the reference data. Every shard gets them before the engine's {@code DayClosed}. */
    public void beginDay(int lastClosedDay) {
        closedDay = lastClosedDay;
        deferredMarks.supersedeAllMarks();
        reporter.beginDay();
        table.beginDay();
        feeds.setReferenceData(referenceData);
        publisher.publishChanges(closedDay, /* isFromOperator= */ true);
        layout.listGroups(Role.LEDGER).forEach(group -> publisher.resumeGroup(group, closedDay));
        releaseEarlyMessages();
    }

    /** Publishes an operator's mark of this entry at once, so that it precedes the acknowledgement of its command. */
    public void publishChanges() {
        if (hasChanges || hasOperatorMark) {
            publisher.publishChanges(closedDay, hasOperatorMark);
            hasChanges = false;
            hasOperatorMark = false;
        }
    }

    public void endEntry() {
        hasChanges |= poller.pollIfDue(nowNs, probes.isPollRequested());
        publishChanges();
        publisher.resumeResponsiveGroups(closedDay);
        probes.sendResponses(nowNs, closedDay);
    }

    public long getNextDeadlineNs() {
        return Math.min(poller.getNextDeadlineNs(probes.isPollRequested()), probes.getNextDeadlineNs());
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(closedDay);
        table.writeSnapshot(output);
        reporter.writeSnapshot(output);
        poller.writeSnapshot(output);
        publisher.writeSnapshot(output);
        probes.writeSnapshot(output);
        previousMarks.writeSnapshot(output);
        earlyMessages.writeSnapshot(output);
        deferredMarks.writeSnapshot(output);
        feeds.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input, ReferenceData data) throws IOException {
        setReferenceData(data);
        closedDay = input.readInt();
        table.readSnapshot(input);
        reporter.readSnapshot(input);
        poller.readSnapshot(input);
        publisher.readSnapshot(input);
        probes.readSnapshot(input);
        previousMarks.readSnapshot(input);
        earlyMessages.readSnapshot(input);
        deferredMarks.readSnapshot(input);
        feeds.readSnapshot(input, data);
    }

    /** Resting orders are no evidence, because they may precede an operator's mark. */
    private void completeUpgrade() {
        if (upgradedVersion < FIRST_VERSION_WITH_OPEN_INTERESTS) {
            reporter.recountOpenInterests();
        }
        upgradedVersion = NO_UPGRADE;
        reporter.discardOrders();
        previousMarks.sendUnsentMarks(closedDay, this::getOwnerGroup, writer);
        table.measureSpreads();
        publisher.publishChanges(closedDay, /* isFromOperator= */ false);
    }

    private void setReferenceData(ReferenceData data) {
        referenceData = data;
        table.setReferenceData(data);
        reporter.setReferenceData(data);
        poller.selectEngines(data);
        publisher.addContracts();
    }

    /** Of the messages of earlier releases, only operators' marks still have an effect. */
    private boolean tryApplyRetiredMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        PreviousMarks.Mark mark = PreviousMarks.decodeMark(buffer, offset);
        if (mark != null
                && isApplicable(mark.contract(), mark.closedDay(), sourceGroup, buffer, offset)
                && previousMarks.tryAdopt(mark)) {
            if (mark.closedDay() == CURRENT_DAY) {
                submitMark(mark.contract(), mark.price());
            } else if (table.isOwned(mark.contract())) {
                applyMark(mark.contract(), mark.price(), /* isWholeProduct= */ false, NO_MARK_NUMBER);
            }
        }
        return mark != null || RetiredMessages.isRetired(Messages.getTemplateId(buffer, offset));
    }

    /** Defers a mark that has overtaken the contract's listing or the settlement, and drops one that a settlement has replaced. */
    private boolean isApplicable(int contract, int markDay, int sourceGroup, DirectBuffer buffer, int offset) {
        if (contract >= referenceData.getContractCount() || markDay > closedDay) {
            earlyMessages.addMessage(contract, sourceGroup, buffer, offset);
            return false;
        }
        return (markDay == CURRENT_DAY || markDay == closedDay) && !referenceData.isExpired(contract);
    }

    private void releaseEarlyMessages() {
        earlyMessages.releaseMessages(referenceData.getContractCount(), this::tryApplyMessage);
    }

    /** A confirmation never travels through the owner, because a delay there would confirm fills that follow the command. */
    private void onOperatorMark(OperatorMarkDecoder mark, int sourceGroup) {
        int contract = mark.contract();
        if (sourceGroup == getEngineGroup(contract)) {
            // That engine has discarded its evidence, and its later reports follow this mark.
            table.setForwardedMark(contract, mark.price(), mark.markNumber());
            countOperatorMark();
            return;
        }
        boolean isWholeProduct = mark.wholeProduct() == Flag.TRUE;
        if (layout.getRole(sourceGroup) == Role.LEDGER) {
            reporter.listOwnContracts(referenceData.getContract(contract).product())
                    .filter(marked -> isWholeProduct || marked == contract)
                    .forEach(marked -> {
                        deferredMarks.supersedeMark(marked);
                        reporter.confirmContract(marked);
                        reporter.discardEvidenceOnce(marked, mark.markNumber());
                    });
        }
        if (table.isOwned(contract)) {
            applyMark(contract, mark.price(), isWholeProduct, mark.markNumber());
        }
    }

    private void applyMark(int contract, long price, boolean isWholeProduct, long markNumber) {
        table.setOperatorMark(contract, price, isWholeProduct);
        IntStream markedContracts = isWholeProduct
                ? table.listActiveContracts(referenceData.getContract(contract).product())
                : IntStream.of(contract);
        markedContracts.forEach(marked -> {
            resetRange(marked);
            discardEvidence(marked, markNumber);
        });
    }

    private void resetRange(int contract) {
        table.confirmMark(contract);
        countOperatorMark();
    }

    private void onFeedMarks() {
        reporter.countEvent();
        hasChanges = true;
    }

    private void countOperatorMark() {
        reporter.countEvent();
        hasOperatorMark = true;
    }

    private void discardEvidence(int contract, long markNumber) {
        if (referenceData.getContract(contract).engine() == engine) {
            reporter.discardEvidence(contract);
        } else {
            table.requireMarkNumber(contract, markNumber);
            writer.send(
                    getEngineGroup(contract),
                    writer.begin(new DiscardEvidenceEncoder())
                            .markNumber(markNumber)
                            .contract(contract));
        }
    }

    private int getOwnerGroup(int contract) {
        return layout.getEngineGroup(
                referenceData.getOwnerEngine(referenceData.getContract(contract).product()));
    }

    private int getEngineGroup(int contract) {
        return layout.getEngineGroup(referenceData.getContract(contract).engine());
    }
}
