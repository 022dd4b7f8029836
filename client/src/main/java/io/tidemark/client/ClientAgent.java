package io.tidemark.client;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.CoreListener;
import io.tidemark.client.core.ResumePoint;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.Reason;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ClientCore} on its own thread, and turns its answers into futures. Any thread may submit. */
final class ClientAgent implements CoreListener, AdminCaller {
    private static final long POLL_TIMEOUT_MS = 50;

    private final PendingRequests<OrderEvent> orderRequests = new PendingRequests<>();
    private final PendingRequests<Reason> commands = new PendingRequests<>();
    private final PendingRequests<byte[]> adminCalls = new PendingRequests<>();
    private final Map<Integer, Long> eventPositions = new ConcurrentHashMap<>();
    private final Set<Integer> unopenedGateways = new HashSet<>();
    private final CountDownLatch sessionsOpened = new CountDownLatch(1);
    private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
    private final Thread thread = new Thread(this::runEventLoop, "tidemark-client");
    private final BlockingQueue<PendingRequests<?>.Request> submissions;
    private final Duration requestTimeout;
    private final DirectoryCache directory;
    private final EventListener listener;
    private final ClientCore core;
    private volatile boolean isClosed;
    private volatile @Nullable Throwable failure;

    ClientAgent(ClientConfig config, SessionOptions options, DirectoryCache directory, EventListener listener)
            throws IOException {
        this.directory = directory;
        this.listener = listener;
        requestTimeout = config.requestTimeout();
        submissions = new LinkedBlockingQueue<>(config.queueCapacity());
        core = new ClientCore(group -> config, options, directory.getDirectory(), this);
        if (options.resumePoint() != null) {
            eventPositions.putAll(options.resumePoint().positions());
        }
    }

    /** Starts the thread and waits for the sessions with {@code gateways}, but not for one that is unavailable. */
    void start(Set<Integer> gateways) throws InterruptedIOException {
        unopenedGateways.addAll(gateways);
        gateways.forEach(core::openSession);
        thread.setDaemon(true);
        thread.start();
        try {
            if (!gateways.isEmpty()) {
                sessionsOpened.await(requestTimeout.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            close();
            throw new InterruptedIOException("interrupted while connecting");
        }
    }

    CompletableFuture<OrderEvent> submitOrderRequest(int gateway, PendingRequests.Sender sender) {
        return submitRequest(orderRequests.createRequest(gateway, requestTimeout, sender));
    }

    CompletableFuture<Reason> submitCommand(int group, Duration extraTimeout, PendingRequests.Sender sender) {
        return submitRequest(commands.createRequest(group, requestTimeout.plus(extraTimeout), sender));
    }

    @Override
    public GroupLayout getLayout() {
        return directory.getDirectory().getLayout();
    }

    @Override
    public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
        Objects.checkIndex(group, getLayout().getGroupCount());
        return submitRequest(adminCalls.createRequest(group, timeout, target -> target.sendAdminCall(group, request)))
                .thenApplyAsync(body -> AdminJson.readResult(body, request));
    }

    ResumePoint getResumePoint() {
        return new ResumePoint(directory.getDirectory().getClusterId(), eventPositions);
    }

    CompletableFuture<?> getTermination() {
        return termination.copy();
    }

    boolean isClosed() {
        return isClosed;
    }

    void close() {
        isClosed = true;
        core.wakeUp();
        if (Thread.currentThread() != thread) {
            termination.handle((result, error) -> true).join();
        }
    }

    @Override
    public void onEvent(int gateway, long requestId, AccountEventDecoder message) {
        OrderEvent event = OrderEvent.decode(gateway, message, directory);
        listener.onEvent(event);
        orderRequests.removeRequest(requestId).ifPresent(answer -> answer.complete(event));
    }

    @Override
    public void onRequestResult(int group, long requestId, Reason reason) {
        commands.removeRequest(requestId).ifPresent(answer -> answer.complete(reason));
        orderRequests
                .removeRequest(requestId)
                .ifPresent(answer -> answer.completeExceptionally(
                        new InvalidInputException("the gateway refused the request: " + Codes.getCode(reason))));
    }

    @Override
    public void onTransferResult(long requestId, Reason reason) {
        commands.removeRequest(requestId).ifPresent(answer -> answer.complete(reason));
    }

    @Override
    public void onAdminReply(long requestId, AdminStatus status, byte[] body) {
        adminCalls.removeRequest(requestId).ifPresent(answer -> {
            if (status == AdminStatus.OK) {
                answer.complete(body);
            } else {
                answer.completeExceptionally(new InvalidInputException(new String(body, StandardCharsets.UTF_8)));
            }
        });
    }

    @Override
    public void onResumeGap(int gateway, int accountCount) {
        listener.onGap(gateway);
    }

    @Override
    public void onAccountSnapshot(int gateway, AccountSnapshotDecoder snapshot) {
        listener.onSnapshot(AccountSnapshot.decode(gateway, snapshot, directory));
    }

    @Override
    public void onEventPosition(int gateway, long position) {
        eventPositions.put(gateway, position);
        if (unopenedGateways.remove(gateway) && unopenedGateways.isEmpty()) {
            sessionsOpened.countDown();
        }
    }

    private <T> CompletableFuture<T> submitRequest(PendingRequests<T>.Request request) {
        if (!submissions.offer(request)) {
            request.answer.completeExceptionally(new RequestNotSentException("the submission queue is full", null));
        } else if (isClosed) {
            failSubmissions();
        } else {
            core.wakeUp();
        }
        return request.answer;
    }

    private void runEventLoop() {
        try (core) {
            long nextExpiryNs = System.nanoTime();
            while (!isClosed) {
                sendSubmissions();
                core.poll(POLL_TIMEOUT_MS);
                long nowNs = System.nanoTime();
                if (nowNs - nextExpiryNs >= 0) {
                    nextExpiryNs = nowNs + TimeUnit.MILLISECONDS.toNanos(POLL_TIMEOUT_MS);
                    orderRequests.expireRequests(nowNs, core, (group, requestId) -> {});
                    commands.expireRequests(nowNs, core, (group, requestId) -> {});
                    adminCalls.expireRequests(nowNs, core, core::abandonAdminCall);
                }
            }
        } catch (IOException | RuntimeException | Error error) {
            failure = error;
        }
        finishRequests();
    }

    private void sendSubmissions() {
        List<PendingRequests<?>.Request> requests = new ArrayList<>();
        submissions.drainTo(requests);
        requests.forEach(request -> request.sendTo(core));
        core.flush();
    }

    private void finishRequests() {
        isClosed = true;
        Throwable cause = failure;
        failSubmissions();
        var unknown = new OutcomeUnknownException(describeClosure(), cause);
        List.of(orderRequests, commands, adminCalls).forEach(requests -> requests.failAll(unknown));
        sessionsOpened.countDown();
        if (cause == null) {
            termination.complete(null);
        } else {
            termination.completeExceptionally(cause);
        }
    }

    private void failSubmissions() {
        for (var request = submissions.poll(); request != null; request = submissions.poll()) {
            request.answer.completeExceptionally(new RequestNotSentException(describeClosure(), failure));
        }
    }

    private String describeClosure() {
        return failure == null ? "the client is closed" : "the client has failed: " + failure;
    }
}
