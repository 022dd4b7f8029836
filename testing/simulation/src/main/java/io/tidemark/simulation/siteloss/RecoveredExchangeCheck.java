package io.tidemark.simulation.siteloss;

import io.tidemark.audit.log.ClusterChecker;
import io.tidemark.audit.log.LogAudit;
import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.MarkSource;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.recovery.checkpoint.Checkpoint;
import io.tidemark.recovery.checkpoint.LostFill;
import io.tidemark.recovery.checkpoint.LostInterval;
import io.tidemark.recovery.checkpoint.RecoveryEntry;
import io.tidemark.reference.model.Product;
import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.SimulationConfig;
import io.tidemark.simulation.check.RecoveryCheck;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/** Starts a cluster from a checkpoint, and compares it with what the clients of the first cluster have seen. */
final class RecoveredExchangeCheck {
    private static final Duration OUTAGE = Duration.ofMinutes(1);
    /** Longer than a fence, a reclaim and a correction of the desk. */
    private static final Duration HALT_DURATION = Duration.ofSeconds(8);

    private static final long MIN_NEW_NUMBER = 1L << 32;
    private static final long TRANSFER_ID = 1L << 39;

    private final SimulatedExchange original;
    private final List<Call> calls;
    private final int keptEventCount;
    private final long keptTimeNs;
    private final GroupLayout layout;
    private final SimulatedExchange exchange;

    /** The checkpoint must have the first {@code keptEventCount} events, and what was answered before {@code keptTimeNs}. */
    RecoveredExchangeCheck(SimulatedExchange original, List<Call> calls, int keptEventCount, long keptTimeNs) {
        this.original = original;
        this.calls = calls;
        this.keptEventCount = keptEventCount;
        this.keptTimeNs = keptTimeNs;
        layout = original.getLayout();
        SimulationConfig config = original.getConfig();
        exchange = new SimulatedExchange(
                original.getOpeningBooks(),
                SimulationConfig.withSeed(config.seed())
                        .withShardCount(config.shardCount())
                        .withPolicy(config.policy()));
    }

    static void writeFile(Disk disk, String name, byte[] content) throws IOException {
        try (DiskFile file = disk.openFile(name)) {
            file.write(0, ByteBuffer.wrap(content));
        }
    }

    /** Returns the outcome, for the counts of a sweep. */
    String verifyRecovery(Checkpoint checkpoint, IntFunction<List<Disk>> copies) throws IOException {
        IntFunction<List<Disk>> disks = group -> exchange.getCluster().getGroupNodes(group).stream()
                .<Disk>map(SimulatedNode::getDisk)
                .toList();
        RecoveryEntry.writeSnapshots(
                checkpoint, checkpoint.getWallTimesUs().getMax() + OUTAGE.toNanos() / 1_000, disks);
        try {
            checkpoint.readArchives(copies, (group, name, content) -> {
                for (Disk disk : disks.apply(group)) {
                    writeFile(disk, name, content);
                }
            });
        } catch (IOException missingFile) {
            // A replica may lack a file that the other two hold, until it has copied it.
            return "site losses with an incomplete archive";
        }
        LostInterval lost = LostInterval.read(checkpoint);
        exchange.adoptSnapshots();
        exchange.runFor(OUTAGE.plusNanos(original.getCluster().getScheduler().nanoTime()));
        exchange.start().runFor(HALT_DURATION);
        verifyHalt();
        verifyLostFills(lost);
        verifyDeposits(lost);
        resumeTrading();
        new RecoveryCheck(exchange, List.of()).verifyCreditIsUsable();
        exchange.runFor(Duration.ofSeconds(1));
        LogAudit.run(
                        new ClusterChecker(
                                original.getOpeningBooks(),
                                layout,
                                exchange.getConfig().policy()),
                        node -> Optional.of(
                                exchange.getCluster().getNodes().get(node).openLogView()))
                .completenessCheck()
                .run();
        return lost.fills().isEmpty() ? "recoveries without lost fills" : "recoveries with lost fills";
    }

    private void verifyHalt() {
        for (AuditedEvent event : exchange.getEvents()) {
            Invariant.check(event.sequence() > MIN_NEW_NUMBER, "no sequence number is issued again: " + event);
            // The desk's corrections pass a halt.
            Invariant.check(
                    event.type() != HistoryType.FILLED || event.reason() != Reason.NONE || wasIssued(event.tradeId()),
                    "nothing trades before the market resumes: " + event);
        }
        new RecoveryCheck(exchange, List.of()).verifyNoOrderIsLive();
        Reason response =
                exchange.executeRequest(new SimulatedRequest.Transfer(TransferType.WITHDRAW, 0, TRANSFER_ID, 1));
        Invariant.check(response == Reason.HALTED, "a withdrawal is refused during the halt, but gets " + response);
    }

    private static boolean wasIssued(long tradeId) {
        return tradeId < MIN_NEW_NUMBER;
    }

    /** No reported trade is also in the checkpoint, whether it had been delivered or was in transit. */
    private void verifyLostFills(LostInterval lost) {
        Set<Long> lostIds = lost.fills().stream().map(LostFill::tradeId).collect(Collectors.toSet());
        for (List<AuditedEvent> events :
                List.of(original.getEvents().subList(0, keptEventCount), exchange.getEvents())) {
            for (AuditedEvent event : events) {
                Invariant.check(
                        event.type() != HistoryType.FILLED || !lostIds.contains(event.tradeId()),
                        "a fill is either kept or reported: " + event);
            }
        }
    }

    /** Entered again under its id, a reported deposit applies, and a kept one does not. */
    private void verifyDeposits(LostInterval lost) {
        for (Call call : calls) {
            if (call.getRequest() instanceof SimulatedRequest.Transfer transfer
                    && transfer.type() == TransferType.DEPOSIT
                    && call.isAnswered()
                    && call.getReason() == Reason.NONE) {
                boolean isKept = call.getResponseTimeNs() < keptTimeNs;
                String member =
                        original.getReferenceData().getMember(transfer.member()).name();
                boolean isReported = lost.changes().stream()
                        .anyMatch(change -> change.status() == Change.Status.COMPLETED
                                && change.key().equals(Long.toString(transfer.transferId()))
                                && change.description().endsWith(" " + member));
                Invariant.check(!(isKept && isReported), "a deposit is either kept or reported: " + transfer);
                if (isKept || isReported) {
                    long cash = exchange.getLedgerFunds(transfer.member()).cash();
                    exchange.executeRequest(transfer);
                    long increase = exchange.getLedgerFunds(transfer.member()).cash() - cash;
                    Invariant.check(
                            increase == (isKept ? 0 : transfer.amountCents()), "a deposit applies once: " + transfer);
                }
            }
        }
    }

    private void resumeTrading() {
        List<Command> commands = new ArrayList<>(RecoveryCheck.listLimitRemovals(exchange));
        commands.add(new Command.SetHalt(null, false));
        exchange.getReferenceData().getProducts().stream()
                .filter(Product::hasFeed)
                .forEach(product -> commands.add(new Command.SetMarkSource(product.name(), MarkSource.TRADES)));
        exchange.getReferenceData()
                .getProducts()
                .forEach(product -> commands.add(new Command.SetHalt(product.name(), false)));
        for (int index = 0; index < commands.size(); index++) {
            exchange.executeRequest(new SimulatedRequest.OperatorCommand("resumption-" + index, commands.get(index)));
        }
        exchange.waitUntilQuiescent();
    }
}
