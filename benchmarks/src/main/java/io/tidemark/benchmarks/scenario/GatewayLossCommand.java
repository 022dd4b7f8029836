package io.tidemark.benchmarks.scenario;

import io.tidemark.benchmarks.load.LoadRun;
import io.tidemark.client.desk.MemberFigures;
import io.tidemark.escrow.policy.LeaseTerms;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.generate.scenario.Scenario;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.generate.scenario.WorkloadOptions;
import io.tidemark.workload.history.HistoryRow;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "gateway-loss",
        description =
                "All replicas of gateway 0 stop or are cut off from second 3 to second 16 of a tape of at least 20 s.")
final class GatewayLossCommand extends ScenarioCommand {
    private static final Duration MIN_DURATION = Duration.ofSeconds(20);

    @Option(
            names = "--fault",
            paramLabel = "NAME",
            description = "kill or pause. Cut off from all groups and clients: isolation; from all groups: partition, "
                    + "or one way, inbound or outbound; from some: shards, one-shard or some-engines. "
                    + "external if you stop and resume the gateway yourself (see --start-time).")
    GatewayFault fault = GatewayFault.KILL;

    @Override
    List<WorkloadOptions> listWorkloadOptions() {
        WorkloadOptions.Builder builder = traffic.createBuilder(Scenario.GATEWAY_LOSS);
        WorkloadOptions options = builder.build();
        Bounds.checkRange("--gateways", options.gatewayCount(), 2, Bounds.MAX_GATEWAY_COUNT);
        return List.of(
                options.duration().compareTo(MIN_DURATION) < 0
                        ? builder.duration(MIN_DURATION).build()
                        : options);
    }

    @Override
    Workload createWorkload(WorkloadOptions options) {
        Workload base = super.createWorkload(options);
        GroupLayout layout = loadOptions.selectLayout(base.exchange());
        fault.checkLayout(layout);
        return OutageScript.addRequests(base, layout, fault);
    }

    @Override
    LoadRun startCluster(Workload workload) throws IOException, InterruptedException {
        loadOptions.preferProcessPerReplica(workload.exchange());
        return fault.isPartition()
                ? LoadRun.startClusterWithProxy(
                        workload,
                        loadOptions,
                        topology -> topology.nodes().stream()
                                .filter(replica -> replica.getGroup() == GatewayOutage.GATEWAY)
                                .map(replica -> topology.getProcessOf(replica.id()))
                                .distinct()
                                .toList())
                : super.startCluster(workload);
    }

    @Override
    void measureFigures(WorkloadOptions options, ScenarioRun run, FigureTable table)
            throws IOException, InterruptedException {
        var outage = new GatewayOutage(run, fault, OutageScript.BUYER);
        run.playTape(outage);
        table.addFigure("Fences", outage.countFences(), outage.expectsFence() ? Target.atLeast(1) : Target.equalTo(0));
        if (outage.expectsFence()) {
            table.addFigure(
                    "Fault to the fence, which must outlast the lease, ms",
                    (outage.getLastUnfencedTimeUs() - outage.getFaultTimeUs()) / 1e3,
                    Target.atLeast(LeaseTerms.DURATION_NS / 1e6));
        }
        addLoanFigures(outage, table);
        table.addFigure(
                "Cents in doubt at the end",
                run.queryMembers().stream().mapToLong(MemberFigures::inDoubt).sum(),
                Target.equalTo(0));
        addHistoryFigures(run, outage, table);
    }

    private static void addLoanFigures(GatewayOutage outage, FigureTable table) {
        if (outage.expectsFence()) {
            List<LedgerFunds.Loan> loans = outage.listLoans(/* isShardCut= */ true);
            table.addFigure("Members of cut-off shards with funds at the gateway", loans.size(), Target.atLeast(1));
            table.addFigure(
                    "  whose whole loan is shown as in doubt",
                    loans.stream()
                            .filter(loan -> loan.inDoubt() == loan.outstanding())
                            .count(),
                    Target.equalTo(loans.size()));
            table.addFigure(
                    "  cents in doubt",
                    loans.stream().mapToLong(LedgerFunds.Loan::inDoubt).sum());
        }
        if (outage.countConnectedGroups(Role.LEDGER) > 0) {
            List<LedgerFunds.Loan> loans = outage.listLoans(/* isShardCut= */ false);
            table.addFigure("Members of connected shards with funds at the gateway", loans.size(), Target.atLeast(1));
            table.addFigure(
                    "  cents in doubt",
                    loans.stream().mapToLong(LedgerFunds.Loan::inDoubt).sum(),
                    Target.equalTo(0));
        }
    }

    private static void addHistoryFigures(ScenarioRun run, GatewayOutage outage, FigureTable table) {
        ReferenceData referenceData = run.getReferenceData();
        var script = new OutageScript(referenceData, outage);
        var lostGatewayEvents = new LostGatewayEvents(referenceData, outage);
        var latenciesBefore = new Latencies();
        var latenciesDuring = new Latencies();
        run.readHistory(row -> {
            script.addRow(row);
            if (row.sequence() == HistoryRow.ABSENT) {
                return;
            }
            if (referenceData.getAccountGateway(referenceData.requireAccount(row.account())) == GatewayOutage.GATEWAY) {
                lostGatewayEvents.addEvent(row);
            } else if (row.type() == HistoryType.ACCEPTED && row.scheduledUs() < outage.getRepairTimeUs()) {
                (row.scheduledUs() < outage.getFaultTimeUs() ? latenciesBefore : latenciesDuring).recordResponse(row);
            }
        });
        script.addFigures(table);
        lostGatewayEvents.addFigures(table);
        table.addFigure("Accept p99 at the other gateways before the fault, ms", latenciesBefore.getPercentileMs(99));
        table.addFigure("  during it, ms", latenciesDuring.getPercentileMs(99));
    }
}
