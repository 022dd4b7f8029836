package io.tidemark.reference.settings;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.RegroupingProbeDecoder;
import io.tidemark.protocol.wire.RegroupingProbeEncoder;
import io.tidemark.protocol.wire.RegroupingStatusEncoder;

/** How the groups handle a {@code RegroupingProbe}. */
public final class RegroupingProbes {
    private RegroupingProbes() {}

    public static void respondToProbe(
            RegroupingProbeDecoder probe, boolean isBusy, GroupLayout layout, MessageWriter writer) {
        writer.send(
                layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD),
                writer.begin(new RegroupingStatusEncoder())
                        .probeNumber(probe.probeNumber())
                        .busy(Messages.toFlag(isBusy)));
    }

    /** Has every shard respond, once it has all that the sender has sent it so far. */
    public static void forwardProbe(
            RegroupingProbeDecoder probe, boolean isBusy, GroupLayout layout, MessageWriter writer) {
        RegroupingProbeEncoder copy = writer.begin(new RegroupingProbeEncoder())
                .probeNumber(probe.probeNumber())
                .account(probe.account())
                .forward(Flag.FALSE)
                .busy(Messages.toFlag(isBusy));
        layout.listGroups(Role.LEDGER).forEach(group -> writer.send(group, copy));
    }
}
