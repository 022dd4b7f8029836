package io.tidemark.replication.log.raft.election;

import io.tidemark.replication.log.LostEntriesException;
import io.tidemark.replication.log.raft.state.RaftContext;
import io.tidemark.replication.log.raft.wire.TermRequestEncoder;
import io.tidemark.replication.log.raft.wire.TermResponseDecoder;
import java.util.BitSet;

/**
 * While a damaged log ends before an entry that its own records show as committed, asks the peers whether they have that entry.
 * Only the responses of one round count together, because the entry may have been copied since an earlier one.
 */
public final class LossDetector {
    private final RaftContext context;
    private final BitSet peersWithoutEntry = new BitSet();
    private long nonce;
    private long nextRoundNs = Long.MIN_VALUE;

    public LossDetector(RaftContext context) {
        this.context = context;
    }

    /** Throws {@link LostEntriesException} once both peers have reported that they lack the entry too. */
    public void poll(long nowNs) {
        if (context.log.getLastIndex() >= context.log.getObservedCommitIndex()) {
            return;
        }
        if (peersWithoutEntry.cardinality() == context.peers.length) {
            throw LostEntriesException.forIndex(context.log.getObservedCommitIndex());
        }
        if (nowNs >= nextRoundNs) {
            nextRoundNs = nowNs + context.responseTimeoutNs;
            nonce = context.random.nextLong();
            peersWithoutEntry.clear();
            for (int peer : context.peers) {
                context.sender.beginMessage(new TermRequestEncoder()).nonce(nonce);
                context.sender.sendMessage(peer);
            }
        }
    }

    public void onTermResponse(int peer, TermResponseDecoder response) {
        if (response.nonce() == nonce && response.lastIndex() < context.log.getObservedCommitIndex()) {
            peersWithoutEntry.set(peer);
        }
    }
}
