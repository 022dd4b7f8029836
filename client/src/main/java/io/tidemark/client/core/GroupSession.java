package io.tidemark.client.core;

import io.tidemark.client.decode.WireEnums;
import io.tidemark.client.flow.GrantedWindow;
import io.tidemark.client.queue.CallQueue;
import io.tidemark.client.queue.RequestQueue;
import io.tidemark.client.queue.WritePacer;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.warning.WarningUpdate;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountSnapshotDecoder;
import io.tidemark.protocol.wire.AdminReplyDecoder;
import io.tidemark.protocol.wire.AdminStatus;
import io.tidemark.protocol.wire.EventBatchDecoder;
import io.tidemark.protocol.wire.MoveNoticeDecoder;
import io.tidemark.protocol.wire.OpenSessionEncoder;
import io.tidemark.protocol.wire.OrderWindowDecoder;
import io.tidemark.protocol.wire.RequestResultDecoder;
import io.tidemark.protocol.wire.ResumeGapDecoder;
import io.tidemark.protocol.wire.SessionOpenedDecoder;
import io.tidemark.protocol.wire.TransferResultDecoder;
import io.tidemark.protocol.wire.UserNameDecoder;
import io.tidemark.protocol.wire.WarningUpdateDecoder;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A client's conversation with one replica group, which continues across leaders and connections. */
final class GroupSession implements LeaderTracker.Listener {
    private enum State {
        /** Only admin calls have been made. They need no session, and one would subscribe to a gateway's events. */
        NOT_REQUIRED,
        CLOSED,
        OPENING,
        OPEN
    }

    private final EventBatchDecoder eventBatch = new EventBatchDecoder();
    private final AccountEventDecoder event = new AccountEventDecoder();
    private final RequestResultDecoder requestResult = new RequestResultDecoder();
    private final OrderWindowDecoder orderWindow = new OrderWindowDecoder();
    private final @Nullable GrantedWindow window;
    private final int group;
    private final BitSet activeGroups;
    private final boolean isGateway;
    private final SessionOptions.Mode mode;
    private final CoreListener listener;
    private final LeaderTracker tracker;
    private final RequestQueue requests;
    private final CallQueue calls;
    private final NameCheck nameCheck;
    private final WritePacer pacer = new WritePacer(System.nanoTime());
    private State state = State.NOT_REQUIRED;
    private long eventPosition;

    /** The leader's frames from the first one with an unknown name, until its directory has arrived. */
    private final Queue<UnsafeBuffer> heldFrames = new ArrayDeque<>();

    /** The snapshots of a gap, until the last has arrived. After a failover the next leader may send events instead of the gap. */
    private final List<UnsafeBuffer> gapSnapshots = new ArrayList<>();

    private long positionAfterGap;
    private int gapAccountCount;

    GroupSession(
            int group,
            ClientConfig config,
            SessionOptions options,
            Directory directory,
            AddressBook addressBook,
            Selector selector,
            BitSet activeGroups,
            CoreListener listener,
            @Nullable GrantedWindow window) {
        this.window = window;
        this.group = group;
        this.activeGroups = activeGroups;
        this.listener = listener;
        isGateway = directory.getLayout().getRole(group) == Role.GATEWAY;
        mode = options.mode();
        eventPosition = options.getStartPosition(group);
        tracker = new LeaderTracker(group, config, addressBook, selector, this);
        long clientId = new SecureRandom().nextLong(ClientCore.MIN_CLIENT_ID, SessionProtocol.MAX_CLIENT_ID);
        requests = new RequestQueue(clientId, config.queueCapacity());
        calls = new CallQueue(config.queueCapacity());
        nameCheck = new NameCheck(listener);
    }

    GroupSession requireSession() {
        activeGroups.set(group);
        if (state == State.NOT_REQUIRED) {
            state = State.CLOSED;
        }
        return this;
    }

    boolean isOpen() {
        return state == State.OPEN;
    }

    RequestQueue getRequests() {
        return requests;
    }

    CallQueue getCalls() {
        return calls;
    }

    LeaderTracker getTracker() {
        return tracker;
    }

