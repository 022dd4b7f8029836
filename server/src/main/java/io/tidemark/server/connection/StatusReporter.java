package io.tidemark.server.connection;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Release;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.wire.NodeStatusEncoder;
import io.tidemark.replication.Replica;
import io.tidemark.server.session.RoleService;
import io.tidemark.server.session.client.ClientOutput;
import io.tidemark.server.session.client.Identity;
import java.util.Map;

/** Sends {@code NodeStatus}, and detects the changes of which every client is told at once. */
final class StatusReporter {
    private static final Counters NO_COUNTERS = new Counters(Map.of(), Map.of());

    private final RoleService service;
    private final NodeStatusEncoder status = new NodeStatusEncoder();
    private final long pid = ProcessHandle.current().pid();
    private long term;
    private long contractVersion;
    private int leaderReplica;
    private boolean isLeader;
    private boolean isReady;

    StatusReporter(RoleService service) {
        this.service = service;
        detectChange();
    }

    /** Returns whether the leadership, the readiness or a contract differs from that at the previous call. */
    boolean detectChange() {
        Replica<?> replica = service.getReplica();
        boolean wasReady = isReady;
        isReady = service.isReady();
        long previousVersion = contractVersion;
        contractVersion = service.getReferenceData().getContractVersion();
        boolean hasChanged = isReady != wasReady
                || contractVersion != previousVersion
                || term != replica.getTerm()
                || leaderReplica != replica.getLeaderReplica()
                || isLeader != replica.isLeader();
        term = replica.getTerm();
        leaderReplica = replica.getLeaderReplica();
        isLeader = replica.isLeader();
        return hasChanged;
    }

    void sendStatus(ClientOutput output, Identity identity) {
        Replica<?> replica = service.getReplica();
        boolean hasCounters = !identity.isMember() && service.getRole() == Role.GATEWAY;
        Counters counters = hasCounters ? service.getView().getCounters() : NO_COUNTERS;
        long sliceHitCount = counters.getValue(Counters.SLICE_HITS);
        output.sendReply(output.beginReply(status)
                .term(replica.getTerm())
                .appliedIndex(replica.getAppliedIndex())
                .pid(pid)
                .release(Release.VERSION)
                .contractVersion(service.getReferenceData().getContractVersion())
                .leaderReplica(replica.getLeaderReplica())
                .isLeader(Messages.toFlag(replica.isLeader()))
                .isReady(Messages.toFlag(service.isReady()))
                .requiresRestore(Messages.toFlag(service.requiresRestore()))
                .offersEvents(Messages.toFlag(false))
                .channelBacklogBytes(identity.isMember() ? 0 : replica.getChannelBacklogBytes())
                .channelBacklogAgeNs(identity.isMember() ? 0 : replica.sampleChannelBacklogAgeNs())
                .eventPosition(identity.isMember() ? 0 : service.getEventPosition())
                .creditCheckCount(sliceHitCount + counters.getValue(Counters.SLICE_MISSES))
                .sliceHitCount(sliceHitCount)
                .ledgerRequestCount(counters.getValue(Counters.LEDGER_REQUESTS)));
    }

    @Override
    public String toString() {
        String leader = leaderReplica < 0 ? "no leader" : "replica " + (char) ('a' + leaderReplica) + " leads";
        return "term " + term + ": " + (isLeader ? "this node leads" : leader) + (isReady ? ", ready" : ", not ready");
    }
}
