package io.tidemark.ledger.change;

import io.tidemark.control.ChangePlan;
import io.tidemark.control.ChangeSubjects;
import io.tidemark.control.CommandAssembler;
import io.tidemark.control.CommandPlanner;
import io.tidemark.control.ParsedCommand;
import io.tidemark.control.PositionPlanner;
import io.tidemark.control.RecentDecisions;
import io.tidemark.control.limits.AccountLimitDescriptions;
import io.tidemark.control.user.KillSwitchPlanner;
import io.tidemark.control.user.UserDescriptions;
import io.tidemark.ledger.lease.GrantedLeases;
import io.tidemark.ledger.settlement.NegativeBalances;
import io.tidemark.ledger.settlement.SettlementReview;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AdminJson;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.CommandKeys;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AccountReleasedDecoder;
import io.tidemark.protocol.wire.ChangeAckDecoder;
import io.tidemark.protocol.wire.CorrectionResultDecoder;
import io.tidemark.protocol.wire.LoggedCommandDecoder;
import io.tidemark.protocol.wire.MovedPositionDecoder;
import io.tidemark.protocol.wire.PositionCorrectionDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.RegroupingStatusDecoder;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.CarriedImbalance;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Shard 0's part in operators' commands: it validates each once, records it and rolls it out to the other groups. */
public final class ChangeAuthority {
    /** Per kind of plan and for halts, so that stalled changes never keep a kill switch or a halt from being accepted. */
    static final int MAX_ROLLOUT_COUNT = 1_000;

    /** The key of a rollout that no command has started. */
    private static final String NO_KEY = "";

    /** The same for the commands of each member's users, which do not count toward the operators' limit. */
    static final int MAX_MEMBER_ROLLOUT_COUNT = 100;

    private static final long PROBE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

    /** Engines stop matching until a settlement is complete, so it starts only after its probe has been answered. */
    private record ProbedSettlement(long probeNumber, long deadlineNs, Command command) {}

    private final Shard shard;
    private final CommandPlanner planner;
    private final SettlementReview review;
    private final NegativeBalances deficits;
    private final CarriedImbalance imbalance;
    private final ChangeReceiver receiver;
    private final ChangeLog changeLog;
    private final GrantedLeases leases;
    private final Map<Long, Rollout> rolloutsByNumber = new TreeMap<>();
    private final RecentDecisions decisions = new RecentDecisions();
    private final PositionCorrections corrections;
    private final Regroupings regroupings;
    private final AccountMoves moves;
    private long changeCount;
    private @Nullable ProbedSettlement probedSettlement;

    public ChangeAuthority(
            Shard shard,
            CommandPlanner planner,
            SettlementReview review,
            NegativeBalances deficits,
            CarriedImbalance imbalance,
            ChangeReceiver receiver,
            ChangeLog changeLog,
            GrantedLeases leases) {
        this.shard = shard;
        this.planner = planner;
        this.review = review;
        this.deficits = deficits;
        this.imbalance = imbalance;
        this.receiver = receiver;
        this.changeLog = changeLog;
        this.leases = leases;
        corrections = new PositionCorrections(shard);
        regroupings = new Regroupings(shard, leases);
        moves = new AccountMoves(shard, leases, regroupings, changeLog);
    }

    public void onCommand(LoggedCommandDecoder command) {
        applyCommand(new ParsedCommand(command));
    }

    public void onCommand(CommandAssembler.Step step) {
        switch (step.index()) {
            case CommandAssembler.Step.CHECKSUM -> step.command().getChecksum();
            case CommandAssembler.Step.PLAN -> step.command().preparePlan(planner, shard.getReferenceData());
            case CommandAssembler.Step.APPLY -> applyCommand(step.command());
            default -> {}
        }
    }