    /**
     * Writes what is queued to the leader, if one is known. {@code frame} is scratch space.
     *
     * @return whether requests wait for the {@link WritePacer}
     */
    boolean flush(UnsafeBuffer frame, long nowNs) {
        NodeConnection leader = tracker.selectLeader();
        if (leader == null || state == State.OPENING) {
            return false;
        }
        if (state == State.CLOSED) {
            state = leader.sendNow(encodeOpenSession()) ? State.OPENING : State.CLOSED;
            return false;
        }
        while (calls.hasUnsentCalls() && leader.canSend()) {
            leader.sendNow(calls.takeUnsentCall());
        }
        pacer.onApplied(requests.getAppliedId(), nowNs);
        boolean hasRequests = requests.hasUnsentRequests() && leader.canSend();
        boolean isWriteDue = pacer.isWriteDue(nowNs);
        if (hasRequests && isWriteDue) {
            int length;
            while (leader.canSend() && (length = requests.encodeBatch(frame)) > 0) {
                leader.send(frame, length);
            }
            pacer.onWrite(requests.getSendId() - 1, nowNs);
        }
        leader.flush();
        return hasRequests && !isWriteDue;
    }

    @Override
    public void onSelected() {
        activeGroups.set(group);
    }

    @Override
    public void onLeaderLost() {
        if (state != State.NOT_REQUIRED) {
            state = State.CLOSED;
        }
        calls.rewindAll();
        heldFrames.clear();
        gapSnapshots.clear();
    }

    @Override
    public void onLeaderPosition(long leaderEventPosition) {
        if (isGateway && isOpen() && leaderEventPosition == eventPosition) {
            listener.onCaughtUp(group);
        }
    }

    @Override
    public void onDirectory(Directory directory, boolean isFromLeader) throws IOException {
        listener.onDirectory(directory);
        while (isFromLeader && !heldFrames.isEmpty()) {
            UnsafeBuffer frame = heldFrames.element();
            if (!nameCheck.areNamesKnown(frame, 0, frame.capacity())) {
                tracker.requestDirectory();
                return;
            }
            dispatchFrame(heldFrames.remove(), 0, frame.capacity());
        }
    }

    @Override
    public void onLeaderMessage(UnsafeBuffer buffer, int offset, int length) throws IOException {
        if (heldFrames.isEmpty()) {
            if (nameCheck.areNamesKnown(buffer, offset, length)) {
                dispatchFrame(buffer, offset, length);
                return;
            }
            tracker.requestDirectory();
        }
        heldFrames.add(copyFrame(buffer, offset, length));
    }

    private static UnsafeBuffer copyFrame(UnsafeBuffer buffer, int offset, int length) {
        byte[] bytes = new byte[length];
        buffer.getBytes(offset, bytes);
        return new UnsafeBuffer(bytes);
    }

