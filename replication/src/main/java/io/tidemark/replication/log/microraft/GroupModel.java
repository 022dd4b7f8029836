package io.tidemark.replication.log.microraft;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import java.util.List;

/** A fixed group of three replicas in MicroRaft's terms. Every operation and snapshot chunk is a byte array. */
final class GroupModel {
    static final String GROUP_ID = "tidemark";
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();
    static final List<RaftEndpoint> ENDPOINTS = List.of(new Endpoint(0), new Endpoint(1), new Endpoint(2));
    static final RaftGroupMembersView MEMBERS = FACTORY.createRaftGroupMembersViewBuilder()
            .setLogIndex(0)
            .setMembers(ENDPOINTS)
            .setVotingMembers(ENDPOINTS)
            .build();

    private GroupModel() {}

    static int getReplica(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).replica();
    }

    static LogEntry createEntry(long index, int term, byte[] payload) {
        return FACTORY.createLogEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setOperation(payload)
                .build();
    }

    static SnapshotChunk createChunk(long index, int term, int chunkIndex, int chunkCount, byte[] content) {
        return FACTORY.createSnapshotChunkBuilder()
                .setIndex(index)
                .setTerm(term)
                .setSnapshotChunkIndex(chunkIndex)
                .setSnapshotChunkCount(chunkCount)
                .setGroupMembersView(MEMBERS)
                .setOperation(content)
                .build();
    }

    private record Endpoint(int replica) implements RaftEndpoint {
        @Override
        public Object getId() {
            return replica;
        }
    }
}
