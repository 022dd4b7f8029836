package io.tidemark.simulation;

import org.agrona.DirectBuffer;

/** Receives each entry once, when its first replica learns of the commit. The calls are in causal order. */
@FunctionalInterface
public interface CommitListener {
    void onCommit(int group, DirectBuffer buffer, int offset, int length);
}
