package io.tidemark.client.core;

import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.client.flow.OrderBacklog;
import io.tidemark.client.queue.CallQueue;
import io.tidemark.client.queue.RequestQueue;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.admin.AdminCodec;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.CancelOrderEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.MassCancelEncoder;
import io.tidemark.protocol.wire.NewOrderEncoder;
import io.tidemark.protocol.wire.ReplaceOrderEncoder;
import io.tidemark.protocol.wire.SelfMatchAction;
import io.tidemark.protocol.wire.SetMarkEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Selector;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.agrona.collections.ArrayUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A client without a thread of its own. It connects to a group at its first use, follows its leader, retransmits
 * until each request is answered, and resumes the events where they stopped. It never gives up on a request, so
 * timeouts are the caller's decision.
 *
 * <p>A {@code send} method only queues, and returns a request id or {@link #QUEUE_FULL}. The ids of the orders and
 * marks to one group are consecutive. {@link #flush} coalesces what is queued for a group into one write. Only one
 * thread may call, except for {@link #wakeUp}; it must call {@link #poll} at least once a second.
 */
public final class ClientCore implements Closeable {
    /** Back pressure: the request was not queued. */
    public static final long QUEUE_FULL = RequestQueue.QUEUE_FULL;

    /** Transfers and admin calls have the ids below. */
    static final long MIN_CLIENT_ID = 1L << 48;

    /** A shorter backlog is only delayed, as at a node that has just started. */
    private static final int BURST_COUNT = 8_192;

    private static final long TIMER_INTERVAL_MS = 10;

    /** A selector waits in whole milliseconds, which is too long while a write is deferred. */
    private static final long DEFERRED_WRITE_POLL_NS = 20_000;

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[SessionProtocol.MAX_REQUEST_FRAME_LENGTH]);
    private final NewOrderEncoder newOrder = new NewOrderEncoder();
    private final CancelOrderEncoder cancelOrder = new CancelOrderEncoder();
    private final ReplaceOrderEncoder replaceOrder = new ReplaceOrderEncoder();
    private final MassCancelEncoder massCancel = new MassCancelEncoder();
    private final SetMarkEncoder setMark = new SetMarkEncoder();
    private final IntFunction<ClientConfig> configByGroup;
    private final SessionOptions options;
    private final Directory directory;
    private final CoreListener listener;
    private final Selector selector;
    private final AddressBook addressBook;
    private final @Nullable GroupSession[] sessionsByGroup;
    private final Map<Integer, GrantedWindow> windowsByGroup = new HashMap<>();
    /** See {@link #isGroupActive}. */
    private final BitSet activeGroups = new BitSet();

    private final AtomicBoolean isWakeUpPending = new AtomicBoolean();
    private volatile boolean isSelecting;
    private GroupSession[] sessions = {};
    private long lastCallId;
    private boolean hasDeferredRequests;
    private long nextTimerNs = System.nanoTime();

    /** {@code configByGroup} lets one core act as members at the gateways and as an operator elsewhere. */
    public ClientCore(
            IntFunction<ClientConfig> configByGroup, SessionOptions options, Directory directory, CoreListener listener)
            throws IOException {
        ResumePoint resumePoint = options.resumePoint();
        if (resumePoint != null && resumePoint.clusterId() != directory.getClusterId()) {
            throw new InvalidInputException(String.format(
                    Locale.ROOT,
                    "resumePoint belongs to cluster %016x, not %016x",
                    resumePoint.clusterId(),
                    directory.getClusterId()));
        }
        this.configByGroup = configByGroup;
        this.options = options;
        this.directory = directory;
        this.listener = listener;
        sessionsByGroup = new GroupSession[directory.getLayout().getGroupCount()];
        selector = Selector.open();
        addressBook = new AddressBook(directory, selector, listener::onDirectory);
    }

    public GroupLayout getLayout() {
        return directory.getLayout();
    }

    /** Opens a session before the first request to {@code group}. At a gateway this subscribes to its events. */
    public void openSession(int group) {
        getSession(group).requireSession();
    }

    public boolean isSessionOpen(int group) {
        return getSession(group).isOpen();
    }

    /**
     * Makes the session with {@code gateway} use its window, and must precede its opening. All new orders and replaces must then pass the
     * returned backlog, which refuses them after {@code timeoutNs} at the latest.
     */
    public OrderBacklog createBacklog(int gateway, long timeoutNs) {
        return new OrderBacklog(windowsByGroup.computeIfAbsent(gateway, this::createWindow), BURST_COUNT, timeoutNs);
    }

    /** Returns whether the session with {@code group} is open, and its leader has sent something in the last second. */
    public boolean isSessionResponsive(int group) {
        return isSessionOpen(group) && getSession(group).getTracker().isLeaderResponsive();
    }

    /** Asks the leader of {@code group} for its directory, which {@link CoreListener#onDirectory} receives. */
    public void requestDirectory(int group) {
        getSession(group).getTracker().requestDirectory();
    }

    /** Returns whether the session with {@code group} may have changed since the latest {@link #flush}. */
    public boolean isGroupActive(int group) {
        return activeGroups.get(group);
    }

    /** Returns the highest {@link Directory#getContractVersion} that a connected node has reported. */
    public long getContractVersion() {
        long version = 0;
        for (GroupSession session : sessions) {
            version = Math.max(version, session.getTracker().getContractVersion());
        }
        return version;
    }

    /** Returns whether the connections to most replicas have failed, or no replica has led for {@code leaderTimeout}. */
    public boolean isGroupUnavailable(int group, Duration leaderTimeout) {
        return getSession(group).getTracker().isUnavailable(leaderTimeout.toNanos());
    }

    /** Returns the id that the next order request or mark to {@code group} gets. */
    public long getNextRequestId(int group) {
        return getSession(group).getRequests().getTailId();
    }

    /** Returns the id below which {@code group} is known to have applied the order requests or marks. */
    public long getAppliedRequestId(int group) {
        return getSession(group).getRequests().getAppliedId();
    }

    /** {@code price} is {@code Messages.NO_PRICE} for a market order. */
    public long sendOrder(
            int gateway,
            int account,
            long orderId,
            int contract,
            Side side,
            Effect effect,
            long quantity,
            long price,
            TimeInForce timeInForce) {
        return sendOrder(
                gateway,
                account,
                orderId,
                contract,
                side,
                effect,
                quantity,
                price,
                timeInForce,
                0,
                SelfMatchAction.CANCEL_RESTING);
    }

    /** {@code selfMatchId} is 0 for none. */
    public long sendOrder(
            int gateway,
            int account,
            long orderId,
            int contract,
            Side side,
            Effect effect,
            long quantity,
            long price,
            TimeInForce timeInForce,
            int selfMatchId,
            SelfMatchAction selfMatchAction) {
        RequestQueue queue = getRequests(gateway);
        long requestId = queue.reserveId();
        if (requestId != QUEUE_FULL) {
            queue.append(newOrder)
                    .orderId(orderId)
                    .quantity(quantity)
                    .price(price)
                    .account(account);
            newOrder.contract(contract).side(side).effect(effect).timeInForce(timeInForce);
            newOrder.selfMatchId(selfMatchId).selfMatchAction(selfMatchAction);
        }
        return requestId;
    }

    public long sendCancel(int gateway, int account, long orderId) {
        RequestQueue queue = getRequests(gateway);
        long requestId = queue.reserveId();
        if (requestId != QUEUE_FULL) {
            queue.append(cancelOrder).orderId(orderId).account(account);
        }
        return requestId;
    }

    public long sendReplace(int gateway, int account, long orderId, long quantity, long price) {
        return sendReplace(gateway, account, orderId, quantity, price, /* isReduceOnly= */ false);
    }

    /** Sends a replace that gets the result {@code INVALID_QUANTITY} unless it only lowers the quantity of a live order. */
    public long sendReduction(int gateway, int account, long orderId, long quantity, long price) {
        return sendReplace(gateway, account, orderId, quantity, price, /* isReduceOnly= */ true);
    }

    private long sendReplace(int gateway, int account, long orderId, long quantity, long price, boolean isReduceOnly) {
        RequestQueue queue = getRequests(gateway);
        long requestId = queue.reserveId();
        if (requestId != QUEUE_FULL) {
            queue.append(replaceOrder)
                    .orderId(orderId)
                    .quantity(quantity)
                    .price(price)
                    .account(account)
                    .reduceOnly(Messages.toFlag(isReduceOnly));
        }
        return requestId;
    }

    /** {@code account} and {@code contract} are -1, and {@code side} is {@code NULL_VAL}, to select all. */
    public long sendMassCancel(int gateway, int member, int account, int contract, Side side) {
        RequestQueue queue = getRequests(gateway);
        long requestId = queue.reserveId();
        if (requestId != QUEUE_FULL) {
            queue.append(massCancel)
                    .member(member)
                    .account(account)
                    .contract(contract)
                    .side(side);
        }
        return requestId;
    }

    /**
     * Stops delivering the unanswered new orders of the selected accounts of {@code member}, before a cancel-all at the engines. One
     * that {@code gateway} has not applied gets the result {@code UNKNOWN_CONTRACT} instead of an event. If one may be in transit, it returns what
     * the cancel-all must include.
     */
    public Optional<CancelRequest.Retraction> retractOrders(int gateway, int member, IntPredicate isAccountSelected) {
        RequestQueue queue = getRequests(gateway);
        return queue.retractOrders(member, isAccountSelected)
                ? Optional.of(new CancelRequest.Retraction(gateway, queue.getClientId(), queue.getWrittenEndId()))
                : Optional.empty();
    }

    /** A price outside the daily limits is refused with {@code PRICE_LIMIT}. */
    public long sendMark(int engineGroup, int contract, long price) {
        return sendMark(engineGroup, contract, price, /* allowOutsideLimits= */ false);
    }

    public long sendMark(int engineGroup, int contract, long price, boolean allowOutsideLimits) {
        RequestQueue queue = getRequests(engineGroup);
        long requestId = queue.reserveId();
        if (requestId != QUEUE_FULL) {
            queue.append(setMark)
                    .price(price)
                    .contract(contract)
                    .allowOutsideLimits(Messages.toFlag(allowOutsideLimits));
        }
        return requestId;
    }

    public long sendTransfer(int shardGroup, TransferType type, int member, long transferId, long amountCents) {
        var key = new CallQueue.TransferKey(type, member, transferId, amountCents);
        return getSession(shardGroup).requireSession().getCalls().addTransfer(++lastCallId, key)
                ? lastCallId
                : QUEUE_FULL;
    }

    public long sendAdminCall(int group, AdminRequest<?> request) {
        byte[] message = AdminCodec.encodeCall(++lastCallId, request);
        // A node closes a member's connection on a longer frame. Only a request that holds a command can be longer.
        if (!(request instanceof LedgerRequest.Submit
                        || request instanceof LedgerRequest.PreviewSettlement
                        || request instanceof LedgerRequest.CheckAccountLimits
                        || request instanceof LedgerRequest.IsSuperseded)
                && message.length > SessionProtocol.MAX_REQUEST_FRAME_LENGTH) {
            throw new InvalidInputException("the request has " + message.length + " bytes, and the maximum is "
                    + SessionProtocol.MAX_REQUEST_FRAME_LENGTH);
        }
        activeGroups.set(group);
        return getSession(group).getCalls().addCall(lastCallId, message) ? lastCallId : QUEUE_FULL;
    }

    /** Stops retransmitting an admin call, and ignores its reply. */
    public void abandonAdminCall(int group, long requestId) {
        getSession(group).getCalls().removeCall(requestId);
    }

    /**
     * Writes the queued requests of every group whose leader is known, without blocking. At a high rate some are deferred
     * for up to 1 ms to share a packet, so call it again after each {@link #poll}, which then returns early.
     */
    public void flush() {
        long nowNs = System.nanoTime();
        hasDeferredRequests = false;
        for (int group = activeGroups.nextSetBit(0); group >= 0; group = activeGroups.nextSetBit(group + 1)) {
            boolean isDeferred = getSession(group).flush(frame, nowNs);
            activeGroups.set(group, isDeferred);
            hasDeferredRequests |= isDeferred;
        }
    }

    /**
     * Passes what has arrived to the listener, after waiting up to {@code timeoutMs} for it, and runs the timers.
     *
     * @return the number of connections that were ready
     * @throws SessionRefusedException if a node has refused this client for a permanent reason
     */
    public int poll(long timeoutMs) throws IOException {
        long nowNs = System.nanoTime();
        if (nowNs - nextTimerNs >= 0) {
            nextTimerNs = nowNs + TimeUnit.MILLISECONDS.toNanos(TIMER_INTERVAL_MS);
            for (GroupSession session : sessions) {
                session.getTracker().runTimers(nowNs);
                session.getCalls().releaseDeferredCalls();
                session.onSelected();
            }
            addressBook.runTimers(nowNs);
        }
        if (hasDeferredRequests && timeoutMs > 0) {
            LockSupport.parkNanos(DEFERRED_WRITE_POLL_NS);
        }
        isSelecting = timeoutMs > 0 && !hasDeferredRequests;
        int readyCount = NodeConnection.pollAll(selector, isSelecting && !isWakeUpPending.get() ? timeoutMs : 0);
        isSelecting = false;
        isWakeUpPending.set(false);
        return readyCount;
    }

    /** Makes the current or the next {@link #poll} return at once. Any thread may call. It costs a system call only if a poll is waiting. */
    public void wakeUp() {
        if (!isWakeUpPending.get() && !isWakeUpPending.getAndSet(true) && isSelecting) {
            selector.wakeup();
        }
    }

    /** Describes the connections to {@code group}, for an error message. */
    public String describeGroup(int group) {
        return directory.getLayout().getGroupName(group) + " ("
                + getSession(group).getTracker().describeState() + ")";
    }

    @Override
    public void close() throws IOException {
        for (GroupSession session : sessions) {
            session.getTracker().close();
        }
        addressBook.close();
        selector.close();
    }

    private GrantedWindow createWindow(int gateway) {
        return new GrantedWindow(() -> getNextRequestId(gateway), () -> getAppliedRequestId(gateway));
    }

    private RequestQueue getRequests(int group) {
        return getSession(group).requireSession().getRequests();
    }

    private GroupSession getSession(int group) {
        GroupSession session = sessionsByGroup[group];
        return session == null ? addSession(group) : session;
    }

    private GroupSession addSession(int group) {
        var session = new GroupSession(
                group,
                configByGroup.apply(group),
                options,
                directory,
                addressBook,
                selector,
                activeGroups,
                listener,
                windowsByGroup.get(group));
        addressBook.addTracker(session.getTracker());
        sessionsByGroup[group] = session;
        sessions = ArrayUtil.add(sessions, session);
        nextTimerNs = System.nanoTime();
        return session;
    }
}
