package io.tidemark.trail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.trail.file.Checkpoint;
import io.tidemark.trail.file.Gap;
import org.junit.jupiter.api.Test;

class GatewayCursorTest {
    private static final long NOW_US = 9_000;

    private final GatewayCursor cursor = new GatewayCursor(3, new Checkpoint.Progress(10, 500, 700));

    @Test
    void sessionRepeatsTheLastRecordedEventWhichIsDropped() {
        assertThat(cursor.getSessionPosition()).isEqualTo(9);
        assertThat(cursor.advanceTo(9, NOW_US)).isNull();

        assertThat(cursor.acceptEvent(500)).isFalse();
        assertThat(cursor.acceptEvent(800)).isTrue();

        assertThat(cursor.advanceTo(11, NOW_US)).isNull();
        assertThat(cursor.getProgress()).isEqualTo(new Checkpoint.Progress(11, 800, 800));
    }

    @Test
    void anotherEventAtTheRecordedPositionMeansARestore() {
        assertThatThrownBy(() -> cursor.acceptEvent(501))
                .hasMessageContaining("event 9 of gateway 3 differs", "restored");
    }

    @Test
    void gapCoversTheUnrecordedEventsAlone() {
        cursor.onResumeGap();

        assertThat(cursor.advanceTo(25, NOW_US)).isEqualTo(new Gap(3, 10, 15, 700, NOW_US));
        assertThat(new GatewayCursor(3, cursor.getProgress()).getSessionPosition())
                .isEqualTo(25);
        assertThat(cursor.acceptEvent(800)).isTrue();
    }

    @Test
    void lossOfOnlyTheRepeatedEventIsNoGap() {
        cursor.onResumeGap();

        assertThat(cursor.advanceTo(10, NOW_US)).isNull();
        assertThat(cursor.acceptEvent(800)).isTrue();
    }

    @Test
    void tokenThatSeesOnlySomeEventsIsRefused() {
        assertThatThrownBy(() -> cursor.advanceTo(12, NOW_US)).hasMessageContaining("read-only user");
    }
}
