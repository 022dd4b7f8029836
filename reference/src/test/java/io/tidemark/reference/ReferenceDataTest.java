package io.tidemark.reference;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.ReferenceUpdate.AddAccount;
import io.tidemark.reference.ReferenceUpdate.AddMember;
import io.tidemark.reference.ReferenceUpdate.DailyPrices;
import io.tidemark.reference.ReferenceUpdate.SetDailyPrices;
import io.tidemark.reference.ReferenceUpdate.SetDefaultLimit;
import io.tidemark.reference.ReferenceUpdate.SetLimitOverride;
import io.tidemark.reference.ReferenceUpdate.SetMarginRate;
import io.tidemark.reference.ReferenceUpdate.SetMaxOrderQuantity;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Account;
import io.tidemark.reference.model.LimitScope;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReferenceDataTest {
    private static final List<ReferenceUpdate> UPDATES = List.of(
            new AddMember("N", 5),
            new AddAccount("B", "N", 0, "H"),
            new SetMarginRate("P", 2_000),
            new SetDefaultLimit(LimitScope.GROUP, "P", 7),
            new SetLimitOverride(LimitScope.GROUP, "H", "P", 0),
            new SetMaxOrderQuantity("P", 9),
            new SetDailyPrices(List.of(new DailyPrices("C", -Prices.ONE, -3 * Prices.ONE, 2 * Prices.ONE))));

    private final ReferenceData data = ReferenceData.builder()
            .addProduct("P", "0.1", "0", 100, 50)
            .addContract("C", "P", 2, "10", "0.5", "100", "90", "110", "0", 1)
            .addMember("M", "1000")
            .addAccount("A", "M", 1, "G")
            .build();

    @Test
    void updatesReturnNewDataAndLeaveTheOriginalUnchanged() throws IOException {
        byte[] original = encode(data::writeTo);
        ReferenceData updated = data;
        for (ReferenceUpdate update : UPDATES) {
            updated = updated.apply(update);
        }

        assertThat(updated.getAccount(updated.findAccount("B"))).isEqualTo(new Account("B", 1, 0, 1));
        assertThat(updated.computeLotMargin(0, -Prices.ONE)).isEqualTo(200);
        assertThat(updated.getPositionLimit(LimitScope.GROUP, 0, 0)).isEqualTo(7);
        assertThat(updated.getPositionLimit(LimitScope.GROUP, 1, 0)).isZero();
        assertThat(updated.getPositionLimit(LimitScope.MEMBER, 1, 0)).isEqualTo(100);
        assertThat(updated.getProduct(0).maxOrderQuantity()).isEqualTo(9);
        assertThat(updated.getContract(0).getMarketFreezePrice()).isEqualTo(-3 * Prices.ONE);
        assertThat(encode(data::writeTo)).isEqualTo(original);
    }

    @Test
    void restoredDataStaysIdenticalThroughUpdates() throws IOException {
        ReferenceData expected = data;
        for (ReferenceUpdate update : UPDATES) {
            ReferenceData restored = ReferenceData.readFrom(toInput(encode(expected::writeTo)));
            ReferenceUpdate decoded = ReferenceUpdate.readFrom(toInput(encode(update::writeTo)));
            expected = expected.apply(update);

            assertThat(decoded).isEqualTo(update);
            assertThat(encode(restored.apply(decoded)::writeTo)).isEqualTo(encode(expected::writeTo));
        }
    }

    @Test
    void invalidUpdatesNameTheField() {
        Map.of(
                        new AddMember("M", 0),
                        "duplicate member 'M'",
                        new AddMember("a b", 0),
                        "member 'a b' must have",
                        new AddAccount("B", "M", 2, ""),
                        "gateway 2 must be between 0 and 1",
                        new AddAccount("B", "M", 0, "=G"),
                        "group '=G' must have",
                        new SetMarginRate("P", 10_001),
                        "margin_rate 1.0001 must be",
                        new SetLimitOverride(LimitScope.GROUP, "M", "P", 1),
                        "unknown group 'M'",
                        new SetDailyPrices(List.of(new DailyPrices("C", -1, 0, Prices.ONE))),
                        "contract 'C': settlement_price")
                .forEach((update, message) -> assertThatThrownBy(() -> data.apply(update))
                        .isInstanceOf(InvalidInputException.class)
                        .hasMessageStartingWith(message));
        assertThat(data.findAccount("B")).isEqualTo(ReferenceData.NOT_FOUND);
    }

    @Test
    void findsEveryOneOfManyAccounts() {
        ReferenceDataBuilder builder = data.toBuilder();
        IntStream.range(1, 5_000).forEach(account -> builder.addAccount("A" + account, "M", 0, ""));
        ReferenceData large = builder.build();

        assertThat(IntStream.range(1, 5_000)).allMatch(account -> large.findAccount("A" + account) == account);
        assertThat(large.findAccount("a1")).isEqualTo(ReferenceData.NOT_FOUND);
    }

    @Test
    void positionStoreBytesDependOnlyOnItsContents() throws IOException {
        PositionStore store = new PositionStore();
        store.applyFill(3, 5, true, true, 2, 100);
        PositionStore restored = PositionStore.readFrom(toInput(encode(store::writeTo)));
        for (int account : List.of(3, 70)) {
            restored.addLots(account, 1, false, 4);
            restored.addLots(account, 1, false, -4);
        }

        assertThat(restored.getCost(3)).isEqualTo(200);
        assertThat(encode(restored::writeTo)).isEqualTo(encode(store::writeTo));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 127, 128, 1L << 35, Long.MAX_VALUE})
    void positionStoreRestoresValuesOfEveryLength(long value) throws IOException {
        PositionStore store = new PositionStore();
        store.addLots(0, 200, true, value);
        store.setCost(0, -value);

        PositionStore restored = PositionStore.readFrom(toInput(encode(store::writeTo)));

        assertThat(restored.getLots(0, 200, true)).isEqualTo(value);
        assertThat(restored.getLots(0, 200, false)).isZero();
        assertThat(restored.getCost(0)).isEqualTo(-value);
    }

    @Test
    void binaryFileRoundTripsAndDetectsDamage(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("exchange.bin");
        new Exchange(data, CarriedPositions.builder(data).add("A", "C", 3, 1).build()).writeBinaryFile(file);
        assertThat(Exchange.readBinaryFile(file)
                        .createPositionStore(account -> true)
                        .getLots(0, 0, true))
                .isEqualTo(3);

        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2] ^= 1;
        Files.write(file, bytes);
        assertThatThrownBy(() -> Exchange.readBinaryFile(file)).hasMessageContaining("damaged");
    }

    private interface Encoder {
        void writeTo(DataOutput output) throws IOException;
    }

    private static byte[] encode(Encoder encoder) throws IOException {
        var bytes = new ByteArrayOutputStream();
        encoder.writeTo(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }

    private static DataInput toInput(byte[] bytes) {
        return new DataInputStream(new ByteArrayInputStream(bytes));
    }
}
