package io.tidemark.margin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
}