    private void applyCommand(ParsedCommand command) {
        LedgerRequest.Submit request = command.request;
        if (shard.index != LedgerRequest.AUTHORITY_SHARD || changeLog.findCommand(request.key()) != null) {
            return;
        }
        String description = planner.describeCommand(request.command());
        changeLog.addCommand(command, description);
        if (request.command() instanceof Command.MoveCommand move) {
            startMove(command, move);
            return;
        }
        ChangePlan plan = planOrReject(request.key(), () -> {
            ChangePlan validPlan = command.getPlan(planner, shard.getReferenceData());
            decisions.checkIsLatest(command, shard.getReferenceData(), shard.getNowNs());
            return validPlan;
        });
        if (plan != null && plan.kind() == ChangePlan.Kind.SETTLEMENT) {
            review.startReview((Command.Settle) request.command());
            startRollout(request.key(), planner.createProbe());
            probedSettlement =
                    new ProbedSettlement(changeCount, shard.getNowNs() + PROBE_TIMEOUT_NS, request.command());
        } else if (plan != null) {
            decisions.addDecision(command, shard.getReferenceData(), shard.getNowNs());
            changeLog.showToMember(
                    request.key(), UserDescriptions.findMember(request.command(), shard.getReferenceData()));
            if (request.command() instanceof Command.SetAccountLimits limits) {
                changeLog.showToMember(
                        request.key(), AccountLimitDescriptions.findMember(limits, shard.getReferenceData()));
                changeLog.addRemark(request.key(), AccountLimitDescriptions.describeOtherLevel(limits, shard.settings));
            } else if (request.command() instanceof Command.SetRateLimit rate) {
                changeLog.showToMember(request.key(), rate.member());
            }
            changeLog.addRemark(
                    request.key(), new KillSwitchPlanner(shard.settings).describeRemainingBlock(request.command()));
            startRollout(request.key(), plan);
        }
    }

    /** A settlement removes expired positions at the shards and the gateways at different times, so it excludes a move. */
    private void startMove(ParsedCommand command, Command.MoveCommand move) {
        String key = command.request.key();
        try {
            decisions.checkIsLatest(command, shard.getReferenceData(), shard.getNowNs());
            if (isSettling()) {
                throw new InvalidInputException("a settlement is in progress");
            }
            moves.startMove(key, move, this::checkIsNotCorrected);
            decisions.addDecision(command, shard.getReferenceData(), shard.getNowNs());
        } catch (InvalidInputException error) {
            changeLog.finishCommand(key, Change.Status.REJECTED, String.valueOf(error.getMessage()));
        }
    }

