package io.tidemark.server.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.net.FrameSink;
import io.tidemark.server.config.address.Incarnations;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerHandshakeTest {
    private static final PeerIdentity INITIATOR = createIdentity(0, 1, 1, "secret");
    private static final PeerIdentity ACCEPTOR = createIdentity(1, 1, 1, "secret");

    static PeerIdentity createIdentity(int node, long clusterId, long openingDigest, String secret) {
        return new PeerIdentity(
                node,
                new Incarnations(new int[6]),
                clusterId,
                openingDigest,
                new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
    }

    @Test
    void nodesOfOneClusterAuthenticateEachOtherButARecordingDoesNot() throws ProtocolException {
        End initiator = new End(INITIATOR, 1);
        assertThat(runHandshake(initiator, new End(ACCEPTOR, PeerHandshake.UNKNOWN_NODE)))
                .isTrue();

        End secondAcceptor = new End(ACCEPTOR, PeerHandshake.UNKNOWN_NODE);
        assertThat(secondAcceptor.receiveFrame(initiator, 0)).isFalse();
        assertThatThrownBy(() -> secondAcceptor.receiveFrame(initiator, 1)).hasMessageContaining("peer_secret");
        assertThatThrownBy(() -> secondAcceptor.receiveFrame(secondAcceptor, 1)).hasMessageContaining("peer_secret");
    }

    @ParameterizedTest
    @CsvSource({
        "1, 2, 1, secret, cluster_id",
        "1, 1, 2, secret, exchange file",
        "1, 1, 1, other, peer_secret",
        "2, 1, 1, secret, expects node 1"
    })
    void mismatchIsRefusedWithItsCause(
            int node, long clusterId, long openingDigest, String secret, String expectedMessage) {
        End acceptor = new End(createIdentity(node, clusterId, openingDigest, secret), PeerHandshake.UNKNOWN_NODE);

        assertThatThrownBy(() -> runHandshake(new End(INITIATOR, 1), acceptor))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void replacedProcessIsRefusedOnceItsSuccessorHasConnected() throws ProtocolException {
        PeerIdentity peer = createIdentity(1, 1, 1, "secret");
        PeerIdentity successor = createIdentity(0, 1, 1, "secret");
        PeerIdentity stranger = createIdentity(0, 1, 1, "other");
        successor.incarnations().raiseIncarnation(0, 1);
        stranger.incarnations().raiseIncarnation(0, 2);
        End openEnd = new End(peer, PeerHandshake.UNKNOWN_NODE);
        assertThat(runHandshake(new End(INITIATOR, 1), openEnd)).isTrue();
        assertThatThrownBy(() -> runHandshake(new End(peer, 0), new End(stranger, PeerHandshake.UNKNOWN_NODE)))
                .hasMessageContaining("peer_secret");
        openEnd.handshake.checkIsNotReplaced();

        assertThat(runHandshake(new End(successor, 1), new End(peer, PeerHandshake.UNKNOWN_NODE)))
                .isTrue();

        assertThatThrownBy(openEnd.handshake::checkIsNotReplaced).hasMessageContaining("replaced its incarnation 0");
        assertThatThrownBy(() -> runHandshake(new End(INITIATOR, 1), new End(peer, PeerHandshake.UNKNOWN_NODE)))
                .hasMessageContaining("replaced its incarnation 0");
        assertThatThrownBy(() -> runHandshake(new End(peer, 0), new End(INITIATOR, PeerHandshake.UNKNOWN_NODE)))
                .hasMessageContaining("replaced this process");
    }

    private static boolean runHandshake(End initiator, End acceptor) throws ProtocolException {
        return !acceptor.receiveFrame(initiator, 0)
                && !initiator.receiveFrame(acceptor, 0)
                && initiator.receiveFrame(acceptor, 1)
                && acceptor.receiveFrame(initiator, 1);
    }

    private static final class End implements FrameSink {
        private final List<DirectBuffer> sentFrames = new ArrayList<>();
        private final PeerHandshake handshake;

        End(PeerIdentity identity, int remoteNode) {
            handshake = new PeerHandshake(identity, remoteNode, this);
        }

        boolean receiveFrame(End sender, int index) throws ProtocolException {
            DirectBuffer frame = sender.sentFrames.get(index);
            return handshake.onFrame(frame, 0, frame.capacity());
        }

        @Override
        public boolean canSend() {
            return true;
        }

        @Override
        public boolean send(DirectBuffer buffer, int offset, int length) {
            return sentFrames.add(new UnsafeBuffer(buffer, offset, length));
        }
    }
}
