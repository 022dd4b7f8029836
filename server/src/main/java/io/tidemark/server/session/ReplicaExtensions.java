package io.tidemark.server.session;

import io.tidemark.replication.ReplicaExtension;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/** Presents several extensions to a replica as one. Its frequent methods do not allocate. */
final class ReplicaExtensions implements ReplicaExtension {
    private final List<ReplicaExtension> extensions = new ArrayList<>();

    void addExtension(ReplicaExtension extension) {
        extensions.add(extension);
    }

    @Override
    public long poll() {
        long deadlineNs = Long.MAX_VALUE;
        for (int i = 0; i < extensions.size(); i++) {
            deadlineNs = Math.min(deadlineNs, extensions.get(i).poll());
        }
        return deadlineNs;
    }

    @Override
    public boolean onPeerMessage(int node, DirectBuffer buffer, int offset, int length) {
        for (int i = 0; i < extensions.size(); i++) {
            if (extensions.get(i).onPeerMessage(node, buffer, offset, length)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean isIncomplete() {
        return extensions.stream().anyMatch(ReplicaExtension::isIncomplete);
    }

    @Override
    public boolean isSaturated() {
        for (int i = 0; i < extensions.size(); i++) {
            if (extensions.get(i).isSaturated()) {
                return true;
            }
        }
        return false;
    }
}
