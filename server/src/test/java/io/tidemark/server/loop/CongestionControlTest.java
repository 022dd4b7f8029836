package io.tidemark.server.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
    @Test
    void acceptedConnectionInheritsReplacementOfBbr() throws IOException, NoSuchFieldException {
        try (var listener = ServerSocketChannel.open();
                var client = SocketChannel.open()) {
            CongestionControl.writeAlgorithm(listener, "bbr");
            assumeTrue(CongestionControl.readAlgorithm(listener).equals("bbr"), "this user cannot select BBR");

            CongestionControl.replaceBbr(listener);

            listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            client.connect(listener.getLocalAddress());
            try (SocketChannel accepted = listener.accept()) {
                assertThat(CongestionControl.readAlgorithm(accepted)).isIn("cubic", "reno");
            }
        }
    }

    @Test
    void otherAlgorithmIsKept() throws IOException, NoSuchFieldException {
        try (var channel = SocketChannel.open()) {
            CongestionControl.writeAlgorithm(channel, "reno");

            CongestionControl.replaceBbr(channel);

            assertThat(CongestionControl.readAlgorithm(channel)).isEqualTo("reno");
        }
    }
}
