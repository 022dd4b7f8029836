package io.tidemark.server.peer;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.PeerHelloDecoder;
import io.tidemark.protocol.wire.PeerHelloEncoder;
import io.tidemark.protocol.wire.PeerProofEncoder;
import java.net.ProtocolException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One end of the challenge and response with which two nodes prove that they know the peer secret, without sending it.
 *
 * <pre>
 * initiator                      acceptor
 *     PeerHello              --&gt;
 *                            &lt;-- PeerHello, PeerProof
 *     PeerProof, messages    --&gt;
 * </pre>
 *
 * A proof covers both nonces and its sender's side, so it can be neither replayed nor reflected.
 */
final class PeerHandshake {
    static final int UNKNOWN_NODE = -1;

    private static final int VERSION = 3;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final PeerIdentity identity;
    private final FrameSink sink;
    private final boolean isInitiator;
    private int remoteNode;
    private int remoteIncarnation;
    private byte[] localHello = {};
    private byte[] remoteHello = {};

    /** Initiates the handshake with {@code remoteNode}, or accepts one if that is {@link #UNKNOWN_NODE}. */
    PeerHandshake(PeerIdentity identity, int remoteNode, FrameSink sink) {
        this.identity = identity;
        this.remoteNode = remoteNode;
        this.sink = sink;
        this.isInitiator = remoteNode != UNKNOWN_NODE;
        if (isInitiator) {
            sendHello();
        }
    }

    boolean isInitiator() {
        return isInitiator;
    }

    /** Returns the other node, which is only a claim until the handshake is complete. */
    int getRemoteNode() {
        return remoteNode;
    }

    int getRemoteIncarnation() {
        return remoteIncarnation;
    }

    /** Handles the other end's next frame, and returns whether that end is now authenticated. */
    boolean onFrame(DirectBuffer buffer, int offset, int length) throws ProtocolException {
        byte[] frame = new byte[length];
        buffer.getBytes(offset, frame);
        if (remoteHello.length == 0) {
            onHello(frame);
            return false;
        }
        if (!MessageDigest.isEqual(frame, encodeProof(!isInitiator, remoteHello, localHello))) {
            throw new ProtocolException("it has a different peer_secret");
        }
        identity.incarnations().raiseIncarnation(remoteNode, remoteIncarnation);
        checkIsNotReplaced();
        if (isInitiator) {
            sendFrame(encodeProof(true, localHello, remoteHello));
        }
        return true;
    }

    /** Throws once this process knows a later incarnation of the other node. */
    void checkIsNotReplaced() throws ProtocolException {
        int incarnation = identity.incarnations().getIncarnation(remoteNode);
        if (remoteIncarnation < incarnation) {
            throw new ProtocolException("incarnation " + incarnation + " has replaced its incarnation "
                    + remoteIncarnation + "; stop that process");
        }
    }

    private void onHello(byte[] frame) throws ProtocolException {
        DirectBuffer buffer = new UnsafeBuffer(frame);
        if (frame.length < Messages.HEADER_LENGTH + PeerHelloDecoder.sourceIncarnationEncodingOffset()
                || Messages.getTemplateId(buffer, 0) != PeerHelloDecoder.TEMPLATE_ID) {
            throw new ProtocolException("its first frame is not a PeerHello");
        }
        remoteHello = frame;
        PeerHelloDecoder hello = Messages.wrapDecoder(new PeerHelloDecoder(), buffer, 0);
        if (isInitiator) {
            checkHello(hello);
            return;
        }
        // The hello precedes the check, so that the initiator can report a mismatch too.
        remoteNode = hello.sourceNode();
        sendHello();
        checkHello(hello);
        sendFrame(encodeProof(false, localHello, remoteHello));
    }

    private void checkHello(PeerHelloDecoder hello) throws ProtocolException {
        if (hello.protocolVersion() != VERSION) {
            throw new ProtocolException("its protocol version is " + hello.protocolVersion() + ", not " + VERSION
                    + "; all nodes must run one release");
        }
        if (remoteHello.length < Messages.HEADER_LENGTH + PeerHelloDecoder.BLOCK_LENGTH) {
            throw new ProtocolException("its PeerHello has only " + remoteHello.length + " bytes");
        }
        if (hello.clusterId() != identity.clusterId()) {
            throw new ProtocolException(
                    "its cluster_id is %016x, not %016x".formatted(hello.clusterId(), identity.clusterId()));
        }
        if (hello.openingDigest() != identity.openingDigest()) {
            throw new ProtocolException("it has a different exchange file, group count or cluster-wide setting");
        }
        if (!isOtherNode() || hello.sourceNode() != remoteNode || hello.targetNode() != identity.node()) {
            throw new ProtocolException("it is node " + hello.sourceNode() + " and expects node " + hello.targetNode()
                    + ", so the topology files differ in their addresses");
        }
        int incarnation = identity.incarnations().getIncarnation(identity.node());
        if (hello.targetIncarnation() > incarnation) {
            throw new ProtocolException("incarnation " + hello.targetIncarnation()
                    + " has replaced this process, whose incarnation is " + incarnation + "; stop it");
        }
        remoteIncarnation = hello.sourceIncarnation();
        checkIsNotReplaced();
    }

    private boolean isOtherNode() {
        return remoteNode >= 0
                && remoteNode < identity.incarnations().getReplicaCount()
                && remoteNode != identity.node();
    }

    private void sendHello() {
        localHello = Messages.encode(
                new PeerHelloEncoder(),
                hello -> hello.protocolVersion(VERSION)
                        .sourceNode(identity.node())
                        .targetNode(remoteNode)
                        .clusterId(identity.clusterId())
                        .openingDigest(identity.openingDigest())
                        .nonceHigh(RANDOM.nextLong())
                        .nonceLow(RANDOM.nextLong())
                        .sourceIncarnation(identity.incarnations().getIncarnation(identity.node()))
                        .targetIncarnation(
                                isOtherNode() ? identity.incarnations().getIncarnation(remoteNode) : 0));
        sendFrame(localHello);
    }

    private byte[] encodeProof(boolean isFromInitiator, byte[] senderHello, byte[] receiverHello) {
        try {
            Mac mac = Mac.getInstance(identity.secret().getAlgorithm());
            mac.init(identity.secret());
            mac.update((byte) (isFromInitiator ? 1 : 0));
            mac.update(senderHello);
            byte[] code = mac.doFinal(receiverHello);
            return Messages.encode(new PeerProofEncoder(), proof -> proof.putMac(code, 0, code.length));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(
                    "cannot compute " + identity.secret().getAlgorithm(), e);
        }
    }

    private void sendFrame(byte[] frame) {
        sink.send(new UnsafeBuffer(frame), 0, frame.length);
    }
}
