package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.LogonEncoder;
import io.tidemark.protocol.wire.ProtocolErrorDecoder;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import javax.net.ssl.SSLContext;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/** A blocking TLS connection to a node, for what the client library never does: bad frames, and not reading. */
final class RawClient implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream input;

    RawClient(SSLContext tlsContext, String address) throws IOException {
        socket = tlsContext.getSocketFactory().createSocket();
        socket.setReceiveBufferSize(64 << 10);
        socket.setSoTimeout((int) TestCluster.TIMEOUT.toMillis());
        socket.connect(Endpoint.parse(address).resolveAddress());
        input = new DataInputStream(socket.getInputStream());
    }

    void sendLength(int length) throws IOException {
        new DataOutputStream(socket.getOutputStream()).writeInt(Integer.reverseBytes(length));
    }

    void sendFrame(byte[] frame) throws IOException {
        sendLength(frame.length);
        socket.getOutputStream().write(frame);
    }

    void sendLogon(String token) throws IOException {
        sendFrame(Messages.encode(
                new LogonEncoder(),
                logon -> logon.protocolVersion(SessionProtocol.VERSION)
                        .tokensCount(1)
                        .next()
                        .token(token)));
    }

    /** Skips the frames before the next one of the decoder's type. */
    <D extends MessageDecoderFlyweight> D readFrame(D decoder) throws IOException {
        while (true) {
            byte[] frame = new byte[Integer.reverseBytes(input.readInt())];
            input.readFully(frame);
            UnsafeBuffer buffer = new UnsafeBuffer(frame);
            if (Messages.getTemplateId(buffer, 0) == decoder.sbeTemplateId()) {
                return Messages.wrapDecoder(decoder, buffer, 0);
            }
        }
    }

    void assertClosedWith(ErrorCode expectedCode) throws IOException {
        assertThat(readFrame(new ProtocolErrorDecoder()).errorCode()).isEqualTo(expectedCode);
        assertThatThrownBy(input::readByte)
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(SocketTimeoutException.class);
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
