package io.tidemark.engine;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AmendOrderEncoder;
import io.tidemark.protocol.wire.BarrierDecoder;
import io.tidemark.protocol.wire.ChangeAckDecoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EpochFencedDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.PlaceOrderEncoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RemoveOrderEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.StepAckEncoder;
import io.tidemark.protocol.wire.StepProbeDecoder;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/**
 * One engine with a contract whose lot margin is 10 cents per price unit. Account 0 belongs to a funded member on shard
 * 0. Account 1 belongs to a member without funds on shard 1, and to a group on shard 0. Output is recorded as text.
 */
public final class EngineFixture implements Outbox {
    static final long PRICE_UNIT = 1_000_000_000L;
    static final GroupLayout LAYOUT = new GroupLayout(1, 1, 2);
    public static final int FUNDED_ACCOUNT = 0;
    public static final int UNFUNDED_ACCOUNT = 1;

    public final List<String> gatewayOutput = new ArrayList<>();
    final List<String> shardOutput = new ArrayList<>();
    public final List<Long> gatewayMarks = new ArrayList<>();
    final BitSet fullChannels = new BitSet();
    public Engine engine;
    boolean isGatewayResponsive = true;
    int epoch;
    int contract;

    /** Whether new orders leave the position limits to the engine. */
    boolean lacksGatewayLots;

    /** The groups that have received a probe and not acknowledged it. */
    final List<Integer> probedGroups = new ArrayList<>();

    private final int stepSize;
    private final Exchange exchange;

    private final UnsafeBuffer input = new UnsafeBuffer(new byte[256]);
    long nowNs;

    public EngineFixture() {
        this(AllocationPolicy.DEFAULT_STEP_SIZE, /* hasSecondContract= */ false);
    }

    EngineFixture(int stepSize, boolean hasSecondContract) {
        var builder = ReferenceData.builder()
                .addProduct("P", "0.1", "0", 1_000_000, 1_000_000)
                .addContract("C", "P", 0, "1", "1", "100", "-150", "150", "0", 1)
                .addMember("FUNDED", "100000000")
                .addMember("UNFUNDED", "0")
                .addAccount("A", "FUNDED", 0, "")
                .addAccount("B", "UNFUNDED", 0, "G");
        if (hasSecondContract) {
            builder.addContract("D", "P", 0, "1", "1", "100", "-150", "150", "0", 1);
        }
        exchange = new Exchange(builder.build());
        this.stepSize = stepSize;
        engine = createEngine();
    }

    void acknowledgeProbes() {
        List<Integer> groups = List.copyOf(probedGroups);
        probedGroups.clear();
        groups.forEach(group -> deliverMessage(group, beginMessage(new StepAckEncoder())));
    }

    public void advanceTime(long durationNs) {
        nowNs += durationNs;
        engine.beginEntry(nowNs, 0);
        engine.endEntry();
    }

    public void placeOrder(long key, int account, Side side, int quantity, long price, TimeInForce timeInForce) {
        deliverMessage(
                0,
                beginMessage(new PlaceOrderEncoder())
                        .orderKey(key)
                        .price(price * PRICE_UNIT)
                        .lotMargin(Math.abs(price) * 10)
                        .account(account)
                        .contract(contract)
                        .quantity(quantity)
                        .gatewayQuantity(lacksGatewayLots ? 0 : quantity)
                        .refusal(Reason.NONE)
                        .reservableRequestId(0)
                        .orderId(0)
                        .epoch(epoch)
                        .side(side)
                        .effect(Effect.OPEN)
                        .timeInForce(timeInForce));
    }

    public void amendOrder(long key, int quantity, long price) {
        deliverMessage(
                0,
                beginMessage(new AmendOrderEncoder())
                        .orderKey(key)
                        .price(price * PRICE_UNIT)
                        .lotMargin(Math.abs(price) * 10)
                        .quantity(quantity)
                        .gatewayQuantity(quantity)
                        .refusal(Reason.NONE));
    }

