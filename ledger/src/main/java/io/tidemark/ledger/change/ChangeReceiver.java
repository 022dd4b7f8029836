package io.tidemark.ledger.change;

import io.tidemark.ledger.funds.Confirmations;
import io.tidemark.ledger.funds.FundsMonitor;
import io.tidemark.ledger.limits.ExceededLimits;
import io.tidemark.ledger.limits.PositionLimits;
import io.tidemark.ledger.settlement.Settlement;
import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import io.tidemark.ledger.valuation.RevaluationScheduler;
import io.tidemark.ledger.valuation.TermsCredits;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.RetiredMessages;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AccountLimitUpdateDecoder;
import io.tidemark.protocol.wire.ChangeAckEncoder;
import io.tidemark.protocol.wire.ChangeEndDecoder;
import io.tidemark.protocol.wire.CloseDayDecoder;
import io.tidemark.protocol.wire.CloseExemptionDecoder;
import io.tidemark.protocol.wire.ConfirmMarksDecoder;
import io.tidemark.protocol.wire.CorrectionEndDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.GainReleaseDecoder;
import io.tidemark.protocol.wire.HeldLotsChangeDecoder;
import io.tidemark.protocol.wire.KillSwitchDecoder;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.MovedPositionEncoder;
import io.tidemark.protocol.wire.OperatorMarkDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.ProtectionUpdateDecoder;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.protocol.wire.RegroupingProbeDecoder;
import io.tidemark.protocol.wire.TokenStatusDecoder;
import io.tidemark.protocol.wire.UserRemovalDecoder;
import io.tidemark.protocol.wire.UserUpdateDecoder;
import io.tidemark.protocol.wire.UsersImportedDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.RegroupingProbes;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableInteger;

/** Every shard's part in operators' commands: it applies a change, and reports when the resulting work is done. */
public final class ChangeReceiver {
    /** A change is complete when {@code resources} are recalled, their live orders fit, and the shard is in {@code tradingDay}. */
    private record PendingChange(
            long changeNumber, int tradingDay, List<Long> resources, MutableInteger recalledCount) {}

    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final RevaluationScheduler corrector;
    private final PositionLimits limits;
    private final ExceededLimits exceededLimits;
    private final Settlement settlement;
    private final FundsMonitor monitor;
    private final TermsCredits termsCredits;
    private final Confirmations confirmations;
    private final List<PendingChange> pendingChanges = new ArrayList<>();

    /** The limits that the messages since the last {@code ChangeEnd} have changed. */
    private List<Long> changedResources = new ArrayList<>();

    public ChangeReceiver(
            Shard shard,
            Marks marks,
            Members members,
            RevaluationScheduler corrector,
            PositionLimits limits,
            Settlement settlement,
            FundsMonitor monitor,
            TermsCredits termsCredits,
            Confirmations confirmations) {
        this.confirmations = confirmations;
        this.monitor = monitor;
        this.termsCredits = termsCredits;
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.corrector = corrector;
        this.limits = limits;
        exceededLimits = new ExceededLimits(shard, limits);
        this.settlement = settlement;
    }

