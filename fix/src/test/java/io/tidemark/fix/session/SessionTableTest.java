package io.tidemark.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.fix.message.FixLimits;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.store.StoredMessage;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.user.UserStore;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class SessionTableTest {
    private static final int LAST_MEMBER = 1_000;

    private final SessionTable table = new SessionTable();
    private long connectionCount;

    @Test
    void eachUserHasItsOwnLimitWithinThatOfItsMember() {
        int userCount = FixLimits.MAX_SESSIONS_PER_MEMBER / FixLimits.MAX_SESSIONS_PER_USER;
        for (int number = 0; number < userCount; number++) {
            for (int index = 0; index < FixLimits.MAX_SESSIONS_PER_USER; index++) {
                assertThat(tryLogOn(UserIds.createId(0, number))).isTrue();
            }
            assertThat(tryLogOn(UserIds.createId(0, number))).isFalse();
        }

        assertThat(tryLogOn(UserIds.createId(0, userCount))).isFalse();
    }

    @Test
    void memberGetsItsGuaranteedSessionsOnAGatewayThatOthersHaveFilled() {
        for (int index = 0; index < FixLimits.MAX_SESSION_COUNT; index++) {
            assertThat(tryLogOn(index / FixLimits.MAX_SESSIONS_PER_USER)).isTrue();
        }

        assertThat(tryLogOn(LAST_MEMBER)).isTrue();
        assertThat(tryLogOn(LAST_MEMBER)).isTrue();
        assertThat(tryLogOn(LAST_MEMBER)).isFalse();
        assertThat(table.getSessions()).hasSize(FixLimits.MAX_SESSION_COUNT + 2);
    }

    @Test
    void messagesBehindGapsShareOneLimitThatSparesAQuietSession() {
        FixSession quiet = table.findOrCreate(0, "QUIET", "TIDEMARK", new UserStore());
        FixSession busy = table.findOrCreate(1, "BUSY", "TIDEMARK", new UserStore());
        quiet.inbound.addWaitingMessage(2, new byte[100]);

        for (int seqNum = 2; seqNum < 2_000; seqNum++) {
            busy.inbound.addWaitingMessage(seqNum, new byte[FixLimits.MAX_MESSAGE_LENGTH]);
            table.enforceOutOfOrderLimit();
        }

        assertThat(quiet.inbound.getWaitingByteCount()).isEqualTo(100);
        assertThat(busy.inbound.getWaitingByteCount()).isLessThan(FixLimits.MAX_OUT_OF_ORDER_BYTES);
    }

    @Test
    void fillsShareOneLimitThatSparesAQuietSession() {
        FixSession quiet = table.findOrCreate(0, "QUIET", "TIDEMARK", new UserStore());
        FixSession busy = table.findOrCreate(1, "BUSY", "TIDEMARK", new UserStore());
        var fill =
                ByteBuffer.wrap(("37=1\u0001150=F\u000158=" + "x".repeat(1_000)).getBytes(StandardCharsets.US_ASCII));
        quiet.store.append('8', 0, fill);
        for (int count = 0; count < 100_000; count++) {
            busy.store.append('8', 0, fill.rewind());
            table.enforceRetention();
        }

        assertThat(quiet.store.readNext(1, new StoredMessage())).isOne();
        assertThat(busy.store.countOlderFillBytes(100_000))
                .isBetween(FixLimits.MAX_FILL_BYTES / 100 * 99, FixLimits.MAX_FILL_BYTES);
        assertThat(busy.store.getLastEvictedFillSeqNum()).isEqualTo(busy.store.readNext(1, new StoredMessage()) - 1);

        busy.delivery.confirmMessages(100_000);
        table.enforceRetention();
        assertThat(busy.store.countOlderFillBytes(100_000)).isLessThanOrEqualTo(FixLimits.MAX_CONFIRMED_FILL_BYTES);

        table.setRetention(100, /* newFillPercent= */ 10);
        assertThat(busy.store.countOlderFillBytes(100_000)).isBetween(1, FixLimits.MAX_FILL_BYTES / 10);
    }

    private boolean tryLogOn(int member) {
        long connectionId = ++connectionCount;
        FixSession session = table.findOrCreate(member, "SENDER" + connectionId, "TIDEMARK", new UserStore());
        if (session != null) {
            table.setConnection(session, connectionId);
        }
        return session != null;
    }
}
