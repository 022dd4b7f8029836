package io.tidemark.engine.correction;

import io.tidemark.engine.book.BookOrder;
import io.tidemark.engine.book.BookOrderTable;
import io.tidemark.engine.book.DeskOrders;
import io.tidemark.engine.feed.Reporter;
import io.tidemark.engine.matching.LimitCheck;
import io.tidemark.engine.matching.Matcher;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CorrectionEndEncoder;
import io.tidemark.protocol.wire.CorrectionResultEncoder;
import io.tidemark.protocol.wire.DeskOrderEncoder;
import io.tidemark.protocol.wire.DeskOrderRefusalDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.PositionCorrectionDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/**
 * Carries out the desk's changes of positions. It asks each account's gateway for an order, which takes its funds, lots and close reserve
 * like any other. Once all are accepted, it fills them in one entry. If one fails, it cancels the others.
 */
public final class Corrections {
    /** An accepted order holds credit while it waits, and its member cannot cancel it. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final GroupLayout layout;
    private final ExchangeSettings settings;
    private final DeskOrders deskOrders;
    private final Matcher matcher;
    private final LimitCheck limitCheck;
    private final Reporter reporter;
    private final BitSet suspendedContracts;
    private final Outbox outbox;
    private final MessageWriter writer;
    private final NavigableMap<Long, Correction> correctionsByNumber = new TreeMap<>();
    private long nowNs;

    public Corrections(
            GroupLayout layout,
            ExchangeSettings settings,
            DeskOrders deskOrders,
            Matcher matcher,
            LimitCheck limitCheck,
            Reporter reporter,
            BitSet suspendedContracts,
            Outbox outbox) {
        this.layout = layout;
        this.settings = settings;
        this.deskOrders = deskOrders;
        this.matcher = matcher;
        this.limitCheck = limitCheck;
        this.reporter = reporter;
        this.suspendedContracts = suspendedContracts;
        this.outbox = outbox;
        writer = new MessageWriter(outbox);
    }

    public void beginEntry(long logTimeNs) {
        nowNs = logTimeNs;
    }

    public void onCorrection(DirectBuffer buffer, int offset) {
        PositionCorrectionDecoder decoder = Messages.wrapDecoder(new PositionCorrectionDecoder(), buffer, offset);
        byte[] message = new byte[Messages.HEADER_LENGTH + decoder.sbeDecodedLength()];
        buffer.getBytes(offset, message);
        var correction = new Correction(message, nowNs + TIMEOUT_NS);
        correctionsByNumber.put(correction.terms.changeNumber(), correction);
        if (correction.terms.bustedTradeId() > matcher.getTradeCount() * layout.engineCount()) {
            failCorrection(correction, /* account= */ -1, Reason.UNKNOWN_ORDER);
            return;
        }
        for (int account : new int[] {correction.terms.buyer(), correction.terms.seller()}) {
            Reason refusal = account < 0 ? Reason.NONE : checkAccount(account, correction.terms.contract());
            if (refusal != Reason.NONE) {
                failCorrection(correction, account, refusal);
                return;
            }
        }
        requestNextOrder(correction, List.of());
    }

    public void onRefusal(DeskOrderRefusalDecoder refusal) {
        Correction correction = correctionsByNumber.get(DeskOrderIds.getChangeNumber(refusal.orderId()));
        if (correction != null) {
            failCorrection(correction, correction.account, refusal.reason());
        }
    }

    /** Takes an order that has arrived. {@code endReason} is {@code NONE} unless its epoch or its day has ended. */
    public void onOrder(long orderId, BookOrder order, Reason endReason, Reason refusal) {
        if (!correctionsByNumber.containsKey(DeskOrderIds.getChangeNumber(orderId))) {
            matcher.endOrder(order, endReason == Reason.NONE ? DeskOrderIds.getKind(orderId) : endReason);
            return;
        }
        deskOrders.addOrder(orderId, order);
        if (endReason != Reason.NONE) {
            matcher.endOrder(order, endReason);
        } else if (DeskOrderIds.getKind(orderId) == Reason.TRADE_BUSTED && order.isUndecided()) {
            // The shard adds the lots to the positions without a loan.
            order.setGatewayQuantity(order.getQuantity());
            order.setUndecided(false);
            reporter.reportAdmission(order);
            matcher.placeOrder(order);
        } else {
            limitCheck.placeOrder(order, refusal);
        }
    }

    /** Precedes the close of the day, so that no correction spans two. */
    public void expireCorrections() {
        List.copyOf(correctionsByNumber.values())
                .forEach(correction -> failCorrection(correction, correction.account, Reason.EXPIRED));
    }

    /** Returns whether a correction has ended, which can release credit and other orders. */
    public boolean advanceCorrections() {
        int count = correctionsByNumber.size();
        if (count > 0) {
            List.copyOf(correctionsByNumber.values()).forEach(this::advanceCorrection);
        }
        return correctionsByNumber.size() < count;
    }

    public long getNextDeadlineNs() {
        return correctionsByNumber.isEmpty()
                ? StateMachine.NO_DEADLINE
                : correctionsByNumber.firstEntry().getValue().deadlineNs;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, correctionsByNumber.values(), correction -> correction.writeSnapshot(output));
        deskOrders.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input, BookOrderTable orders) throws IOException {
        Snapshots.readEach(input, () -> {
            Correction correction = Correction.readSnapshot(input);
            correctionsByNumber.put(correction.terms.changeNumber(), correction);
        });
        deskOrders.readSnapshot(input, orders);
    }

    /** The addition of the account or the contract may still wait for a stopped shard. */
    private Reason checkAccount(int account, int contract) {
        ReferenceData data = settings.getReferenceData();
        if (account >= data.getAccountCount()) {
            return Reason.UNKNOWN_ACCOUNT;
        } else if (contract >= data.getContractCount()) {
            return Reason.UNKNOWN_CONTRACT;
        }
        return outbox.isResponsive(data.getAccountGateway(account)) ? Reason.NONE : Reason.CREDIT_UNAVAILABLE;
    }

    private void advanceCorrection(Correction correction) {
        List<DeskOrders.Entry> entries = listEntries(correction);
        for (DeskOrders.Entry entry : entries) {
            Reason endReason = entry.getEndReason();
            if (endReason != null) {
                failCorrection(correction, entry.getAccount(), endReason);
                return;
            }
        }
        if (entries.size() == correction.orderCount && entries.stream().allMatch(DeskOrders.Entry::isWaiting)) {
            requestNextOrder(
                    correction, entries.stream().map(DeskOrders.Entry::getOrder).toList());
        } else if (nowNs >= correction.deadlineNs) {
            failCorrection(correction, correction.account, Reason.CREDIT_UNAVAILABLE);
        }
    }

    /** Fills {@code orders} instead if they cover both sides. */
    private void requestNextOrder(Correction correction, List<BookOrder> orders) {
        for (boolean isBuy : new boolean[] {correction.isBuyerFirst(), !correction.isBuyerFirst()}) {
            int orderedLots = orders.stream()
                    .filter(order -> order.isBuy() == isBuy)
                    .mapToInt(BookOrder::getQuantity)
                    .sum();
            if (orderedLots < correction.terms.quantity()) {
                correction.account = correction.getAccount(isBuy);
                writer.send(
                        settings.getReferenceData().getAccountGateway(correction.account),
                        writer.begin(new DeskOrderEncoder())
                                .orderId(correction.getOrderId(correction.orderCount++))
                                .price(correction.terms.price())
                                .account(correction.account)
                                .contract(correction.terms.contract())
                                .quantity(correction.terms.quantity() - orderedLots)
                                .side(isBuy ? Side.BUY : Side.SELL)
                                .effect(orderedLots == 0 ? correction.getEffect(isBuy) : Effect.OPEN));
                return;
            }
        }
        fillOrders(correction, orders);
    }

    private void fillOrders(Correction correction, List<BookOrder> orders) {
        PositionCorrectionDecoder terms = correction.terms;
        boolean isBust = terms.kind() == Reason.TRADE_BUSTED;
        long lotMargin = isBust ? 0 : settings.getReferenceData().computeLotMargin(terms.contract(), terms.price());
        for (BookOrder order : orders) {
            Reason refusal = checkFill(order, terms.price(), lotMargin);
            if (refusal != Reason.NONE) {
                failCorrection(correction, order.getAccount(), refusal);
                return;
            }
        }
        long tradeId = isBust ? terms.bustedTradeId() : matcher.takeTradeId();
        orders.forEach(order -> matcher.fillOffBook(order, tradeId, lotMargin));
        endCorrection(correction, tradeId, terms.quantity(), /* account= */ -1, Reason.NONE);
    }

    private Reason checkFill(BookOrder order, long price, long lotMargin) {
        Reason endReason = matcher.findEndReason(order);
        if (endReason != Reason.NONE) {
            return endReason;
        } else if (suspendedContracts.get(order.getContract())) {
            return Reason.HALTED;
        } else if (order.getPrice() != price) {
            // The gateway has protected the price of a close, because it could not freeze the loss.
            return Reason.INSUFFICIENT_FUNDS;
        } else if (order.isOpening() && order.getLotMargin() < lotMargin) {
            // The gateway has not had a higher margin rate yet.
            return Reason.CREDIT_UNAVAILABLE;
        }
        return reporter.canReportFill(settings.getReferenceData(), order) ? Reason.NONE : Reason.OVERLOADED;
    }

    /** Cancels the live orders. A liquidation ends this way too, with the lots that it has filled. */
    private void failCorrection(Correction correction, int account, Reason reason) {
        int filledQuantity = 0;
        for (DeskOrders.Entry entry : listEntries(correction)) {
            if (entry.getEndReason() == null) {
                matcher.cancelOrder(entry.getOrder(), reason == Reason.EXPIRED ? reason : correction.terms.kind());
            }
            filledQuantity += entry.getFilledQuantity();
        }
        endCorrection(correction, /* tradeId= */ 0, filledQuantity, account, reason);
    }

    private void endCorrection(Correction correction, long tradeId, int filledQuantity, int account, Reason reason) {
        PositionCorrectionDecoder terms = correction.terms;
        correctionsByNumber.remove(terms.changeNumber());
        IntStream.range(0, correction.orderCount)
                .forEach(index -> deskOrders.removeEntry(correction.getOrderId(index)));
        writer.send(
                layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD),
                writer.begin(new CorrectionResultEncoder())
                        .changeNumber(terms.changeNumber())
                        .tradeId(tradeId)
                        .filledQuantity(filledQuantity)
                        .account(account)
                        .reason(reason));
        if (filledQuantity > 0) {
            boolean isBust = terms.kind() == Reason.TRADE_BUSTED;
            CorrectionEndEncoder end = writer.begin(new CorrectionEndEncoder())
                    .changeNumber(terms.changeNumber())
                    .contract(terms.contract())
                    .longAccount(isBust ? terms.buyer() : -1)
                    .shortAccount(isBust ? terms.seller() : -1);
            correction.listReceivers().stream().forEach(group -> writer.send(group, end));
        }
    }

    private List<DeskOrders.Entry> listEntries(Correction correction) {
        return IntStream.range(0, correction.orderCount)
                .mapToObj(index -> deskOrders.findEntry(correction.getOrderId(index)))
                .filter(Objects::nonNull)
                .toList();
    }
}
