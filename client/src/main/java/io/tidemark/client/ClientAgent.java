package io.tidemark.client;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.CoreListener;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.ResumePoint;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.decode.WarningMerger;
import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.client.flow.WaitingRequest;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.UserNames;
import io.tidemark.protocol.warning.WarningUpdate;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.UserNameDecoder;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ClientCore} on its own thread, and turns its responses into futures. Any thread may submit. */
final class ClientAgent implements CoreListener, AdminCaller {
    private static final long POLL_TIMEOUT_MS = 50;

    /** Covers a failover of a group that a caller can do without. */
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(3);

    /** Work for the I/O thread, the future that fails if it cannot run, and the quota of which it holds a permit until then. */
    private record Submission(CompletableFuture<?> response, Consumer<ClientCore> action, Semaphore quota) {}

    private final PendingRequests<OrderEvent> orderRequests = new PendingRequests<>();
    private final PendingRequests<Reason> commands = new PendingRequests<>();
    private final PendingRequests<byte[]> adminCalls = new PendingRequests<>();
    private final LiveOrders liveOrders = new LiveOrders();
    private final UserNames userNames = new UserNames();
    private final CountDownLatch sessionsOpened = new CountDownLatch(1);
    private final CompletableFuture<@Nullable Void> termination = new CompletableFuture<>();
    private final Thread thread = new Thread(this::runEventLoop, "tidemark-client");
    private final Queue<Submission> submissions = new ConcurrentLinkedQueue<>();

    // Each kind of submission has its own bound, so that a flood of orders keeps out neither a cancel nor a cancel-all.
    private final Semaphore newOrderQuota;
    private final Semaphore commandQuota;
    private final Semaphore callQuota;

    private final List<GatewayBacklog> backlogsByGateway;
    /** The backlogs that may have requests. */
    private final List<GatewayBacklog> activeBacklogs = new ArrayList<>();

    private final Duration requestTimeout;
    private final DirectoryCache directory;
    private final EventListener listener;
    private final EventProgress progress;
    private final ClientCore core;
    private final GatewayMonitor monitor;
    private final ContractWatcher contractWatcher;
    private final WarningMerger warnings;
    private final MoveFollower moves;

    /** By gateway, a position that the resume point lacks, because an event before it waits for another gateway. */
    private final Map<Integer, Long> heldPositions = new HashMap<>();

    private int subscribedGatewayCount;
    private Set<Integer> awaitedGateways = Set.of();
    private volatile boolean isClosed;
    private volatile @Nullable Throwable failure;

    ClientAgent(ClientConfig config, SessionOptions options, DirectoryCache directory, EventListener listener)
            throws IOException {
        this.directory = directory;
        this.listener = listener;
        requestTimeout = config.requestTimeout();
        newOrderQuota = new Semaphore(config.queueCapacity());
        commandQuota = new Semaphore(config.queueCapacity());
        callQuota = new Semaphore(Math.max(config.queueCapacity(), getLayout().getGroupCount()));
        ClientConfig gatewayConfig =
                config.withQueueCapacity(Math.min(2 * config.queueCapacity(), ClientConfig.MAX_QUEUE_CAPACITY));
        core = new ClientCore(
                group -> group < getLayout().gatewayCount() ? gatewayConfig : config,
                options,
                directory.getDirectory(),
                this);
        backlogsByGateway = IntStream.range(0, getLayout().gatewayCount())
                .mapToObj(gateway -> new GatewayBacklog(
                        core, gateway, config.queueCapacity(), requestTimeout.toNanos(), activeBacklogs::add))
                .toList();
        monitor = new GatewayMonitor(core, listener);
        contractWatcher = new ContractWatcher(directory, listener);
        warnings = new WarningMerger(listener::onWarning);
        progress = new EventProgress(options.resumePoint());
        moves = new MoveFollower(core, directory, progress, listener, requestTimeout);
    }

