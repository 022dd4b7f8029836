package io.tidemark.replication.channel;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.channel.packet.ChannelBuffer;
import io.tidemark.replication.channel.packet.MessageFrames;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final int MESSAGE_LENGTH = 10_007;
    private static final int FRAME_LENGTH = MessageFrames.HEADER_LENGTH + MESSAGE_LENGTH;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[MESSAGE_LENGTH]);
    private final ChannelState channels = new ChannelState(1);

    @Test
    void channelIsFullAtItsLimitUntilAnAcknowledgement() {
        sendMessages(ChannelState.FULL_BACKLOG_BYTES / FRAME_LENGTH);
        assertThat(channels.isFull(0)).isFalse();
        sendMessages(1);
        assertThat(channels.isFull(0)).isTrue();

        channels.applyAcknowledgement(0, FRAME_LENGTH, false);

        assertThat(channels.isFull(0)).isFalse();
    }

    /** Release 0.1.0 had no back pressure, and stopped at these messages, at 845 MiB. */
    @Test
    void backlogBeyondTheLimitOfTheFirstReleaseIsDeliveredWhole() {
        int messageCount = (900 << 20) / FRAME_LENGTH;
        sendMessages(messageCount);

        assertThat(drainMessages(channels, 0)).isEqualTo(messageCount);
    }

    @Test
    void snapshotRestoresEverySegment() throws IOException {
        sendMessages(3_000);
        channels.applyAcknowledgement(0, 1_000L * FRAME_LENGTH, false);
        var bytes = new ByteArrayOutputStream();
        channels.writeSnapshot(new DataOutputStream(bytes));

        var restored = new ChannelState(1);
        restored.readSnapshot(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));

        assertThat(drainMessages(restored, 1_000)).isEqualTo(3_000);
    }

    private void sendMessages(int count) {
        for (int index = 0; index < count; index++) {
            message.putLong(MESSAGE_LENGTH - Long.BYTES, channels.getSentPosition(0) / FRAME_LENGTH);
            channels.send(0, message, 0, MESSAGE_LENGTH);
        }
    }

    /** Reads and acknowledges packet after packet, and returns the number that follows that of the last message. */
    private static long drainMessages(ChannelState state, long firstNumber) {
        Backlog backlog = state.getBacklog(0);
        long number = firstNumber;
        while (backlog.getLength() > 0) {
            long position = backlog.getStartPosition();
            ChannelBuffer segment = backlog.getSegment(position);
            int length = MessageFrames.getPayloadLength(segment, position);
            for (int end = FRAME_LENGTH; end <= length; end += FRAME_LENGTH) {
                assertThat(segment.getBuffer().getLong(segment.getOffset(position) + end - Long.BYTES))
                        .isEqualTo(number++);
            }
            state.applyAcknowledgement(0, position + length, false);
        }
        return number;
    }
}
