package io.tidemark.gateway;

import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.wire.AmendOrderEncoder;
import io.tidemark.protocol.wire.PlaceOrderEncoder;
import io.tidemark.protocol.wire.RemoveOrderEncoder;
import io.tidemark.replication.Outbox;

/** Sends orders to the engines that own their contracts. */
final class EngineChannels {
    private final Outbox outbox;
    private final MessageWriter writer;
    private final int[] groupsByContract;
    private final PlaceOrderEncoder place = new PlaceOrderEncoder();
    private final AmendOrderEncoder amend = new AmendOrderEncoder();
    private final RemoveOrderEncoder remove = new RemoveOrderEncoder();

    EngineChannels(GroupLayout layout, ReferenceData referenceData, Outbox outbox, MessageWriter writer) {
        this.outbox = outbox;
        this.writer = writer;
        groupsByContract = referenceData.getContracts().stream()
                .mapToInt(contract -> layout.getEngineGroup(contract.engine()))
                .toArray();
    }

    boolean isResponsive(int contract) {
        return outbox.isResponsive(groupsByContract[contract]);
    }

    void sendPlace(Order order) {
        writer.begin(place)
                .orderKey(order.key)
                .price(order.price)
                .lotMargin(order.lotMargin)
                .account(order.account)
                .contract(order.contract)
                .quantity(order.quantity)
                .epoch(order.epoch)
                .side(order.getSide())
                .effect(order.getEffect())
                .timeInForce(order.getTimeInForce());
        writer.send(groupsByContract[order.contract], place);
    }

    void sendAmend(Order order, PendingRequest version) {
        writer.begin(amend)
                .orderKey(order.key)
                .price(version.price)
                .lotMargin(version.lotMargin)
                .quantity(version.quantity);
        writer.send(groupsByContract[order.contract], amend);
    }

    void sendRemove(Order order) {
        writer.send(groupsByContract[order.contract], writer.begin(remove).orderKey(order.key));
    }
}
