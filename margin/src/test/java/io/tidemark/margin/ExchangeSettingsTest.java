package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.margin.settings.ExchangeSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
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

    private static List<Account> listAccounts(ExchangeSettings settings) {
        ReferenceData data = settings.getReferenceData();
        return IntStream.range(0, data.getAccountCount())
                .mapToObj(data::getAccount)
                .toList();
    }
}
