package io.tidemark.client;

import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.Directory;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Follows the accounts that change their gateway: in the directory, in the routes of their requests and in the order of their events. */
final class MoveFollower implements EventSequencer.Output {
    /** A node counts a request for the directory as 250 frames. */
    private static final long RELOAD_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** An account may have left a gateway that is unavailable before the client's session with its new one had opened. */
    private static final long OUTAGE_RELOAD_INTERVAL_NS = TimeUnit.SECONDS.toNanos(5);

    final AccountRouter router;
    final EventSequencer sequencer = new EventSequencer(this);

    private final ClientCore core;
    private final DirectoryCache directory;
    private final EventProgress progress;
    private final EventListener listener;
    private final List<Directory.Account> arrivedAccounts = new ArrayList<>();

    /** The gateways whose gap the listener has been told of in this poll. */
    private final Set<Integer> reportedGateways = new HashSet<>();

    private long reloadTimeNs = System.nanoTime() - OUTAGE_RELOAD_INTERVAL_NS;

    MoveFollower(
            ClientCore core,
            DirectoryCache directory,
            EventProgress progress,
            EventListener listener,
            Duration requestTimeout) {
        this.core = core;
        this.directory = directory;
        this.progress = progress;
        this.listener = listener;
        router = new AccountRouter(directory, requestTimeout);
    }

    void onArrival(int gateway, MoveNoticeDecoder message) {
        Optional.ofNullable(sequencer.addArrival(gateway, message, directory.getDirectory()))
                .ifPresent(arrivedAccounts::add);
    }

    /** Follows each poll of the core. */
    void poll() {
        long nowNs = System.nanoTime();
        if (!arrivedAccounts.isEmpty()) {
            directory.addAccounts(arrivedAccounts);
            arrivedAccounts.clear();
        }
        sequencer.poll(nowNs);
        reportedGateways.clear();
        if (router.pollRoutes() && nowNs - reloadTimeNs >= RELOAD_INTERVAL_NS) {
            reloadDirectory(nowNs);
        }
    }

    /** Precedes a request to {@code gateway}. */
    void onRequest(int gateway) {
        long nowNs = System.nanoTime();
        if (nowNs - reloadTimeNs >= OUTAGE_RELOAD_INTERVAL_NS && !isConnected(gateway)) {
            reloadDirectory(nowNs);
        }
    }

    @Override
    public boolean isConnected(int gateway) {
        return core.isSessionResponsive(gateway);
    }

    @Override
    public void onMissingEvents(int gateway, Directory.Account account, AccountSnapshot snapshot) {
        if (!progress.hasDelivered(account.name(), snapshot.lastSequence() + 1)) {
            if (reportedGateways.add(gateway)) {
                listener.onGap(gateway);
            }
            listener.onSnapshot(snapshot);
        }
        router.abandonRequests(account, gateway);
    }

    /** Any one gateway may be behind, so each reload asks another. */
    private void reloadDirectory(long nowNs) {
        reloadTimeNs = nowNs;
        int[] gateways = IntStream.range(0, core.getLayout().gatewayCount())
                .filter(this::isConnected)
                .toArray();
        if (gateways.length > 0) {
            core.requestDirectory(gateways[ThreadLocalRandom.current().nextInt(gateways.length)]);
        }
    }
}
