package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.MessageHeaderDecoder;
import io.tidemark.protocol.wire.MessageHeaderEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Clients whose codecs were generated from a later version of the schema. */
class SchemaVersionTest {
    private static final int LATER_VERSION = MessageHeaderDecoder.SCHEMA_VERSION + 1;

    private TestClient client;

    @BeforeEach
    void openSession(@TempDir Path directory) throws IOException {
        client = new SimulatedServers(directory, Map.of()).openSession(GATEWAY, "ALPHA");
    }

    @Test
    void appendedFieldsAreSkipped() {
        var frame = new ByteArrayOutputStream();
        frame.writeBytes(resizeBlock(TestFrames.encodeBatch(client.clientId, client.clientId), 8));
        frame.writeBytes(resizeBlock(TestFrames.encodeOrder(ALPHA_ACCOUNT, 1), 5));
        frame.writeBytes(resizeBlock(TestFrames.encodeCancel(ALPHA_ACCOUNT, 1), 3));

        client.send(resizeBlock(TestFrames.HEARTBEAT, 4));
        client.send(frame.toByteArray());

        assertThat(client.awaitEvents(2))
                .extracting(TestClient.Event::type)
                .containsExactly(EventType.ACCEPTED, EventType.CANCELLED);
    }

    @Test
    void missingFieldsAreRefused() {
        client.sendRequests(resizeBlock(TestFrames.encodeOrder(ALPHA_ACCOUNT, 1), -1));

        client.assertClosedWith(ErrorCode.MALFORMED_FRAME, "NewOrder has blockLength");
    }

    private static byte[] resizeBlock(byte[] message, int extraLength) {
        byte[] resized = Arrays.copyOf(message, message.length + extraLength);
        new MessageHeaderEncoder()
                .wrap(new UnsafeBuffer(resized), 0)
                .blockLength(resized.length - MessageHeaderEncoder.ENCODED_LENGTH)
                .version(LATER_VERSION);
        return resized;
    }
}
