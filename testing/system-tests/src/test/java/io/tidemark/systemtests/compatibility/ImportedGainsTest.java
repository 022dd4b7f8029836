package io.tidemark.systemtests.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.ledger.Ledger;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.wire.CloseDayEncoder;
import io.tidemark.protocol.wire.DayClosedEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.upgrade.PreviousReleases;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Converts a shard of release 0.4.0 in the middle of a trading day. */
class ImportedGainsTest {
    private static final int PREVIOUS_VERSION = 4;
    private static final GroupLayout LAYOUT = new GroupLayout(1, 1, 1);
    private static final Exchange EXCHANGE = new Exchange(ReferenceData.builder()
            .addProduct("P", "0.1", "0", 100, 100)
            .addContract("C", "P", 0, "10", "1", "100", "50", "150", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 0, "")
            .build());

    private final AllocationPolicy policy = AllocationPolicy.createDefault();
    private final ChannelState outbox = new ChannelState(LAYOUT.getGroupCount());
    private long nowNs;

    @Test
    void unconfirmedProfitStaysWithheldUntilTheSettlement(@TempDir Path directory) throws IOException {
        EXCHANGE.writeBinaryFile(directory.resolve("exchange.bin"));
        PredecessorFactory factory = new PreviousReleases(
                        directory.resolve("exchange.bin"), LAYOUT, policy.parkTimeoutNs())
                .createFactory(LAYOUT.getShardGroup(0));
        StateMachine previous = factory.createPredecessor(PREVIOUS_VERSION, outbox);
        applyMessage(previous, encodePurchase(/* tradeId= */ 1, "110"));
        applyMessage(previous, encodePurchase(/* tradeId= */ 2, "90"));
        var snapshot = new ByteArrayOutputStream();
        factory.writeCurrentSnapshot(previous, new DataOutputStream(snapshot));

        var ledger = new Ledger(
                0,
                LAYOUT,
                EXCHANGE,
                new OpeningAllocation(EXCHANGE, LAYOUT, policy),
                policy,
                outbox,
                (buffer, offset, length) -> {});
        ledger.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

        assertThat(readFunds(ledger))
                .returns(1_000_00L, LedgerFunds::markedEquity)
                .returns(900_00L, LedgerFunds::withdrawableEquity);

        applyMessage(ledger, Messages.encode(new CloseDayEncoder(), message -> message.tradingDay(1)));
        applyMessage(ledger, Messages.encode(new DayClosedEncoder(), message -> message.tradingDay(1)));

        assertThat(ledger.getTradingDay()).isEqualTo(2);
        assertThat(readFunds(ledger).withdrawableEquity()).isEqualTo(1_000_00);
    }

    private static byte[] encodePurchase(long tradeId, String price) {
        return Messages.encode(
                new FillReportEncoder(),
                fill -> fill.tradeId(tradeId)
                        .price(Prices.parse(price))
                        .quantity(1)
                        .side(Side.BUY)
                        .effect(Effect.OPEN));
    }

    private void applyMessage(StateMachine shard, byte[] message) {
        shard.beginEntry(++nowNs, /* wallTimeUs= */ 0);
        shard.onMessage(LAYOUT.getEngineGroup(0), new UnsafeBuffer(message), 0, message.length);
        shard.endEntry();
    }

    private static LedgerFunds readFunds(Ledger ledger) {
        return ledger.listFunds(new LedgerRequest.ListFunds("M", Page.Cursor.START))
                .rows()
                .get(0);
    }
}
