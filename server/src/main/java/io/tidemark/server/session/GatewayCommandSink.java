package io.tidemark.server.session;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.AdmissionVerdictEncoder;
import io.tidemark.replication.Replica;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Submits clients' commands to a gateway, behind an {@code AdmissionVerdict} wherever the verdict changes. */
public final class GatewayCommandSink implements CommandQueue.CommandSink {
    private static final long NO_TERM = -1;

    private final Replica<?> replica;
    private final DirectBuffer excessVerdict = encodeVerdict(true);
    private final DirectBuffer admittedVerdict = encodeVerdict(false);

    /** The term of the latest verdict, if that is "excess". A verdict ends with its term. */
    private long excessTerm = NO_TERM;

    public GatewayCommandSink(Replica<?> replica) {
        this.replica = replica;
    }

    @Override
    public boolean submitCommand(DirectBuffer buffer, int offset, int length, boolean isExcess) {
        if (isExcess != (excessTerm == replica.getTerm())) {
            DirectBuffer verdict = isExcess ? excessVerdict : admittedVerdict;
            if (!replica.submit(verdict, 0, verdict.capacity())) {
                return false;
            }
            excessTerm = isExcess ? replica.getTerm() : NO_TERM;
        }
        return replica.submit(buffer, offset, length);
    }

    private static DirectBuffer encodeVerdict(boolean isExcess) {
        return new UnsafeBuffer(
                Messages.encode(new AdmissionVerdictEncoder(), verdict -> verdict.isExcess(Messages.toFlag(isExcess))));
    }
}
