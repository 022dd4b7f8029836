package io.tidemark.audit.log;

import io.tidemark.audit.log.state.ClusterDefinition;
import io.tidemark.replication.ObservedOutbox;
import io.tidemark.replication.channel.ChannelState;
import io.tidemark.replication.channel.Outbox;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * Runs a group's production state machine and checks it against a model that is fed only by its input and output. Any
 * method may throw a {@link Violation}.
 */
public abstract class GroupChecker implements StateMachine {
    final ClusterDefinition cluster;
    final int group;
    final ChannelDigest[] sentDigests;
    final ChannelDigest[] receivedDigests;
    private boolean isRestored;
    private long logTimeNs;
    private long wallTimeUs;
    private long firstWallTimeUs = Long.MAX_VALUE;

    GroupChecker(ClusterDefinition cluster, int group) {
        this.cluster = cluster;
        this.group = group;
        sentDigests = new ChannelDigest[cluster.layout().getGroupCount()];
        receivedDigests = new ChannelDigest[sentDigests.length];
        setChannelPositions(new ChannelState(sentDigests.length));
    }

    /** Returns the production state machine. */
    public abstract StateMachine getStateMachine();

    /** Called with each message before the state machine applies it. */
    abstract void observeReceived(int sourceGroup, DirectBuffer buffer, int offset);

    abstract void observeSent(int destinationGroup, DirectBuffer buffer, int offset);

    /** Initializes the model from the state machine, which has just been restored from a snapshot. */
    abstract void restoreModel();

    /** Compares the whole state with the model. Called between entries. */
    abstract void checkState();

    /** Returns whether the model started from a snapshot, and so has not seen the entries before it. */
    final boolean isRestored() {
        return isRestored;
    }

    final long getLogTimeNs() {
        return logTimeNs;
    }

    /** Returns the wall time of the first checked entry, or {@link Long#MAX_VALUE} before it. */
    final long getFirstWallTimeUs() {
        return firstWallTimeUs;
    }

    final long getWallTimeUs() {
        return wallTimeUs;
    }

    final void setChannelPositions(ChannelState channels) {
        Arrays.setAll(sentDigests, peer -> new ChannelDigest(channels.getSentPosition(peer)));
        Arrays.setAll(receivedDigests, peer -> new ChannelDigest(channels.getReceivedPosition(peer)));
    }

    final Outbox observeOutbox(Outbox outbox) {
        return new ObservedOutbox(outbox, (destinationGroup, buffer, offset, length) -> {
            sentDigests[destinationGroup].addMessage(buffer, offset, length);
            observeSent(destinationGroup, buffer, offset);
        });
    }

    @Override
    public final void beginEntry(long logTimeNs, long wallTimeUs) {
        this.logTimeNs = logTimeNs;
        this.wallTimeUs = wallTimeUs;
        if (firstWallTimeUs == Long.MAX_VALUE) {
            firstWallTimeUs = wallTimeUs;
        }
        getStateMachine().beginEntry(logTimeNs, wallTimeUs);
    }

    @Override
    public final void onUpgrade(int sourceVersion) {
        getStateMachine().onUpgrade(sourceVersion);
    }

    @Override
    public final void limitOmittedTime(long maxOmittedNs) {
        getStateMachine().limitOmittedTime(maxOmittedNs);
    }

    @Override
    public void onLeaderChange() {
        getStateMachine().onLeaderChange();
    }

    @Override
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        getStateMachine().onCommand(buffer, offset, length);
    }

    @Override
    public final void onMessage(int sourceGroup, DirectBuffer buffer, int offset, int length) {
        receivedDigests[sourceGroup].addMessage(buffer, offset, length);
        observeReceived(sourceGroup, buffer, offset);
        getStateMachine().onMessage(sourceGroup, buffer, offset, length);
    }

    @Override
    public void endEntry() {
        getStateMachine().endEntry();
    }

    @Override
    public final long getNextDeadlineNs() {
        return getStateMachine().getNextDeadlineNs();
    }

    @Override
    public final void writeSnapshot(DataOutput output) throws IOException {
        getStateMachine().writeSnapshot(output);
    }

    @Override
    public final void readSnapshot(DataInput input) throws IOException {
        getStateMachine().readSnapshot(input);
        isRestored = true;
        restoreModel();
    }
}