    private void dispatchFrame(UnsafeBuffer buffer, int offset, int length) throws IOException {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case EventBatchDecoder.TEMPLATE_ID -> onEventBatch(buffer, offset, length);
            case RequestResultDecoder.TEMPLATE_ID ->
                onRequestResult(Messages.wrapDecoder(requestResult, buffer, offset));
            case OrderWindowDecoder.TEMPLATE_ID -> onOrderWindow(Messages.wrapDecoder(orderWindow, buffer, offset));
            case UserNameDecoder.TEMPLATE_ID ->
                listener.onUserName(Messages.wrapDecoder(new UserNameDecoder(), buffer, offset));
            case WarningUpdateDecoder.TEMPLATE_ID ->
                listener.onWarnings(group, WarningUpdate.decodeMessage(buffer, offset));
            case SessionOpenedDecoder.TEMPLATE_ID ->
                onSessionOpened(Messages.wrapDecoder(new SessionOpenedDecoder(), buffer, offset));
            case TransferResultDecoder.TEMPLATE_ID ->
                onTransferResult(Messages.wrapDecoder(new TransferResultDecoder(), buffer, offset));
            case AdminReplyDecoder.TEMPLATE_ID ->
                onAdminReply(Messages.wrapDecoder(new AdminReplyDecoder(), buffer, offset));
            case ResumeGapDecoder.TEMPLATE_ID ->
                onResumeGap(Messages.wrapDecoder(new ResumeGapDecoder(), buffer, offset));
            case AccountSnapshotDecoder.TEMPLATE_ID -> {
                gapSnapshots.add(copyFrame(buffer, offset, length));
                deliverGapIfComplete();
            }
            default -> throw new ProtocolException("unexpected message with template id " + templateId);
        }
    }

    private byte[] encodeOpenSession() {
        return Messages.encode(
                new OpenSessionEncoder(),
                open -> open.clientId(requests.getClientId())
                        .resumePosition(eventPosition)
                        .dropCopy(Messages.toFlag(mode == SessionOptions.Mode.DROP_COPY))
                        .usesWindow(Messages.toFlag(window != null))
                        .warnings(Messages.toFlag(listener.receivesWarnings()))
                        .cancelOnDisconnect(Messages.toFlag(mode == SessionOptions.Mode.CANCEL_ON_DISCONNECT)));
    }

    private void onSessionOpened(SessionOpenedDecoder opened) throws IOException {
        if (opened.nextRequestId() < requests.getAppliedId() && tracker.isLeaderDeposed()) {
            throw new IOException("the node is a deposed leader that lacks requests which its successor has applied");
        }
        state = State.OPEN;
        requests.checkEvictionCount(opened.nextRequestId(), opened.evictionCount());
        requests.rewindTo(opened.nextRequestId());
        if (isGateway) {
            advancePosition(eventPosition == SessionProtocol.LATEST_POSITION ? opened.nextPosition() : eventPosition);
        }
    }

    private void onOrderWindow(OrderWindowDecoder message) {
        if (window != null) {
            window.setEndRequestId(message.endRequestId());
            for (OrderWindowDecoder.ClosedGroupsDecoder row : message.closedGroups()) {
                window.closeGroup(row.group());
            }
        }
    }

    private void onEventBatch(UnsafeBuffer buffer, int offset, int length) {
        long nextPosition = Messages.wrapDecoder(eventBatch, buffer, offset).nextPosition();
        int eventOffset = offset + Messages.getFixedLength(buffer, offset);
        for (; eventOffset < offset + length; eventOffset += Messages.getFixedLength(buffer, eventOffset)) {
            int templateId = Messages.getTemplateId(buffer, eventOffset);
            if (templateId == AccountEventDecoder.TEMPLATE_ID) {
                long requestId =
                        Messages.wrapDecoder(event, buffer, eventOffset).requestId();
                listener.onEvent(group, requests.markAnswered(requestId) ? requestId : CoreListener.NO_REQUEST, event);
            } else if (templateId == MoveNoticeDecoder.TEMPLATE_ID) {
                listener.onMoveNotice(group, Messages.wrapDecoder(new MoveNoticeDecoder(), buffer, eventOffset));
            }
        }
        if (nextPosition > eventPosition) {
            advancePosition(nextPosition);
        }
    }

    private void onRequestResult(RequestResultDecoder result) {
        if (requests.markAnswered(result.requestId())) {
            listener.onRequestResult(group, result.requestId(), WireEnums.REASONS.decodeValue(result.reasonRaw()));
        }
    }

    private void onTransferResult(TransferResultDecoder result) {
        var key =
                new CallQueue.TransferKey(result.transferType(), result.member(), result.transferId(), result.amount());
        calls.removeTransfers(key)
                .forEach(
                        callId -> listener.onTransferResult(callId, WireEnums.REASONS.decodeValue(result.reasonRaw())));
    }

    private void onAdminReply(AdminReplyDecoder reply) {
        AdminStatus status = WireEnums.ADMIN_STATUSES.decodeValue(reply.statusRaw());
        if (status == AdminStatus.RETRY) {
            calls.deferCall(reply.correlationId());
        } else if (calls.removeCall(reply.correlationId())) {
            byte[] body = new byte[reply.bodyLength()];
            reply.getBody(body, 0, body.length);
            listener.onAdminReply(reply.correlationId(), status, body);
        }
    }

    private void onResumeGap(ResumeGapDecoder gap) {
        positionAfterGap = gap.nextPosition();
        gapAccountCount = gap.accountCount();
        deliverGapIfComplete();
    }

    private void deliverGapIfComplete() {
        if (gapSnapshots.size() == gapAccountCount) {
            listener.onResumeGap(group, gapAccountCount);
            for (UnsafeBuffer snapshot : gapSnapshots) {
                listener.onAccountSnapshot(group, Messages.wrapDecoder(new AccountSnapshotDecoder(), snapshot, 0));
            }
            gapSnapshots.clear();
            advancePosition(positionAfterGap);
        }
    }

    private void advancePosition(long position) {
        eventPosition = position;
        listener.onEventPosition(group, position);
    }
}
