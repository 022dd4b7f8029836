package io.tidemark.benchmarks.floor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.benchmarks.reference.Reservation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class FloorLeaderTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();

    @AfterEach
    void stopThreads() {
        threads.shutdownNow();
    }

    @Test
    void answersOnlyWhenTheRequestIsInTwoLogs(@TempDir Path leaderDirectory, @TempDir Path followerDirectory)
            throws Exception {
        var request = new UnsafeBuffer(new byte[Reservation.REQUEST_LENGTH]);
        Reservation.writeRequest(request, 0, 41, 42, 43, 44);
        Future<?> leaderTask;
        try (ServerSocketChannel leaderListener = openListener();
                ServerSocketChannel followerListener = openListener();
                ServerSocketChannel stalledListener = openListener();
                Socket client =
                        SocketChannel.open(leaderListener.getLocalAddress()).socket()) {
            List<SocketChannel> followers = List.of(connectTo(followerListener), connectTo(stalledListener));
            var leader = new FloorLeader(leaderListener, followers, new FloorLog(leaderDirectory), 1, 0);
            leaderTask = threads.submit(() -> {
                leader.serveClients();
                return null;
            });

            client.getOutputStream().write(request.byteArray());
            client.setSoTimeout(200);
            assertThatThrownBy(() -> client.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);

            Future<?> followerTask = threads.submit(() -> {
                FloorFollower.followLeader(followerListener, new FloorLog(followerDirectory));
                return null;
            });
            client.setSoTimeout(30_000);
            var response = new UnsafeBuffer(client.getInputStream().readNBytes(Reservation.RESPONSE_LENGTH));

            assertThat(Reservation.getRequestId(response, 0)).isEqualTo(41);
            for (Path directory : List.of(leaderDirectory, followerDirectory)) {
                assertThat(Files.readAllBytes(directory.resolve("log"))).containsSequence(request.byteArray());
            }
            followerTask.cancel(true);
        }
        leaderTask.get();
    }

    private static ServerSocketChannel openListener() throws IOException {
        return ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }

    private static SocketChannel connectTo(ServerSocketChannel listener) throws IOException {
        return Sockets.configureChannel(SocketChannel.open(listener.getLocalAddress()));
    }
}
