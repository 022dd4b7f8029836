package io.tidemark.simulation;

import org.agrona.DirectBuffer;

/** Receives each message between groups once, when the entry that sends it commits. */
@FunctionalInterface
public interface MessageListener {
    void onMessage(int sourceGroup, int group, DirectBuffer buffer, int offset);
}
