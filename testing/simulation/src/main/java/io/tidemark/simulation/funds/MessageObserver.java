package io.tidemark.simulation.funds;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AmendOrderDecoder;
import io.tidemark.protocol.wire.BarrierDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.PlaceOrderDecoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.StepPermitResponseDecoder;
import io.tidemark.simulation.MessageListener;
import io.tidemark.simulation.funds.ModelAccount.ModelOrder;
import io.tidemark.simulation.funds.ModelAccount.OrderVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.agrona.DirectBuffer;

/**
 * Tells the {@link FundsModel} what gateways and engines have committed. A client's events would not do: the shard can free margin
 * before the gateway knows of the fill.
 */
final class MessageObserver implements MessageListener {
    private record OrderKey(int gateway, long key) {}

    private record Entry(ModelAccount account, ModelOrder order) {}

    private final FundsModel model;
    private final GroupLayout layout;
    private final IntToLongFunction sendTimeFinder;
    private final Map<OrderKey, Entry> entries = new HashMap<>();
    private final Map<List<Integer>, Integer> fencedEpochsByEngineAndGateway = new HashMap<>();
    private boolean hasStepPermitResponse;

    /** {@code sendTimeFinder} returns the send time of an account's oldest request without a response. */
    MessageObserver(FundsModel model, GroupLayout layout, IntToLongFunction sendTimeFinder) {
        this.model = model;
        this.layout = layout;
        this.sendTimeFinder = sendTimeFinder;
    }

    /** Every unfunded step needs a permit, whatever its quantity. */
    boolean mayHaveTakenStep() {
        return hasStepPermitResponse;
    }

    @Override
    public void onMessage(int sourceGroup, int group, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case StepPermitResponseDecoder.TEMPLATE_ID -> hasStepPermitResponse = true;
            case PlaceOrderDecoder.TEMPLATE_ID ->
                onPlace(sourceGroup, group, Messages.wrapDecoder(new PlaceOrderDecoder(), buffer, offset));
            case AmendOrderDecoder.TEMPLATE_ID -> {
                AmendOrderDecoder amend = Messages.wrapDecoder(new AmendOrderDecoder(), buffer, offset);
                Entry entry = entries.get(new OrderKey(sourceGroup, amend.orderKey()));
                if (entry != null) {
                    entry.order().unconfirmedVersions.add(toVersion(amend.quantity(), amend.price(), amend.effect()));
                }
            }
            case OrderAmendedDecoder.TEMPLATE_ID -> {
                OrderAmendedDecoder amended = Messages.wrapDecoder(new OrderAmendedDecoder(), buffer, offset);
                Entry entry = entries.get(new OrderKey(group, amended.orderKey()));
                if (entry != null) {
                    OrderVersion version = entry.order().unconfirmedVersions.remove();
                    if (amended.reason() == Reason.NONE) {
                        model.replaceOrder(entry.order(), version);
                    }
                }
            }
            case OrderFilledDecoder.TEMPLATE_ID -> {
                OrderFilledDecoder fill = Messages.wrapDecoder(new OrderFilledDecoder(), buffer, offset);
                Entry entry = entries.get(new OrderKey(group, fill.orderKey()));
                if (entry != null) {
                    model.fillOrder(
                            entry.account(), entry.order(), fill.quantity(), fill.price() / HedgeExchange.PRICE_UNIT);
                }
            }
            case OrderRemovedDecoder.TEMPLATE_ID -> {
                long key = Messages.wrapDecoder(new OrderRemovedDecoder(), buffer, offset)
                        .orderKey();
                Entry entry = entries.remove(new OrderKey(group, key));
                if (entry != null) {
                    entry.account().orders.remove(entry.order());
                }
            }
            case BarrierDecoder.TEMPLATE_ID ->
                onBarrier(sourceGroup, Messages.wrapDecoder(new BarrierDecoder(), buffer, offset));
            case PriceSetDecoder.TEMPLATE_ID ->
                Messages.wrapDecoder(new PriceSetDecoder(), buffer, offset)
                        .contracts()
                        .forEach(row -> {
                            if (row.contract() < model.margin.marks.length) {
                                model.setMark(row.contract(), row.mark() / HedgeExchange.PRICE_UNIT);
                            }
                        });
            default -> {}
        }
    }

    private void onPlace(int gateway, int engineGroup, PlaceOrderDecoder place) {
        boolean isFenced =
                place.epoch() <= fencedEpochsByEngineAndGateway.getOrDefault(List.of(engineGroup, gateway), -1);
        if (place.account() >= model.accounts.size() || place.refusal() != Reason.NONE || isFenced) {
            return;
        }
        var order = new ModelOrder(
                place.contract(),
                gateway,
                place.epoch(),
                place.side() == Side.BUY,
                toVersion(place.quantity(), place.price(), place.effect()));
        ModelAccount account = model.accounts.get(place.account());
        entries.put(new OrderKey(gateway, place.orderKey()), new Entry(account, order));
        model.addOrder(account, order, sendTimeFinder.applyAsLong(place.account()));
    }

    private static OrderVersion toVersion(int quantity, long price, Effect effect) {
        return new OrderVersion(quantity, price / HedgeExchange.PRICE_UNIT, effect == Effect.OPEN);
    }

    /** No order of the epoch can trade on that engine any more, not even one that is still in transit. */
    private void onBarrier(int engineGroup, BarrierDecoder barrier) {
        fencedEpochsByEngineAndGateway.merge(List.of(engineGroup, barrier.gateway()), barrier.epoch(), Math::max);
        int engine = layout.getIndexInRole(engineGroup);
        for (ModelAccount account : model.accounts) {
            account.orders.removeIf(order -> order.gateway == barrier.gateway()
                    && order.epoch <= barrier.epoch()
                    && model.margin.contracts.get(order.contract).engine() == engine);
        }
    }
}
