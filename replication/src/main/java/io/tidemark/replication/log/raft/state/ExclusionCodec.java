package io.tidemark.replication.log.raft.state;

import io.tidemark.replication.log.raft.wire.ExclusionRecordDecoder;
import io.tidemark.replication.log.raft.wire.ExclusionRecordEncoder;
import io.tidemark.replication.log.store.Exclusion;

/** Converts an {@link Exclusion} to and from its field in a message. */
public final class ExclusionCodec {
    private ExclusionCodec() {}

    public static void encodeExclusion(Exclusion exclusion, ExclusionRecordEncoder encoder) {
        encoder.term(exclusion.term())
                .step(exclusion.step())
                .phase(exclusion.phase().code)
                .replica(exclusion.replica())
                .index(exclusion.index());
    }

    public static Exclusion decodeExclusion(ExclusionRecordDecoder decoder) {
        return new Exclusion(
                decoder.term(),
                decoder.step(),
                Exclusion.Phase.fromCode(decoder.phase()),
                decoder.replica(),
                decoder.index());
    }
}
