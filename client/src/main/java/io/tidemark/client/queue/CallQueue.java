package io.tidemark.client.queue;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.TransferEncoder;
import io.tidemark.protocol.wire.TransferType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/** The unanswered transfers and admin calls to one group. All are idempotent, so a new leader gets them all again. */
public final class CallQueue {
    private final Map<Long, byte[]> unanswered = new LinkedHashMap<>();
    private final Queue<Long> unsentIds = new ArrayDeque<>();
    private final List<Long> deferredIds = new ArrayList<>();
    private final Map<TransferKey, List<Long>> transferCallIds = new HashMap<>();
    private final int capacity;

    /** What a {@code TransferResult} repeats of its request. */
    public record TransferKey(TransferType type, int member, long transferId, long amount) {}

    public CallQueue(int capacity) {
        this.capacity = capacity;
    }

    /** Returns false if the queue is full. */
    public boolean addCall(long callId, byte[] message) {
        if (unanswered.size() == capacity) {
            return false;
        }
        unanswered.put(callId, message);
        unsentIds.add(callId);
        return true;
    }

    public boolean addTransfer(long callId, TransferKey key) {
        byte[] message = Messages.encode(
                new TransferEncoder(),
                transfer -> transfer.transferId(key.transferId())
                        .amount(key.amount())
                        .member(key.member())
                        .transferType(key.type()));
        return addCall(callId, message)
                && transferCallIds
                        .computeIfAbsent(key, unused -> new ArrayList<>())
                        .add(callId);
    }

    /** Returns whether the call was unanswered. */
    public boolean removeCall(long callId) {
        unsentIds.remove(callId);
        return unanswered.remove(callId) != null;
    }

    /** Removes and returns the calls that a result answers: several if the same transfer was requested again. */
    public List<Long> removeTransfers(TransferKey key) {
        List<Long> callIds = Objects.requireNonNullElse(transferCallIds.remove(key), List.of());
        callIds.forEach(this::removeCall);
        return callIds;
    }

    /** The call is sent again after the next {@link #releaseDeferredCalls}. */
    public void deferCall(long callId) {
        deferredIds.add(callId);
    }

    public void releaseDeferredCalls() {
        if (!deferredIds.isEmpty()) {
            deferredIds.stream().filter(unanswered::containsKey).forEach(unsentIds::add);
            deferredIds.clear();
        }
    }

    public void rewindAll() {
        deferredIds.clear();
        unsentIds.clear();
        unsentIds.addAll(unanswered.keySet());
    }

    public boolean hasUnsentCalls() {
        return !unsentIds.isEmpty();
    }

    /** Returns the message of the next call, which then counts as sent. */
    public byte[] takeUnsentCall() {
        return Objects.requireNonNull(unanswered.get(unsentIds.remove()));
    }
}
