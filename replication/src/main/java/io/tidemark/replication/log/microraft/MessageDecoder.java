package io.tidemark.replication.log.microraft;

import static io.tidemark.replication.log.microraft.GroupModel.FACTORY;
import static io.tidemark.replication.log.microraft.GroupModel.GROUP_ID;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.RaftMessage;
import io.tidemark.protocol.base.Invariant;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads one message that {@link MessageEncoder} wrote. */
final class MessageDecoder {
    private final RaftEndpoint sender;
    private final ByteBuffer input;
    private final byte type;
    private final int term;

    MessageDecoder(RaftEndpoint sender, ByteBuffer input) {
        this.sender = sender;
        this.input = input;
        byte version = input.get();
        Invariant.check(version == MessageType.VERSION, "message version is supported", version);
        type = input.get();
        term = input.getInt();
    }

    RaftMessage decodeMessage() {
        return switch (type) {
            case MessageType.APPEND_REQUEST -> decodeAppendRequest();
            case MessageType.APPEND_SUCCESS ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setFlowControlSequenceNumber(input.getLong())
                        .setLastLogIndex(input.getLong())
                        .build();
            case MessageType.APPEND_FAILURE ->
                FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setFlowControlSequenceNumber(input.getLong())
                        .setExpectedNextIndex(input.getLong())
                        .build();
            case MessageType.SNAPSHOT_REQUEST -> decodeSnapshotRequest();
            case MessageType.SNAPSHOT_RESPONSE ->
                FACTORY.createInstallSnapshotResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setFlowControlSequenceNumber(input.getLong())
                        .setSnapshotIndex(input.getLong())
                        .setRequestedSnapshotChunkIndex(input.getInt())
                        .build();
            default -> decodeElectionMessage();
        };
    }

    private RaftMessage decodeElectionMessage() {
        return switch (type) {
            case MessageType.PRE_VOTE_REQUEST ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(input.getInt())
                        .setLastLogIndex(input.getLong())
                        .build();
            case MessageType.PRE_VOTE_RESPONSE ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(input.get() != 0)
                        .build();
            case MessageType.VOTE_REQUEST ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(input.getInt())
                        .setLastLogIndex(input.getLong())
                        .setSticky(input.get() != 0)
                        .build();
            case MessageType.VOTE_RESPONSE ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(input.get() != 0)
                        .build();
            case MessageType.TRIGGER_ELECTION ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(input.getInt())
                        .setLastLogIndex(input.getLong())
                        .build();
            default -> throw Invariant.createViolation("message type " + type + " is known");
        };
    }

    private RaftMessage decodeAppendRequest() {
        long previousIndex = input.getLong();
        var request = FACTORY.createAppendEntriesRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setPreviousLogIndex(previousIndex)
                .setPreviousLogTerm(input.getInt())
                .setFlowControlSequenceNumber(input.getLong())
                .setCommitIndex(input.getLong());
        List<LogEntry> entries = new ArrayList<>();
        while (input.hasRemaining()) {
            entries.add(GroupModel.createEntry(previousIndex + 1 + entries.size(), input.getInt(), readOperation()));
        }
        return request.setLogEntries(entries).build();
    }

    private RaftMessage decodeSnapshotRequest() {
        long index = input.getLong();
        int snapshotTerm = input.getInt();
        int chunkCount = input.getInt();
        var request = FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(term)
                .setSnapshotIndex(index)
                .setSnapshotTerm(snapshotTerm)
                .setTotalSnapshotChunkCount(chunkCount)
                .setFlowControlSequenceNumber(input.getLong())
                .setSenderLeader(input.get() != 0)
                .setSnapshottedMembers(List.of(sender))
                .setGroupMembersView(GroupModel.MEMBERS);
        if (input.hasRemaining()) {
            request.setSnapshotChunk(
                    GroupModel.createChunk(index, snapshotTerm, input.getInt(), chunkCount, readOperation()));
        }
        return request.build();
    }

    private byte[] readOperation() {
        byte[] operation = new byte[input.getInt()];
        input.get(operation);
        return operation;
    }
}
