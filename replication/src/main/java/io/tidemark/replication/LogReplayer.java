package io.tidemark.replication;

import io.tidemark.protocol.base.MessageSink;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.PredecessorFactory;
import io.tidemark.replication.entry.ReplicatedState;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.replication.log.store.CommittedLogReader;
import java.io.IOException;
import java.util.function.Function;

/** Drives a state machine from the snapshot and committed entries in a replica's data directory, without changing it. */
public final class LogReplayer<S extends StateMachine> {
    private final CommittedLogReader reader;
    private final ReplicatedState<S> state;

    /**
     * Creates the state at {@link CommittedLogReader#getSnapshotIndex}.
     *
     * @param observer receives each message that the state machine sends from there on
     */
    public LogReplayer(
            CommittedLogReader reader, int groupCount, Function<Outbox, S> stateMachineFactory, MessageSink observer)
            throws IOException {
        this(reader, groupCount, stateMachineFactory, PredecessorFactory.NONE, observer);
    }

    /** Replays a log that the previous release may have written. {@code observer} sees none of its messages. */
    public LogReplayer(
            CommittedLogReader reader,
            int groupCount,
            Function<Outbox, S> stateMachineFactory,
            PredecessorFactory predecessorFactory,
            MessageSink observer)
            throws IOException {
        this.reader = reader;
        state = new ReplicatedState<>(
                groupCount,
                outbox -> stateMachineFactory.apply(new ObservedOutbox(outbox, observer)),
                predecessorFactory);
        reader.loadSnapshot(state::readSnapshot);
    }

    /** Returns the state behind the last applied entry. Within the previous release's entries, each call copies it. */
    public S getStateMachine() {
        return state.isAwaitingUpgrade() ? state.copyPredecessor() : state.getStateMachine();
    }

    /** Returns the index of the snapshot from which the replay has started. */
    public long getSnapshotIndex() {
        return reader.getSnapshotIndex();
    }

    /** Makes the entries available that a running replica has committed in the meantime. */
    public void rescanLog() throws IOException {
        reader.rescanLog();
    }

    /** Applies the next committed entry. Returns false if there is none. */
    public boolean applyNextEntry() throws IOException {
        if (!reader.nextEntry()) {
            return false;
        }
        RecordBatch entry = reader.getEntry();
        state.applyEntry(entry.getBuffer(), entry.getPayloadOffset(), entry.getPayloadLength());
        return true;
    }
}
