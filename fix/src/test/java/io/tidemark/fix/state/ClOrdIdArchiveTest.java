package io.tidemark.fix.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.session.SessionTable;
import io.tidemark.protocol.user.UserStore;
import org.junit.jupiter.api.Test;

class ClOrdIdArchiveTest {
    private final SessionTable table = new SessionTable();
    private final ClOrdIdArchive archive = table.archive;
    private final FixSession busy = table.findOrCreate(0, "BUSY", "TIDEMARK", new UserStore());
    private final FixSession quiet = table.findOrCreate(0, "QUIET", "TIDEMARK", new UserStore());

    @Test
    void sessionBeyondTheLimitMayUseOnlyHigherCountersUntilTheNextDay() {
        archive.addId(quiet, createId("order-7"));
        for (int counter = 1; counter <= FixLimits.MAX_ARCHIVED_ID_COUNT; counter++) {
            archive.addId(busy, createId("order-" + 2 * counter));
        }

        table.enforceRetention();

        assertThat(busy.history.getEntryCount()).isOne();
        assertThat(archive.mayContainId(busy, createId("order-2"))).isTrue();
        assertThat(archive.mayContainId(busy, createId("order-1048576"))).isTrue();
        assertThat(archive.mayContainId(busy, createId("order-1048577"))).isFalse();
        assertThat(archive.mayContainId(busy, createId("replace-1"))).isFalse();
        assertThat(archive.mayContainId(quiet, createId("order-7"))).isTrue();
        assertThat(archive.mayContainId(quiet, createId("order-2"))).isFalse();

        table.startNextDay();
        assertThat(archive.mayContainId(busy, createId("order-2"))).isFalse();
    }

    @Test
    void sessionWhoseCountersAreEvictedHasNoProvablyNewId() {
        for (int index = 0; index <= FixLimits.MAX_ARCHIVED_ID_COUNT; index++) {
            archive.addId(busy, createId(index + "x"));
        }

        table.enforceRetention();

        assertThat(busy.history.getEntryCount()).isZero();
        assertThat(archive.mayContainId(busy, createId("0x"))).isTrue();
    }

    private static ClOrdId createId(String text) {
        return new ClOrdId().setText(text);
    }
}
