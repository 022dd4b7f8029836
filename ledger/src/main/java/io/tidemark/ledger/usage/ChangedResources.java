package io.tidemark.ledger.usage;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.agrona.collections.LongArrayQueue;
import org.agrona.collections.LongHashSet;

/** The funds and position limits whose use has changed since their warnings were reviewed, in the order of their first change. */
public final class ChangedResources {
    private final LongHashSet queuedResources = new LongHashSet();
    private final LongArrayQueue queue = new LongArrayQueue();

    public void addResource(long resource) {
        if (queuedResources.add(resource)) {
            queue.addLong(resource);
        }
    }

    public int getResourceCount() {
        return queue.size();
    }

    public long removeOldest() {
        long resource = queue.removeLong();
        queuedResources.remove(resource);
        return resource;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, queue, output::writeLong);
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> addResource(input.readLong()));
    }
}
