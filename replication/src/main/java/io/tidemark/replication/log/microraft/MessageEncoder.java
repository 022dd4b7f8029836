package io.tidemark.replication.log.microraft;

import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.nio.ByteBuffer;

/** Serializes MicroRaft's messages, without the query sequence numbers, which this adapter does not use. */
final class MessageEncoder {
    private static final int TYPE_OFFSET = 1;

    private final ByteBuffer output;

    MessageEncoder(ByteBuffer output) {
        this.output = output;
    }

    /** Writes {@code message} at the start of the output buffer and returns its length. */
    int encodeMessage(RaftMessage message) {
        output.clear().put(MessageType.VERSION).put((byte) 0).putInt(message.getTerm());
        return output.put(TYPE_OFFSET, putBody(message)).position();
    }

    private byte putBody(RaftMessage message) {
        if (message instanceof AppendEntriesRequest request) {
            putAppendRequest(request);
            return MessageType.APPEND_REQUEST;
        } else if (message instanceof AppendEntriesSuccessResponse response) {
            output.putLong(response.getFlowControlSequenceNumber()).putLong(response.getLastLogIndex());
            return MessageType.APPEND_SUCCESS;
        } else if (message instanceof AppendEntriesFailureResponse response) {
            output.putLong(response.getFlowControlSequenceNumber()).putLong(response.getExpectedNextIndex());
            return MessageType.APPEND_FAILURE;
        } else if (message instanceof InstallSnapshotRequest request) {
            putSnapshotRequest(request);
            return MessageType.SNAPSHOT_REQUEST;
        } else if (message instanceof InstallSnapshotResponse response) {
            output.putLong(response.getFlowControlSequenceNumber()).putLong(response.getSnapshotIndex());
            output.putInt(response.getRequestedSnapshotChunkIndex());
            return MessageType.SNAPSHOT_RESPONSE;
        }
        return putElectionBody(message);
    }

    private byte putElectionBody(RaftMessage message) {
        if (message instanceof PreVoteRequest request) {
            output.putInt(request.getLastLogTerm()).putLong(request.getLastLogIndex());
            return MessageType.PRE_VOTE_REQUEST;
        } else if (message instanceof PreVoteResponse response) {
            putBoolean(response.isGranted());
            return MessageType.PRE_VOTE_RESPONSE;
        } else if (message instanceof VoteRequest request) {
            output.putInt(request.getLastLogTerm()).putLong(request.getLastLogIndex());
            putBoolean(request.isSticky());
            return MessageType.VOTE_REQUEST;
        } else if (message instanceof VoteResponse response) {
            putBoolean(response.isGranted());
            return MessageType.VOTE_RESPONSE;
        }
        var request = (TriggerLeaderElectionRequest) message;
        output.putInt(request.getLastLogTerm()).putLong(request.getLastLogIndex());
        return MessageType.TRIGGER_ELECTION;
    }

    /** MicroRaft limits a batch by count, not by size. A prefix of the entries is an equally valid request. */
    private void putAppendRequest(AppendEntriesRequest request) {
        output.putLong(request.getPreviousLogIndex()).putInt(request.getPreviousLogTerm());
        output.putLong(request.getFlowControlSequenceNumber()).putLong(request.getCommitIndex());
        for (LogEntry entry : request.getLogEntries()) {
            if (output.remaining() < 2 * Integer.BYTES + ((byte[]) entry.getOperation()).length) {
                break;
            }
            output.putInt(entry.getTerm());
            putOperation(entry);
        }
    }

    private void putSnapshotRequest(InstallSnapshotRequest request) {
        output.putLong(request.getSnapshotIndex()).putInt(request.getSnapshotTerm());
        output.putInt(request.getTotalSnapshotChunkCount()).putLong(request.getFlowControlSequenceNumber());
        putBoolean(request.isSenderLeader());
        SnapshotChunk chunk = request.getSnapshotChunk();
        if (chunk != null) {
            output.putInt(chunk.getSnapshotChunkIndex());
            putOperation(chunk);
        }
    }

    private void putOperation(BaseLogEntry entry) {
        byte[] operation = (byte[]) entry.getOperation();
        output.putInt(operation.length).put(operation);
    }

    private void putBoolean(boolean value) {
        output.put((byte) (value ? 1 : 0));
    }
}
