package io.tidemark.gateway.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ClOrdIdArchiveTest {
    private final ClOrdIdArchive archive = new ClOrdIdArchive(2);
    private final FixSession first = new FixSession(-1, 0, "FIRST", "TIDEMARK", new SessionPools());
    private final FixSession second = new FixSession(-2, 0, "SECOND", "TIDEMARK", new SessionPools());

    @Test
    void onlyTheSessionThatLosesAnEntryIsIncompleteUntilTheNextDay() {
        archive.addId(first, createId("a"));
        archive.addId(second, createId("b"));
        assertThat(archive.containsId(second, createId("a"))).isFalse();
        assertThat(archive.isComplete(first)).isTrue();

        archive.addId(second, createId("c"));

        assertThat(archive.containsId(first, createId("a"))).isFalse();
        assertThat(archive.isComplete(first)).isFalse();
        assertThat(archive.containsId(second, createId("b"))).isTrue();
        assertThat(archive.isComplete(second)).isTrue();
        archive.startNextDay(List.of(first, second));
        assertThat(archive.isComplete(first)).isTrue();
    }

    private static ClOrdId createId(String text) {
        return new ClOrdId().setText(text);
    }
}