    public void onMessage(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case ReferenceChangeDecoder.TEMPLATE_ID -> {
                ReferenceData previousData = shard.getReferenceData();
                List<ReferenceUpdate> updates = shard.settings.applyReferenceChange(buffer, offset);
                if (updates.stream().anyMatch(ReferenceUpdate::setsMarginTerms)) {
                    monitor.onMarginTermsChange(previousData);
                    termsCredits.onMarginTermsChange(ExchangeSettings.decodeChangeNumber(buffer, offset), previousData);
                }
                marks.adoptReferenceData();
                if (updates.stream().anyMatch(ReferenceUpdate::isListing)) {
                    corrector.onListing();
                }
                updates.forEach(update -> onReferenceUpdate(update, previousData));
                members.adoptReferenceData();
            }
            case OperatorMarkDecoder.TEMPLATE_ID, PriceBoundDecoder.TEMPLATE_ID -> {
                marks.onOperatorMark(buffer, offset);
                monitor.onBoundsChange();
            }
            case ConfirmMarksDecoder.TEMPLATE_ID -> {
                // The engines' confirmations have its effect.
            }
            case MemberTokenDecoder.TEMPLATE_ID,
                    TokenStatusDecoder.TEMPLATE_ID,
                    UserUpdateDecoder.TEMPLATE_ID,
                    UserRemovalDecoder.TEMPLATE_ID,
                    UsersImportedDecoder.TEMPLATE_ID -> shard.settings.applyUserMessage(buffer, offset);
            case KillSwitchDecoder.TEMPLATE_ID -> shard.settings.applyKillSwitch(buffer, offset);
            case AccountLimitUpdateDecoder.TEMPLATE_ID ->
                shard.settings.getAccountLimits().applyUpdate(buffer, offset);
            case ProtectionUpdateDecoder.TEMPLATE_ID ->
                shard.settings.getProtections().applyUpdate(buffer, offset);
            case CloseExemptionDecoder.TEMPLATE_ID -> {
                // Only gateways keep the exemptions.
            }
            case GainReleaseDecoder.TEMPLATE_ID -> {
                LedgerMember member = members.findMember(Messages.wrapDecoder(new GainReleaseDecoder(), buffer, offset)
                        .member());
                if (member != null) {
                    member.settlementGains = 0;
                }
            }
            case CloseDayDecoder.TEMPLATE_ID -> settlement.onCloseDay();
            case HeldLotsChangeDecoder.TEMPLATE_ID -> {
                HeldLotsChangeDecoder change = Messages.wrapDecoder(new HeldLotsChangeDecoder(), buffer, offset);
                shard.lender.addHeldLots(change.resource(), change.weightedLots());
                shard.uses.changes.addResource(change.resource());
            }
            case RegroupingProbeDecoder.TEMPLATE_ID ->
                onProbe(Messages.wrapDecoder(new RegroupingProbeDecoder(), buffer, offset));
            case CorrectionEndDecoder.TEMPLATE_ID -> {
                CorrectionEndDecoder end = Messages.wrapDecoder(new CorrectionEndDecoder(), buffer, offset);
                awaitLimits(end.changeNumber(), limits.recallExceededLimits(end));
            }
            case ChangeEndDecoder.TEMPLATE_ID ->
                onChangeEnd(Messages.wrapDecoder(new ChangeEndDecoder(), buffer, offset)
                        .changeNumber());
            default ->
                Invariant.check(
                        RetiredMessages.isRetired(templateId), "a shard knows the message template", templateId);
        }
    }

    void onChangeEnd(long changeNumber) {
        awaitLimits(changeNumber, changedResources);
        changedResources = new ArrayList<>();
    }

    private void awaitLimits(long changeNumber, List<Long> resources) {
        var change = new PendingChange(changeNumber, settlement.getRequestedDay(), resources, new MutableInteger());
        resources.forEach(exceededLimits::addLimit);
        if (!tryCompleteChange(change)) {
            sendAck(changeNumber, 0, /* isComplete= */ false);
            pendingChanges.add(change);
        }
    }

    public ExceededLimits getExceededLimits() {
        return exceededLimits;
    }

    public void completeChanges() {
        exceededLimits.endEntry();
        pendingChanges.removeIf(this::tryCompleteChange);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, changedResources, output::writeLong);
        Snapshots.writeEach(output, pendingChanges, change -> {
            output.writeLong(change.changeNumber());
            output.writeInt(change.tradingDay());
            output.writeInt(change.recalledCount().get());
            Snapshots.writeEach(output, change.resources(), output::writeLong);
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> changedResources.add(input.readLong()));
        Snapshots.readEach(input, () -> {
            var change = new PendingChange(
                    input.readLong(), input.readInt(), new ArrayList<>(), new MutableInteger(input.readInt()));
            Snapshots.readEach(input, () -> change.resources().add(input.readLong()));
            pendingChanges.add(change);
        });
    }

    private void onReferenceUpdate(ReferenceUpdate update, ReferenceData previousData) {
        if (update.setsMarginTerms() || update instanceof ReferenceUpdate.HedgeUpdate) {
            corrector.onMarginRateChange();
        } else if (update instanceof ReferenceUpdate.SetPriceLimits) {
            monitor.onBoundsChange();
        } else if (update instanceof ReferenceUpdate.SetDefaultLimit defaultLimit) {
            changedResources.addAll(limits.applyDefault(defaultLimit));
        } else if (update instanceof ReferenceUpdate.SetLimitOverride override) {
            changedResources.addAll(limits.applyOverride(override));
        } else if (update instanceof ReferenceUpdate.ChangeGroup move) {
            limits.moveHeldLots(
                    move.account(), previousData.getAccountGroup(move.account()), members.getAccountPositions());
        } else if (update instanceof ReferenceUpdate.SetAccountGateway move) {
            onAccountMoved(move.account(), previousData.getAccountGateway(move.account()));
        } else if (update instanceof ReferenceUpdate.EndRegrouping end) {
            changedResources.addAll(
                    limits.recallExceededLimits(shard.getReferenceData().getAccountGroup(end.account())));
        }
    }

    private void onAccountMoved(int account, int sourceGateway) {
        LedgerMember member = members.findMember(shard.getReferenceData().getAccountMember(account));
        if (member == null) {
            return;
        }
        confirmations.onAccountMoved(member, account, sourceGateway);
        PositionStore positions = members.getAccountPositions();
        for (int entry = 0; entry < positions.getEntryCount(account); entry++) {
            shard.writer.send(
                    shard.layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD),
                    shard.writer
                            .begin(new MovedPositionEncoder())
                            .longLots(positions.getEntryLongLots(account, entry))
                            .shortLots(positions.getEntryShortLots(account, entry))
                            .account(account)
                            .contract(positions.getEntryContract(account, entry)));
        }
    }

    private void onProbe(RegroupingProbeDecoder probe) {
        if (probe.forward() == Flag.TRUE) {
            RegroupingProbes.forwardProbe(probe, /* isBusy= */ false, shard.layout, shard.writer);
        } else {
            RegroupingProbes.respondToProbe(probe, probe.busy() == Flag.TRUE, shard.layout, shard.writer);
        }
    }

    private boolean tryCompleteChange(PendingChange change) {
        for (MutableInteger index = change.recalledCount();
                index.get() < change.resources().size();
                index.increment()) {
            long resource = change.resources().get(index.get());
            if (!shard.lender.getPool(resource).isRecallComplete() || exceededLimits.containsLimit(resource)) {
                return false;
            }
        }
        if (settlement.getTradingDay() < change.tradingDay() || hasOutdatedHedgeCredit()) {
            return false;
        }
        long exceededCount = change.resources().stream()
                .filter(resource -> shard.lender.getPool(resource).getPendingCapacity() > 0)
                .count();
        sendAck(change.changeNumber(), (int) exceededCount, /* isComplete= */ true);
        return true;
    }

    /** A gateway shrinks its reserves with a lower credit, so every member's figures must have that credit first. */
    private boolean hasOutdatedHedgeCredit() {
        int version = shard.getReferenceData().getLastHedgeChangeVersion();
        return version > 0 && members.listMembers().stream().anyMatch(member -> member.valuation.spreadCount < version);
    }

    private void sendAck(long changeNumber, int exceededLimitCount, boolean isComplete) {
        ChangeAckEncoder ack = shard.writer
                .begin(new ChangeAckEncoder())
                .changeNumber(changeNumber)
                .exceededLimitCount(exceededLimitCount)
                .complete(Messages.toFlag(isComplete));
        shard.writer.send(shard.layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD), ack);
    }
}