    /**
     * Starts the thread, subscribes to the first {@code subscribedGatewayCount} gateways, and waits for the sessions with
     * {@code awaitedGateways}, but not for one that is unavailable.
     */
    void start(int subscribedGatewayCount, Set<Integer> awaitedGateways) throws InterruptedIOException {
        this.subscribedGatewayCount = subscribedGatewayCount;
        this.awaitedGateways = awaitedGateways;
        IntStream.range(0, subscribedGatewayCount).forEach(core::openSession);
        thread.setDaemon(true);
        thread.start();
        try {
            if (!awaitedGateways.isEmpty()) {
                sessionsOpened.await(requestTimeout.toNanos(), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException interrupt) {
            Thread.currentThread().interrupt();
            close();
            throw new InterruptedIOException("interrupted while connecting");
        }
    }

    AccountRouter getRouter() {
        return moves.router;
    }

    CompletableFuture<OrderEvent> submitNewOrder(
            Directory.Account account, Order order, PendingRequests.Sender sender) {
        int gateway = account.gateway();
        var request = orderRequests.createRequest(gateway, createTimeout(gateway, requestTimeout), sender);
        WaitingRequest.Route route = createRoute(account, order.contract());
        submit(new Submission(
                request.response,
                unused -> {
                    moves.onRequest(gateway);
                    backlogsByGateway.get(gateway).addNewOrder(request, route, order);
                },
                newOrderQuota));
        return request.response;
    }

    CompletableFuture<OrderEvent> submitReplace(
            Directory.Account account, long orderId, long quantity, BigDecimal price, long wirePrice) {
        int gateway = account.gateway();
        var request = createOrderChange(
                account, orderId, target -> target.sendReplace(gateway, account.index(), orderId, quantity, wirePrice));
        Consumer<ClientCore> action = unused -> {
            String contract = liveOrders.findContract(account.name(), orderId);
            WaitingRequest.Route route = createRoute(account, contract);
            if (contract == null) {
                var reduction = createOrderChange(
                        account,
                        orderId,
                        target -> target.sendReduction(gateway, account.index(), orderId, quantity, wirePrice));
                backlogsByGateway.get(gateway).addUnknownReplace(request, reduction, route, orderId);
            } else {
                boolean isReduction =
                        liveOrders.recordReplace(account.name(), orderId, quantity, price, request.response);
                backlogsByGateway
                        .get(gateway)
                        .addReplace(
                                request,
                                route,
                                orderId,
                                isReduction,
                                () -> liveOrders.isReduction(account.name(), orderId, quantity, price));
            }
        };
        submit(new Submission(request.response, action, commandQuota));
        return request.response;
    }

    CompletableFuture<OrderEvent> submitCancel(Directory.Account account, long orderId, PendingRequests.Sender sender) {
        var request = createOrderChange(account, orderId, sender);
        submit(new Submission(
                request.response,
                unused -> backlogsByGateway
                        .get(account.gateway())
                        .addCancel(request, createRoute(account, null), orderId),
                commandQuota));
        return request.response;
    }

    private WaitingRequest.Route createRoute(Directory.Account account, @Nullable String contract) {
        GroupLayout layout = getLayout();
        int member = account.member().index();
        int engineGroup = contract == null
                ? GrantedWindow.UNKNOWN_GROUP
                : layout.getEngineGroup(directory.resolveContract(contract).engine());
        return new WaitingRequest.Route(
                member, account.index(), engineGroup, layout.getShardGroup(layout.getOwnerShard(member)));
    }

    /** Creates a cancel or a replace, whose response waits for the order's engine. */
    private PendingRequests<OrderEvent>.Request createOrderChange(
            Directory.Account account, long orderId, PendingRequests.Sender sender) {
        var expiry = new PendingRequests.Timeout(requestTimeout, () -> describeAwaitedGroup(account, orderId));
        return orderRequests.createRequest(account.gateway(), expiry, sender);
    }

    CompletableFuture<Reason> submitMassCancel(Directory.Account account, PendingRequests.Sender sender) {
        int gateway = account.gateway();
        var request = commands.createRequest(gateway, createTimeout(gateway, requestTimeout), sender);
        submit(new Submission(
                request.response,
                unused -> backlogsByGateway.get(gateway).addMassCancel(request, account.index()),
                commandQuota));
        return request.response;
    }

    CompletableFuture<Reason> submitCommand(int group, Duration extraTimeout, PendingRequests.Sender sender) {
        return submitRequest(
                commands.createRequest(group, createTimeout(group, requestTimeout.plus(extraTimeout)), sender),
                commandQuota);
    }

    /** Runs {@code task} on the I/O thread, once the core has all requests that were submitted before. */
    <T> CompletableFuture<T> submitTask(Function<ClientCore, T> task) {
        var result = new CompletableFuture<T>();
        Consumer<ClientCore> action = target -> {
            backlogsByGateway.forEach(GatewayBacklog::sendAllRequests);
            result.complete(task.apply(target));
        };
        submit(new Submission(result, action, callQuota));
        return result;
    }

    @Override
    public GroupLayout getLayout() {
        return directory.getDirectory().getLayout();
    }

    @Override
    public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
        return submitCall(group, request, createTimeout(group, timeout));
    }

    @Override
    public <R> CompletableFuture<R> callIfAvailable(int group, AdminRequest<R> request, Duration timeout) {
        PendingRequests.Expiry timeoutExpiry = createTimeout(group, timeout);
        return submitCall(
                group,
                request,
                elapsedNs -> core.isGroupUnavailable(group, LEADER_TIMEOUT)
                        ? "no leader of " + core.describeGroup(group)
                        : timeoutExpiry.findCause(elapsedNs));
    }

    ResumePoint getResumePoint() {
        return progress.createResumePoint(directory.getDirectory().getClusterId());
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
        OrderEvent event = OrderEvent.decode(message, directory.getDirectory(), userNames);
        moves.sequencer.addEvent(
                gateway,
                findAccount(message.account()),
                event.sequence(),
                isCurrent -> deliverEvent(event, requestId, isCurrent));
    }

    private void deliverEvent(OrderEvent event, long requestId, boolean isCurrent) {
        if (isCurrent) {
            liveOrders.applyEvent(event);
            progress.deliverEvent(event, listener);
            orderRequests.removeRequest(requestId).ifPresent(response -> response.complete(event));
        } else {
            orderRequests
                    .removeRequest(requestId)
                    .ifPresent(response -> response.completeExceptionally(new OutcomeUnknownException(
                            "account " + event.account() + " has moved, and a snapshot replaces the response", null)));
        }
    }

    @Override
    public void onMoveNotice(int gateway, MoveNoticeDecoder notice) {
        if (notice.isDeparture() != Flag.TRUE) {
            moves.onArrival(gateway, notice);
        }
    }

    private Directory.Account findAccount(int account) {
        return Objects.requireNonNull(directory.getDirectory().findAccount(account));
    }

    @Override
    public void onUserName(UserNameDecoder message) {
        userNames.addName(message);
    }

    @Override
    public void onRequestResult(int group, long requestId, Reason reason) {
        if (reason == Reason.ACCOUNT_MOVED) {
            Stream.of(commands, orderRequests)
                    .forEach(requests -> requests.removeRequest(requestId)
                            .ifPresent(response ->
                                    response.completeExceptionally(new AccountRouter.AccountMovedException())));
            return;
        }
        commands.removeRequest(requestId).ifPresent(response -> response.complete(reason));
        orderRequests
                .removeRequest(requestId)
                .ifPresent(response -> response.completeExceptionally(
                        reason == Reason.UNKNOWN_CONTRACT
                                ? new RequestNotSentException(
                                        "cancelAtEngines retracted the order before it reached its gateway", null)
                                : new InvalidInputException(
                                        "the gateway refused the request: " + Codes.getCode(reason))));
    }

    @Override
    public void onTransferResult(long requestId, Reason reason) {
        commands.removeRequest(requestId).ifPresent(response -> response.complete(reason));
    }

    @Override
    public void onAdminReply(long requestId, AdminStatus status, byte[] body) {
        adminCalls.removeRequest(requestId).ifPresent(response -> {
            if (status == AdminStatus.OK) {
                response.complete(body);
            } else {
                response.completeExceptionally(new InvalidInputException(new String(body, StandardCharsets.UTF_8)));
            }
        });
    }

    @Override
    public void onResumeGap(int gateway, int accountCount) {
        moves.sequencer.onGap(gateway);
        // The arrival of an account that has left the gateway shows whether the gap has events of it.
        if (accountCount > 0) {
            liveOrders.clearOrders();
            listener.onGap(gateway);
        }
    }

    @Override
    public void onAccountSnapshot(int gateway, AccountSnapshotDecoder snapshot) {
        if (moves.sequencer.tryApplySnapshot(findAccount(snapshot.account()), snapshot.lastSequence())) {
            listener.onSnapshot(AccountSnapshot.decode(snapshot, directory.getDirectory()));
        }
    }

    @Override
    public boolean receivesWarnings() {
        return true;
    }

    @Override
    public void onWarnings(int gateway, WarningUpdate update) {
        warnings.applyUpdate(gateway, update);
    }

    @Override
    public boolean isAccountKnown(int account) {
        return directory.getDirectory().findAccount(account) != null;
    }

    @Override
    public boolean isContractKnown(int contract) {
        return contract < directory.getDirectory().getContracts().size();
    }

    @Override
    public void onDirectory(Directory reloaded) {
        directory.addDirectory(reloaded);
    }

    @Override
    public void onEventPosition(int gateway, long position) {
        moves.sequencer.onPosition(gateway, position);
        if (heldPositions.isEmpty() && !moves.sequencer.isHolding(gateway)) {
            progress.advancePosition(gateway, position);
        } else {
            heldPositions.put(gateway, position);
        }
        monitor.updateGateway(gateway);
    }

    /** While any position is held, the sequence numbers identify the delivered events. */
    private void followMoves() {
        moves.poll();
        if (heldPositions.keySet().stream().anyMatch(moves.sequencer::isHolding)) {
            progress.recordInterruptedBatch();
        } else {
            heldPositions.forEach(progress::advancePosition);
            heldPositions.clear();
        }
    }

    private <R> CompletableFuture<R> submitCall(int group, AdminRequest<R> request, PendingRequests.Expiry expiry) {
        Objects.checkIndex(group, getLayout().getGroupCount());
        return submitRequest(
                        adminCalls.createRequest(group, expiry, target -> target.sendAdminCall(group, request)),
                        callQuota)
                .thenApplyAsync(body -> AdminJson.readResult(body, request));
    }

    private PendingRequests.Expiry createTimeout(int group, Duration timeout) {
        return new PendingRequests.Timeout(timeout, () -> core.describeGroup(group));
    }

    private String describeAwaitedGroup(Directory.Account account, long orderId) {
        if (!core.isSessionResponsive(account.gateway())) {
            return core.describeGroup(account.gateway());
        }
        String contract = liveOrders.findContract(account.name(), orderId);
        String engine = contract == null
                ? "the engine"
                : getLayout()
                        .getGroupName(getLayout()
                                .getEngineGroup(
                                        directory.resolveContract(contract).engine()));
        return engine + " of order " + orderId + "; its gateway is responding";
    }

    private <T> CompletableFuture<T> submitRequest(PendingRequests<T>.Request request, Semaphore quota) {
        submit(new Submission(request.response, request::sendTo, quota));
        return request.response;
    }

    private void submit(Submission submission) {
        if (!submission.quota().tryAcquire()) {
            submission
                    .response()
                    .completeExceptionally(new RequestNotSentException("the submission queue is full", null));
            return;
        }
        submissions.add(submission);
        if (isClosed) {
            failSubmissions();
        } else {
            core.wakeUp();
        }
    }

    private void runEventLoop() {
        try (core) {
            long nextExpiryNs = System.nanoTime();
            boolean isExpiring = false;
            while (!isClosed) {
                boolean isIdle = sendSubmissions() && !isExpiring;
                long timeoutMs = activeBacklogs.stream().anyMatch(GatewayBacklog::isPaced) ? 1 : POLL_TIMEOUT_MS;
                core.poll(isIdle ? timeoutMs : 0);
                followMoves();
                updateGateways();
                long nowNs = System.nanoTime();
                if (isExpiring || nowNs - nextExpiryNs >= 0) {
                    nextExpiryNs = nowNs + TimeUnit.MILLISECONDS.toNanos(POLL_TIMEOUT_MS);
                    isExpiring = !orderRequests.expireRequests(nowNs, (group, requestId) -> {});
                    isExpiring |= !commands.expireRequests(nowNs, (group, requestId) -> {});
                    isExpiring |= !adminCalls.expireRequests(nowNs, core::abandonAdminCall);
                    if (subscribedGatewayCount > 0) {
                        contractWatcher.reportChanges(core.getContractVersion());
                    }
                }
            }
        } catch (IOException | RuntimeException | Error error) {
            failure = error;
        }
        finishRequests();
    }

    private void updateGateways() {
        for (int gateway = 0; gateway < subscribedGatewayCount; gateway++) {
            if (core.isGroupActive(gateway)) {
                monitor.updateGateway(gateway);
            }
        }
        if (sessionsOpened.getCount() > 0 && monitor.hasReported(awaitedGateways)) {
            sessionsOpened.countDown();
        }
    }

    /** Returns false if a {@link TimeSlice} has ended before its requests. */
    private boolean sendSubmissions() {
        activeBacklogs.removeIf(backlog -> !backlog.poll());
        var slice = new TimeSlice();
        while (!submissions.isEmpty() && slice.tryContinue()) {
            // A thread that closes the client also takes submissions.
            Submission request = submissions.poll();
            if (request != null) {
                request.quota().release();
                request.action().accept(core);
            }
        }
        core.flush();
        return !slice.isExhausted() && activeBacklogs.stream().noneMatch(GatewayBacklog::isPollDue);
    }

    private void finishRequests() {
        progress.recordInterruptedBatch();
        isClosed = true;
        Throwable cause = failure;
        moves.router.close(new RequestNotSentException(describeClosure(), cause));
        failSubmissions();
        var unknown = new OutcomeUnknownException(describeClosure(), cause);
        List.of(orderRequests, commands, adminCalls).forEach(requests -> requests.failAll(unknown));
        backlogsByGateway.forEach(backlog -> backlog.failAll(new RequestNotSentException(describeClosure(), cause)));
        sessionsOpened.countDown();
        if (cause == null) {
            termination.complete(null);
        } else {
            termination.completeExceptionally(cause);
        }
    }

    private void failSubmissions() {
        for (var request = submissions.poll(); request != null; request = submissions.poll()) {
            request.quota().release();
            request.response().completeExceptionally(new RequestNotSentException(describeClosure(), failure));
        }
    }

    private String describeClosure() {
        return failure == null ? "the client is closed" : "the client has failed: " + failure;
    }
}
