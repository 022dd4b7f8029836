package io.tidemark.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.gateway.GatewayFixture;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PositionTableTest {
    private static final int CONTRACT_COUNT = 500;

    private final AccountStates accounts = new AccountStates(
            0,
            GatewayFixture.LAYOUT,
            new ExchangeSettings(GatewayFixture.createExchange().referenceData()),
            /* holder= */ null);
    private final PositionTable table = new PositionTable(accounts, 0);

    @Test
    void matchesAPositionStoreWhileRowsEmptyAndTheTableGrows() throws IOException {
        PositionStore expected = new PositionStore();
        SplittableRandom random = new SplittableRandom(1);
        for (int step = 0; step < 20_000; step++) {
            int account = random.nextInt(GatewayFixture.REMOTE_ACCOUNT);
            int contract = random.nextInt(1 + step * CONTRACT_COUNT / 20_000);
            boolean isLong = random.nextBoolean();
            long lots = random.nextBoolean() ? 2L * random.nextInt(1, 9) : -expected.getLots(account, contract, isLong);
            expected.addLots(account, contract, isLong, lots);
            long key = PositionTable.toKey(account, contract, isLong);
            table.addLots(key, lots, lots / 2);
            assertThat(table.getUnreservedLots(key)).isEqualTo(expected.getLots(account, contract, isLong) / 2);
        }
        assertHeldLots(table, expected);

        byte[] snapshot = writeSnapshot(table);
        PositionTable restored =
                PositionTable.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot)), accounts);
        assertHeldLots(restored, expected);
        assertThat(writeSnapshot(restored)).isEqualTo(snapshot);
    }

    @Test
    void refusesToReserveMoreThanIsHeld() {
        long key = PositionTable.toKey(GatewayFixture.ACCOUNT, 0, /* isLong= */ false);
        table.addPosition(key, 5);

        assertThatThrownBy(() -> table.addLots(key, 0, -6)).hasMessageContaining("unreserved lots");
    }

    private void assertHeldLots(PositionTable source, PositionStore expected) throws IOException {
        PositionStore actual = new PositionStore();
        accounts.getAccounts().forEach(account -> source.copyHeldLots(account, actual));
        assertThat(encodeStore(actual)).isEqualTo(encodeStore(expected));
    }

    private static byte[] encodeStore(PositionStore store) throws IOException {
        var bytes = new ByteArrayOutputStream();
        store.writeTo(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }

    private static byte[] writeSnapshot(PositionTable source) throws IOException {
        var bytes = new ByteArrayOutputStream();
        source.writeSnapshot(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