    /** Any shard passes a gateway's response on to shard 0. */
    public void onAccountReleased(DirectBuffer buffer, int offset) {
        if (shard.index == LedgerRequest.AUTHORITY_SHARD) {
            moves.onReleased(Messages.wrapDecoder(new AccountReleasedDecoder(), buffer, offset));
        } else {
            forwardMessage(shard.layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD), buffer, offset);
        }
    }

    public void onMovedPosition(DirectBuffer buffer, int offset) {
        int account =
                Messages.wrapDecoder(new MovedPositionDecoder(), buffer, offset).account();
        forwardMessage(shard.getReferenceData().getAccountGateway(account), buffer, offset);
    }

    private void forwardMessage(int group, DirectBuffer buffer, int offset) {
        shard.outbox.send(group, buffer, offset, Messages.getFixedLength(buffer, offset));
    }

    public void onBoundRequest(PriceBoundDecoder request) {
        ChangePlan plan = planner.planBound(request.contract(), request.price());
        var rollout = new Rollout(++changeCount, NO_KEY, plan, shard.getReferenceData());
        rolloutsByNumber.put(rollout.changeNumber, rollout);
    }

    public void onAck(int group, ChangeAckDecoder ack) {
        Rollout rollout = rolloutsByNumber.get(ack.changeNumber());
        // A gateway that was lost acknowledges changes that completed without it.
        if (rollout != null) {
            rollout.onAck(group, ack);
        }
    }

    public void onCorrectionResult(int engineGroup, CorrectionResultDecoder result) {
        Rollout rollout = Objects.requireNonNull(rolloutsByNumber.get(result.changeNumber()));
        String detail = corrections.applyResult(rollout.plan, result);
        if (result.filledQuantity() == 0) {
            changeLog.finishCommand(rollout.key, Change.Status.REJECTED, detail);
            rolloutsByNumber.remove(rollout.changeNumber);
        } else {
            changeLog.addRemark(rollout.key, detail);
            rollout.onResult(engineGroup);
        }
    }

    public void onRecovery() {
        moves.onRecovery();
    }

    public void onRegroupingStatus(RegroupingStatusDecoder status) {
        regroupings.onStatus(status);
        moves.onProbeStatus(status);
    }

    /** A move changes the figures of this shard's members, which the same entry must publish (B950). */
    public void advanceMoves() {
        moves.advanceMoves((key, updates) -> startRollout(key, planner.planMove(updates)));
    }

    public void advanceRollouts() {
        regroupings.advanceRegroupings((key, update) -> startRollout(key, planner.planRegroupingStep(update)));

        if (probedSettlement != null) {
            checkProbe(probedSettlement);
        }
        if (rolloutsByNumber.isEmpty()) {
            return;
        }
        Map<String, Integer> writerStageCounts = new HashMap<>();
        Map<String, Integer> readerStageCounts = new HashMap<>();
        for (Iterator<Rollout> rollouts = rolloutsByNumber.values().iterator(); rollouts.hasNext(); ) {
            Rollout rollout = rollouts.next();
            if (rollout.getStartedStageCount() == 0) {
                if (streamRollouts(ChangePlan.Kind.SETTLEMENT).findAny().isPresent()) {
                    continue;
                }
                startFirstStage(rollout);
            }
            if (!rollout.areAllStagesStarted()) {
                advanceInOrder(rollout, writerStageCounts, readerStageCounts);
            }
            if (rollout.plan.kind() != ChangePlan.Kind.PROBE && rollout.isComplete(shard.layout, leases)) {
                ReferenceUpdate.RegroupingUpdate step = rollout.subjects.findRegrouping();
                if (rollout.plan.kind() != ChangePlan.Kind.PRICE_BOUND
                        && (step == null || !regroupings.tryContinue(rollout.key, step))) {
                    String outcome = rollout.describeOutcome(shard.layout, deficits);
                    if (!moves.tryComplete(rollout.key, outcome)) {
                        changeLog.completeCommand(rollout.key, outcome);
                    }
                }
                rollouts.remove();
                // A lost gateway has the terms and the spreads in its channel, but cannot announce them.
                if (rollout.subjects.setsMarginTerms()) {
                    ExchangeSettings.acknowledgeMarginTerms(rollout.changeNumber, shard.layout, shard.writer);
                }
                if (rollout.plan.kind() == ChangePlan.Kind.REFERENCE
                        && streamRollouts(ChangePlan.Kind.REFERENCE).findAny().isEmpty()) {
                    ExchangeSettings.announceSpreadCount(shard.getReferenceData(), shard.layout, shard.writer);
                }
            }
        }
    }

    /** Adds the awaited groups to the record of a change in progress. */
    public Change addProgress(Change change) {
        if (change.status() != Change.Status.IN_PROGRESS) {
            return change;
        }
        return rolloutsByNumber.values().stream()
                .filter(rollout -> rollout.key.equals(change.key()))
                .findFirst()
                .map(rollout -> rollout.describeProgress(shard.layout))
                .or(() -> Optional.ofNullable(moves.describeProgress(change.key())))
                .map(progress -> change.withStatus(change.status(), progress))
                .orElseGet(() -> change.withStatus(change.status(), regroupings.describeProgress(change.key())));
    }

    public boolean isSuperseded(Command command) {
        return decisions.isOverwritten(command, shard.getReferenceData());
    }

    public long getNextDeadlineNs() {
        return Math.min(
                Math.min(regroupings.getNextDeadlineNs(), moves.getNextDeadlineNs()),
                probedSettlement == null ? StateMachine.NO_DEADLINE : probedSettlement.deadlineNs());
    }

    public int getRolloutCount() {
        return rolloutsByNumber.size() + regroupings.getCount() + moves.getCount();
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(changeCount);
        decisions.writeSnapshot(output);
        output.writeBoolean(probedSettlement != null);
        if (probedSettlement != null) {
            Snapshots.writeLongs(output, probedSettlement.probeNumber(), probedSettlement.deadlineNs());
            Snapshots.writeBytes(output, AdminJson.write(probedSettlement.command()));
        }
        Snapshots.writeEach(output, rolloutsByNumber.values(), rollout -> rollout.writeSnapshot(output));
        corrections.writeSnapshot(output);
        regroupings.writeSnapshot(output);
        moves.writeSnapshot(output);
    }

    public void readSnapshot(DataInput input) throws IOException {
        changeCount = input.readLong();
        decisions.readSnapshot(input);
        if (input.readBoolean()) {
            probedSettlement = new ProbedSettlement(
                    input.readLong(), input.readLong(), AdminJson.read(Snapshots.readBytes(input), Command.class));
        }
        Snapshots.readEach(input, () -> {
            Rollout rollout = Rollout.readSnapshot(input, shard.getReferenceData());
            rolloutsByNumber.put(rollout.changeNumber, rollout);
        });
        corrections.readSnapshot(input);
        regroupings.readSnapshot(input);
        moves.readSnapshot(input);
    }

    /**
     * Keeps {@code rollout} behind the earlier rollouts of its subjects, and records its progress for later ones. The maps have, by subject,
     * the fewest stages that an earlier writer and an earlier reader have started.
     */
    private void advanceInOrder(
            Rollout rollout, Map<String, Integer> writerStageCounts, Map<String, Integer> readerStageCounts) {
        int maxStageCount = Integer.MAX_VALUE;
        for (String subject : rollout.subjects.getWrittenSubjects()) {
            maxStageCount = Math.min(maxStageCount, writerStageCounts.getOrDefault(subject, maxStageCount));
            maxStageCount = Math.min(maxStageCount, readerStageCounts.getOrDefault(subject, maxStageCount));
        }
        for (String subject : rollout.subjects.getReadSubjects()) {
            maxStageCount = Math.min(maxStageCount, writerStageCounts.getOrDefault(subject, maxStageCount));
        }
        rollout.advanceStages(shard, maxStageCount);
        for (String subject : rollout.subjects.getWrittenSubjects()) {
            writerStageCounts.merge(subject, rollout.getStartedStageCount(), Math::min);
        }
        for (String subject : rollout.subjects.getReadSubjects()) {
            readerStageCounts.merge(subject, rollout.getStartedStageCount(), Math::min);
        }
    }

    private @Nullable ChangePlan planOrReject(String key, Supplier<ChangePlan> planSupplier) {
        try {
            ChangePlan plan = planSupplier.get();
            checkConflicts(plan, CommandKeys.findMember(key));
            return plan;
        } catch (InvalidInputException error) {
            changeLog.finishCommand(key, Change.Status.REJECTED, String.valueOf(error.getMessage()));
            return null;
        }
    }

    private void checkProbe(ProbedSettlement settlement) {
        Rollout probe = Objects.requireNonNull(rolloutsByNumber.get(settlement.probeNumber()));
        // A settlement at the marks needs the price set of a mark that still waits for its contract's listing.
        boolean isAnswered = probe.isComplete(shard.layout, leases)
                && streamRollouts(ChangePlan.Kind.MARK).allMatch(mark -> mark.isComplete(shard.layout, leases))
                && streamRollouts(ChangePlan.Kind.PRICE_BOUND).allMatch(Rollout::areAllStagesStarted);
        String outdatedContract = review.findOutdatedMark(
                (Command.Settle) settlement.command(), settlement.deadlineNs() - PROBE_TIMEOUT_NS);
        if ((!isAnswered || outdatedContract != null) && shard.getNowNs() < settlement.deadlineNs()) {
            return;
        }
        probedSettlement = null;
        rolloutsByNumber.remove(probe.changeNumber);
        String objection = isAnswered ? review.findObjection() : "timed out " + probe.describeProgress(shard.layout);
        ChangePlan plan = planOrReject(probe.key, () -> {
            if (objection != null) {
                throw new InvalidInputException(objection);
            }
            if (outdatedContract != null) {
                throw new InvalidInputException(
                        "contract '" + outdatedContract
                                + "' has no settlement price, and its mark is stale; give its price, or repeat once its product's engines reach each other");
            }
            return planner.createPlan(settlement.command());
        });
        if (plan == null) {
            review.abandonReview();
        } else {
            decisions.addSettlement(shard.getNowNs());
            corrections.onSettlement();
            // Recorded now, while the contracts that this settlement expires still count.
            changeLog.addRemark(probe.key, imbalance.describeContracts(shard.getReferenceData()));
            startRollout(probe.key, plan);
        }
    }

    /** This shard applies the change at once, so that the next command is validated against its result. */
    private void startRollout(String key, ChangePlan plan) {
        Rollout rollout = new Rollout(++changeCount, key, plan, shard.getReferenceData());
        rolloutsByNumber.put(rollout.changeNumber, rollout);
        startFirstStage(rollout);
    }

    private void startFirstStage(Rollout rollout) {
        ChangePlan plan = rollout.plan;
        plan.messages().forEach(message -> ExchangeSettings.setChangeNumber(message, rollout.changeNumber));
        rollout.advanceStages(shard, 1);
        if (plan.kind() == ChangePlan.Kind.POSITION) {
            corrections.startPlan(plan);
            return;
        }
        plan.messages().forEach(message -> receiver.onMessage(new UnsafeBuffer(message), 0));
        if (plan.stages().get(0).get(shard.layout.getShardGroup(shard.index))) {
            receiver.onChangeEnd(rollout.changeNumber);
        }
    }

    private void checkConflicts(ChangePlan plan, @Nullable String senderMember) {
        ChangePlan.Kind kind = plan.kind();
        var subjects = new ChangeSubjects(plan, shard.getReferenceData());
        if (kind == ChangePlan.Kind.SETTLEMENT && moves.hasMoves()) {
            throw new InvalidInputException("a move of accounts is in progress");
        }
        if (isSettling()
                && (kind == ChangePlan.Kind.SETTLEMENT
                        || kind == ChangePlan.Kind.MARK
                        || kind == ChangePlan.Kind.GAIN_RELEASE
                        || kind == ChangePlan.Kind.POSITION
                        || subjects.isChangeOfContracts())) {
            throw new InvalidInputException("a settlement is in progress");
        }
        if (kind == ChangePlan.Kind.POSITION) {
            corrections.checkPlan(plan);
            PositionCorrectionDecoder correction = PositionPlanner.decodePlan(plan);
            IntStream.of(correction.buyer(), correction.seller()).forEach(moves::checkIsNotMoving);
        }
        ReferenceUpdate.RegroupingUpdate regrouping = subjects.findRegrouping();
        if (regrouping != null) {
            checkIsNotCorrected(regrouping.account());
            moves.checkIsNotMoving(regrouping.account());
        }

        int maxCount = senderMember == null ? MAX_ROLLOUT_COUNT : MAX_MEMBER_ROLLOUT_COUNT;
        if (streamRollouts(kind)
                                .filter(rollout -> rollout.subjects.isHalt() == subjects.isHalt())
                                .filter(rollout -> Objects.equals(CommandKeys.findMember(rollout.key), senderMember))
                                .count()
                        + (regrouping == null ? 0 : regroupings.getCount())
                >= maxCount) {
            throw new InvalidInputException(maxCount + " changes are in progress, which is the maximum");
        }
    }

    private boolean isSettling() {
        return probedSettlement != null
                || streamRollouts(ChangePlan.Kind.SETTLEMENT).findAny().isPresent();
    }

    private void checkIsNotCorrected(int account) {
        corrections.checkIsNotCorrected(
                account, streamRollouts(ChangePlan.Kind.POSITION).map(rollout -> rollout.plan));
    }

    private Stream<Rollout> streamRollouts(ChangePlan.Kind kind) {
        return rolloutsByNumber.values().stream().filter(rollout -> rollout.plan.kind() == kind);
    }
}
