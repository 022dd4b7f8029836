package io.tidemark.benchmarks.floor;

import static java.net.StandardSocketOptions.TCP_NODELAY;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Syncs whatever has arrived from the leader, then acknowledges the count of bytes synced so far. */
final class FloorFollower {
    private FloorFollower() {}

    /** Returns when the leader disconnects. */
    static void followLeader(ServerSocketChannel listener, FloorLog log) throws IOException {
        ByteBuffer input = ByteBuffer.allocateDirect(FloorLog.MAX_APPEND_LENGTH);
        ByteBuffer acknowledgement = ByteBuffer.allocateDirect(Long.BYTES);
        try (SocketChannel leader = listener.accept().setOption(TCP_NODELAY, true)) {
            long position = 0;
            while (Sockets.tryRead(leader, input.clear())) {
                position += input.position();
                log.appendDurably(input.flip());
                Sockets.writeUnlessClosed(leader, acknowledgement.clear().putLong(0, position));
            }
        }
    }
}
