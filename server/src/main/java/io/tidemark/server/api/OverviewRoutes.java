package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.client.core.NodeStatus;
import io.tidemark.client.desk.PartialPage;
import io.tidemark.client.desk.RiskDesk;
import io.tidemark.protocol.admin.GatewayActivity;
import io.tidemark.protocol.user.Permission;
import io.tidemark.server.api.call.ApiCall;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.http.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The cluster-wide queries that a display polls. They are separate, so that each works while another's groups are down. */
record OverviewRoutes(Topology topology) {
    record NodeRow(
            String node,
            String group,
            String state,
            boolean leader,
            long term,
            long appliedIndex,
            String url,
            String process) {}

    record GatewayRow(
            String gateway,
            Map<String, Long> counters,
            Map<String, Long> rejectsByReason,
            List<GatewayActivity.Bucket> acceptLatency) {}

    record Overview(long timeUs, List<?> rows) {}

    record PartialOverview(long timeUs, List<?> rows, List<String> unreachableGroups) {}

    void addRoutes(ApiRouter api) {
        var allMembers =
                new CachedOperation(call -> createResponse(call.getDesk().listMembers()));
        var reachableMembers = new CachedOperation(OverviewRoutes::listReachableMembers);
        api.addQuery(
                "/overview/members",
                Permission.READ_EXCHANGE,
                call -> (call.allowsPartial() ? reachableMembers : allMembers).handleCall(call));
        api.addQuery("/overview/gateways", Permission.READ_EXCHANGE, new CachedOperation(this::listGateways));
        api.addQuery("/overview/nodes", Permission.READ_EXCHANGE, new CachedOperation(this::listNodes));
    }

    private static Response listReachableMembers(ApiCall call) throws IOException {
        PartialPage<?> members = call.getDesk().listMembers(/* allowsPartial= */ true);
        return Response.createJson(
                HTTP_OK, new PartialOverview(getTimeUs(), members.rows(), members.unreachableGroups()));
    }

    private Response listGateways(ApiCall call) throws IOException {
        RiskDesk desk = call.getDesk();
        // The reachable gateways answer at once, so rates stay correct while the call waits for another one.
        long timeUs = getTimeUs();
        List<GatewayRow> rows = new ArrayList<>();
        desk.getActivity()
                .forEach((gateway, activity) -> rows.add(new GatewayRow(
                        topology.layout().getGroupName(gateway),
                        activity.counters().values(),
                        activity.counters().rejectsByReason(),
                        activity.acceptLatency())));
        return Response.createJson(HTTP_OK, new Overview(timeUs, rows));
    }

    private Response listNodes(ApiCall call) throws IOException {
        List<Optional<NodeStatus>> statuses = call.session().queryStatuses();
        return createResponse(topology.nodes().stream()
                .map(node -> describeNode(node, statuses.get(node.id()).orElse(null)))
                .toList());
    }

    private NodeRow describeNode(ReplicaDefinition node, @Nullable NodeStatus status) {
        String group = topology.layout().getGroupName(node.getGroup());
        String url = (topology.tlsDirectory() == null ? "http://" : "https://") + node.httpAddress() + "/";
        String process = topology.getProcessOf(node.id()).name();
        if (status == null) {
            return new NodeRow(node.name(), group, "unreachable", false, 0, 0, url, process);
        }
        String state = status.isReady() ? "ready" : "not_ready";
        return new NodeRow(
                node.name(), group, state, status.isLeader(), status.term(), status.appliedIndex(), url, process);
    }

    private static Response createResponse(List<?> rows) {
        return Response.createJson(HTTP_OK, new Overview(getTimeUs(), rows));
    }

    private static long getTimeUs() {
        return TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis());
    }
}
