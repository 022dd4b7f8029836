package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.Engine;
import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.marks.PriceSets;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.CommandMarkEncoder;
import io.tidemark.protocol.wire.PriceSetDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.upgrade.PreviousReleases;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Converts two engines of release 0.4.0 with operators' marks in transit. Engine 0 has FRONT and owns the product. Engine 1 has BACK. */
class ImportedMarksTest {
    private static final int PREVIOUS_VERSION = 4;
    private static final int FRONT = 0;
    private static final int BACK = 1;
    private static final GroupLayout LAYOUT = new GroupLayout(1, 2, 1);
    private static final int SHARD_GROUP = LAYOUT.getShardGroup(0);
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("P", "0.1", "0", 100, 100)
            .addContract("FRONT", "P", 0, "10", "1", "100", "50", "150", "0", 1)
            .addContract("BACK", "P", 1, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    private record Message(int sourceGroup, int engine, DirectBuffer bytes) {}

    private final AllocationPolicy policy = AllocationPolicy.createDefault();
    private final StateMachine[] engines = new StateMachine[LAYOUT.engineCount()];
    private final PredecessorFactory[] factories = new PredecessorFactory[LAYOUT.engineCount()];
    private final Queue<Message> messages = new ArrayDeque<>();
    private final PriceSets gatewayPrices = new PriceSets(EXCHANGE.referenceData());
    private boolean areEnginesResponsive = true;
    private long nowNs;

    @BeforeEach
    void startPreviousRelease(@TempDir Path directory) throws IOException {
        EXCHANGE.writeBinaryFile(directory.resolve("exchange.bin"));
        var releases = new PreviousReleases(directory.resolve("exchange.bin"), LAYOUT, policy.parkTimeoutNs());
        for (int engine = 0; engine < engines.length; engine++) {
            factories[engine] = releases.createFactory(LAYOUT.getEngineGroup(engine));
            engines[engine] = factories[engine].createPredecessor(PREVIOUS_VERSION, createOutbox(engine));
        }
    }

    @Test
    void ownerKeepsTheMarksThatItKnew() throws IOException {
        applyMessage(createMark(/* engine= */ 0, FRONT, "160"));
        applyMessage(createMark(/* engine= */ 1, BACK, "90"));
        deliverMessages();

        assertMarksAfterUpgrade("160", "90");
        assertThat(gatewayPrices.getPrices(FRONT).upperBound).isEqualTo(Prices.parse("160"));
        assertThat(gatewayPrices.getPrices(BACK).high).isEqualTo(Prices.parse("100"));
    }

    @Test
    void markInTransitBetweenTheEnginesApplies() throws IOException {
        applyMessage(createMark(/* engine= */ 1, FRONT, "93"));
        applyMessage(createMark(/* engine= */ 1, BACK, "90"));

        assertMarksAfterUpgrade("93", "90");
    }

    @Test
    void markThatAnEngineHasWithheldFromTheOwnerApplies() throws IOException {
        areEnginesResponsive = false;
        applyMessage(createMark(/* engine= */ 1, BACK, "90"));

        assertMarksAfterUpgrade("100", "90");
    }

    @Test
    void commandInTransitAppliesUnlessALaterOneHasOvertakenIt() throws IOException {
        messages.add(createMark(/* engine= */ 0, BACK, "80"));
        messages.add(createMark(/* engine= */ 1, FRONT, "93"));
        applyMessage(createMark(/* engine= */ 0, BACK, "90"));

        assertMarksAfterUpgrade("93", "90");
    }

    @Test
    void settlementInTransitReplacesTheMarks() throws IOException {
        applyMessage(createMark(/* engine= */ 1, BACK, "90"));
        var closeDay = new UnsafeBuffer(Messages.encode(new CloseDayEncoder(), message -> message.tradingDay(1)));
        applyMessage(new Message(SHARD_GROUP, /* engine= */ 0, closeDay));
        messages.add(new Message(SHARD_GROUP, /* engine= */ 1, closeDay));

        assertMarksAfterUpgrade("100", "100");
    }

    private Message createMark(int engine, int contract, String price) {
        byte[] mark = Messages.encode(
                new CommandMarkEncoder(),
                message -> message.price(Prices.parse(price))
                        .commandStamp(nowNs += 100)
                        .contract(contract));
        return new Message(SHARD_GROUP, engine, new UnsafeBuffer(mark));
    }

    private void assertMarksAfterUpgrade(String... expectedMarks) throws IOException {
        areEnginesResponsive = true;
        for (int index = 0; index < engines.length; index++) {
            var snapshot = new ByteArrayOutputStream();
            factories[index].writeCurrentSnapshot(engines[index], new DataOutputStream(snapshot));
            var opening = new OpeningAllocation(EXCHANGE, LAYOUT, policy);
            var engine = new Engine(
                    index, LAYOUT, EXCHANGE, opening, policy, createOutbox(index), (clientId, requestId, reason) -> {});
            engine.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));
            engine.onUpgrade(PREVIOUS_VERSION);
            engine.beginEntry(++nowNs, /* wallTimeUs= */ 0);
            engine.endEntry();
            engines[index] = engine;
        }
        deliverMessages();
        assertThat(List.of(FRONT, BACK))
                .map(contract -> Prices.format(gatewayPrices.getPrices(contract).mark))
                .containsExactly(expectedMarks);
    }

    private void deliverMessages() {
        while (!messages.isEmpty()) {
            applyMessage(messages.remove());
        }
    }

    private void applyMessage(Message message) {
        StateMachine engine = engines[message.engine()];
        engine.beginEntry(++nowNs, /* wallTimeUs= */ 0);
        engine.onMessage(
                message.sourceGroup(), message.bytes(), 0, message.bytes().capacity());
        engine.endEntry();
    }

    private Outbox createOutbox(int engine) {
        return new Outbox() {
            @Override
            public boolean isResponsive(int group) {
                return areEnginesResponsive || LAYOUT.getRole(group) != Role.ENGINE;
            }

            @Override
            public void send(int group, DirectBuffer buffer, int offset, int length) {
                if (LAYOUT.getRole(group) == Role.ENGINE) {
                    byte[] bytes = new byte[length];
                    buffer.getBytes(offset, bytes);
                    messages.add(new Message(
                            LAYOUT.getEngineGroup(engine), LAYOUT.getIndexInRole(group), new UnsafeBuffer(bytes)));
                } else if (group == 0 && Messages.getTemplateId(buffer, offset) == PriceSetDecoder.TEMPLATE_ID) {
                    gatewayPrices.onPriceSet(buffer, offset, contract -> {});
                }
            }
        };
    }
}