    public void removeOrder(long key) {
        deliverMessage(0, beginMessage(new RemoveOrderEncoder()).orderKey(key));
    }

    <E extends MessageEncoderFlyweight> E beginMessage(E encoder) {
        return Messages.wrapEncoder(encoder, input, 0);
    }

    void deliverMessage(int sourceGroup, MessageEncoderFlyweight encoder) {
        engine.beginEntry(nowNs, 0);
        engine.onMessage(sourceGroup, input, 0, Messages.HEADER_LENGTH + encoder.encodedLength());
        engine.endEntry();
    }

    public void advanceToNextDeadline() {
        nowNs = engine.getNextDeadlineNs();
        engine.beginEntry(nowNs, 0);
        engine.endEntry();
    }

    public void restartFromSnapshot() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        engine.writeSnapshot(new DataOutputStream(bytes));
        engine = createEngine();
        engine.readSnapshot(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    }

    @Override
    public boolean isFull(int group) {
        return fullChannels.get(group);
    }

    @Override
    public boolean isResponsive(int group) {
        return group != 0 || isGatewayResponsive;
    }

    @Override
    public void send(int group, DirectBuffer buffer, int offset, int length) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case OrderFilledDecoder.TEMPLATE_ID -> {
                OrderFilledDecoder fill = Messages.wrapDecoder(new OrderFilledDecoder(), buffer, offset);
                gatewayOutput.add(describeFill(
                        fill.orderKey(),
                        fill.quantity(),
                        fill.price() / PRICE_UNIT,
                        fill.frozenAmount(),
                        fill.topUpAmount()));
            }
            case OrderRemovedDecoder.TEMPLATE_ID -> {
                OrderRemovedDecoder removal = Messages.wrapDecoder(new OrderRemovedDecoder(), buffer, offset);
                gatewayOutput.add(("removed " + removal.orderKey() + " " + Codes.getCode(removal.reason())).strip());
            }
            case OrderAmendedDecoder.TEMPLATE_ID -> {
                OrderAmendedDecoder amendment = Messages.wrapDecoder(new OrderAmendedDecoder(), buffer, offset);
                gatewayOutput.add(
                        ("amended " + amendment.orderKey() + " " + Codes.getCode(amendment.reason())).strip());
            }
            case StepProbeDecoder.TEMPLATE_ID -> probedGroups.add(group);
            case ChangeAckDecoder.TEMPLATE_ID -> shardOutput.add("change acknowledged");
            case DayClosedDecoder.TEMPLATE_ID -> shardOutput.add("day closed to " + LAYOUT.getGroupName(group));
            case EpochFencedDecoder.TEMPLATE_ID -> gatewayOutput.add("fenced");
            case FillReportDecoder.TEMPLATE_ID -> shardOutput.add("fill to " + LAYOUT.getGroupName(group));
            case BarrierDecoder.TEMPLATE_ID -> shardOutput.add("barrier to " + LAYOUT.getGroupName(group));
            case PriceSetDecoder.TEMPLATE_ID -> {
                if (group == 0) {
                    Messages.wrapDecoder(new PriceSetDecoder(), buffer, offset)
                            .contracts()
                            .forEach(row -> gatewayMarks.add(row.mark() / PRICE_UNIT));
                }
            }
            default -> {}
        }
    }

    public static String describeFill(long key, int quantity, long price, long frozenAmount, long topUpAmount) {
        return "filled " + key + " " + quantity + "@" + price + " " + frozenAmount + "+" + topUpAmount;
    }

    private Engine createEngine() {
        AllocationPolicy policy = new AllocationPolicy(AllocationPolicy.DEFAULT_PARK_TIMEOUT_NS, stepSize);
        return new Engine(
                0,
                LAYOUT,
                exchange,
                new OpeningAllocation(exchange, LAYOUT, policy),
                policy,
                this,
                (clientId, requestId, reason) -> {});
    }
}
