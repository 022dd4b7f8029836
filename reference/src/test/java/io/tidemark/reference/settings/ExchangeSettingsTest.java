package io.tidemark.reference.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.model.Account;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ExchangeSettingsTest {
    @Test
    void changeOfSeveralPartsCopiesTheReferenceDataOnce() {
        ReferenceData opening = ReferenceData.builder()
                .addMember("M", "0")
                .addAccount("FIRST", "M", 0, "")
                .build();
        var settings = new ExchangeSettings(opening);
        var first = new ReferenceUpdate.AddAccount("A", "M", 0, "");
        var second = new ReferenceUpdate.AddAccount("B", "M", 0, "");
        List<byte[]> parts = ExchangeSettings.encodeReferenceChanges(List.of(List.of(first), List.of(second)));

        assertThat(settings.applyReferenceChange(new UnsafeBuffer(parts.get(0)), 0))
                .isEmpty();
        assertThat(settings.getReferenceData()).isSameAs(opening);
        assertThat(settings.applyReferenceChange(new UnsafeBuffer(parts.get(1)), 0))
                .containsExactly(first, second);
        assertThat(settings.getReferenceData().getAccountCount()).isEqualTo(3);
    }

    @Test
    void snapshotHoldsOnlyTheAccountsAddedSinceTheOpen() throws IOException {
        ReferenceDataBuilder builder = ReferenceData.builder().addMember("M", "0");
        IntStream.range(0, 1_000).forEach(account -> builder.addAccount("A" + account, "M", 0, "OLD"));
        ReferenceData opening = builder.build();
        var settings = new ExchangeSettings(opening);
        byte[] change = ExchangeSettings.encodeReferenceChange(List.of(
                new ReferenceUpdate.AddAccount("B", "M", 0, "NEW"),
                new ReferenceUpdate.AddAccount("C", "M", 0, ""),
                new ReferenceUpdate.AddAccount("D", "M", 0, "OLD")));
        settings.applyReferenceChange(new UnsafeBuffer(change), 0);
        var snapshot = new ByteArrayOutputStream();
        settings.writeSnapshot(new DataOutputStream(snapshot));

        var restored = new ExchangeSettings(opening);
        restored.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

        assertThat(snapshot.size()).isLessThan(200);
        assertThat(listAccounts(restored)).hasSize(1_003).isEqualTo(listAccounts(settings));
        assertThat(opening.getAccountCount()).isEqualTo(1_000);
        assertThatThrownBy(() -> new ExchangeSettings(settings.getReferenceData())
                        .readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray()))))
                .hasMessage("snapshot is of an exchange that opened with 1000 accounts, expected 1003");
    }

    /** B505 */
    @Test
    void replicasShareTheirDataAfterAChangeAndAfterASnapshot() throws IOException {
        ReferenceData opening = createOpeningData(10);
        var first = new ExchangeSettings(opening);
        var second = new ExchangeSettings(opening);
        var other = new ExchangeSettings(opening);
        addAccount(first, "B", "NEW");
        addAccount(second, "B", "NEW");
        addAccount(other, "B", "OTHER");
        var snapshot = new ByteArrayOutputStream();
        first.writeSnapshot(new DataOutputStream(snapshot));
        var restored = new ExchangeSettings(opening);
        restored.readSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

        assertThat(first.getReferenceData())
                .isSameAs(second.getReferenceData())
                .isSameAs(restored.getReferenceData())
                .isNotSameAs(other.getReferenceData());

        byte[] halt = ExchangeSettings.encodeReferenceChange(List.of(new ReferenceUpdate.SetMarketHalt(true)));
        first.applyReferenceChange(new UnsafeBuffer(halt), 0);
        assertThat(first.getReferenceData().isMarketHalted()).isTrue();
        assertThat(second.getReferenceData().isMarketHalted()).isFalse();
    }

    /** B505 */
    @Test
    void additionDoesNotCopyTheOpeningAccounts() {
        ReferenceData opening = createOpeningData(200_000);
        addAccount(new ExchangeSettings(opening), "LOADS-CLASSES", "");
        var settings = new ExchangeSettings(opening);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startByteCount = threads.getCurrentThreadAllocatedBytes();

        addAccount(settings, "B", "NEW");
        addAccount(settings, "C", "OLD");

        assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount).isLessThan(1 << 20);
    }

    @Test
    void addedAccountsReadLikeOpeningOnes() throws IOException {
        var settings = new ExchangeSettings(createOpeningData(10));
        IntStream.range(10, 50).forEach(account -> addAccount(settings, "A" + account, "OLD"));
        ReferenceData data = settings.getReferenceData();
        var actual = new ByteArrayOutputStream();
        data.writeTo(new DataOutputStream(actual));
        var expected = new ByteArrayOutputStream();
        createOpeningData(50).writeTo(new DataOutputStream(expected));

        assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
        assertThat(IntStream.range(0, 50)).allMatch(account -> data.findAccount("A" + account) == account);
        assertThat(data.findAccount("A50")).isEqualTo(ReferenceData.NOT_FOUND);
        assertThatThrownBy(() -> addAccount(settings, "A9", "")).hasMessage("duplicate account 'A9'");
        assertThatThrownBy(() -> addAccount(settings, "A10", "")).hasMessage("duplicate account 'A10'");
    }

    private static ReferenceData createOpeningData(int accountCount) {
        ReferenceDataBuilder builder = ReferenceData.builder().addMember("M", "0");
        IntStream.range(0, accountCount).forEach(account -> builder.addAccount("A" + account, "M", 0, "OLD"));
        return builder.build();
    }

    private static void addAccount(ExchangeSettings settings, String name, String group) {
        byte[] change =
                ExchangeSettings.encodeReferenceChange(List.of(new ReferenceUpdate.AddAccount(name, "M", 0, group)));
        settings.applyReferenceChange(new UnsafeBuffer(change), 0);
    }

    private static List<Account> listAccounts(ExchangeSettings settings) {
        ReferenceData data = settings.getReferenceData();
        return IntStream.range(0, data.getAccountCount())
                .mapToObj(data::getAccount)
                .toList();
    }
}
