package io.tidemark.client.decode;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.warning.WarningUpdate;
import io.tidemark.protocol.wire.LimitKind;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class WarningMergerTest {
    private final List<Integer> levels = new ArrayList<>();
    private final WarningMerger merger = new WarningMerger(warning -> levels.add(warning.level()));

    @Test
    void laggingGatewayRepeatsAndRevertsNothing() {
        applyUpdate(0, /* isComplete= */ true, createRow(70, 1));
        applyUpdate(0, /* isComplete= */ false, createRow(90, 2));
        applyUpdate(1, /* isComplete= */ true, createRow(70, 1));
        applyUpdate(1, /* isComplete= */ false, createRow(90, 2));
        assertThat(levels).containsExactly(70, 90);
    }

    @Test
    void newSessionReportsOnlyWhatHasChanged() {
        applyUpdate(0, /* isComplete= */ true, createRow(0, 1));
        applyUpdate(0, /* isComplete= */ false, createRow(70, 2));
        applyUpdate(0, /* isComplete= */ true, createRow(70, 2));
        applyUpdate(0, /* isComplete= */ true, createRow(0, 3));
        assertThat(levels).containsExactly(70, 0);
    }

    @Test
    void warningEndsOnceNoGatewayListsIt() {
        applyUpdate(0, /* isComplete= */ true, createRow(70, 1));
        applyUpdate(1, /* isComplete= */ true, createRow(70, 1));
        applyUpdate(0, /* isComplete= */ true);
        assertThat(levels).containsExactly(70);
        applyUpdate(1, /* isComplete= */ true);
        applyUpdate(1, /* isComplete= */ true, createRow(70, 1));
        assertThat(levels).containsExactly(70, 0, 70);
    }

    private void applyUpdate(int gateway, boolean isComplete, LimitUse... rows) {
        var update = new WarningUpdate(isComplete, List.of(rows));
        WarningUpdate decoded = WarningUpdate.decodeMessage(new UnsafeBuffer(update.encodeMessage()), 0);
        assertThat(decoded).isEqualTo(update);
        merger.applyUpdate(gateway, decoded);
    }

    private static LimitUse createRow(int level, long timeUs) {
        return LimitUse.create(Scope.GROUP, "G", LimitKind.LONG_POSITION, "P", level, 100, level, timeUs);
    }
}
