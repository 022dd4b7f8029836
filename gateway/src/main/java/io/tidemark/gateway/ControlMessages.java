package io.tidemark.gateway;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.escrow.batch.BatchScheduler;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.wire.CancelNoticeAckEncoder;
import io.tidemark.protocol.wire.CancelNoticeDecoder;
import io.tidemark.protocol.wire.CloseSuspensionDecoder;
import io.tidemark.protocol.wire.CorrectionEndDecoder;
import io.tidemark.protocol.wire.CorrectionNoticeDecoder;
import io.tidemark.protocol.wire.DeniedLotsDecoder;
import io.tidemark.protocol.wire.DeskOrderDecoder;
import io.tidemark.protocol.wire.EpochFencedDecoder;
import io.tidemark.protocol.wire.ExposureQueryDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.FundingStatusDecoder;
import io.tidemark.protocol.wire.LeaseGrantDecoder;
import io.tidemark.protocol.wire.LeaseSuspensionDecoder;
import io.tidemark.protocol.wire.MarginCallStatusDecoder;
import io.tidemark.protocol.wire.MarginTermsAckDecoder;
import io.tidemark.protocol.wire.MarginTermsAckEncoder;
import io.tidemark.protocol.wire.PeerProbeDecoder;
import io.tidemark.protocol.wire.PollAgesDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReduceFrozenAfterFillsDecoder;
import io.tidemark.protocol.wire.ReduceFrozenDecoder;
import io.tidemark.protocol.wire.RegroupingProbeDecoder;
import io.tidemark.protocol.wire.RelayedCancelDecoder;
import io.tidemark.protocol.wire.RemovalAckDecoder;
import io.tidemark.protocol.wire.ReserveGrantDecoder;
import io.tidemark.protocol.wire.ReserveReleaseRequestDecoder;
import io.tidemark.protocol.wire.RetractOrdersDecoder;
import io.tidemark.protocol.wire.StepAckDecoder;
import io.tidemark.protocol.wire.StepPermitResponseDecoder;
import io.tidemark.protocol.wire.StepPermitReturnDecoder;
import io.tidemark.protocol.wire.StepProbeDecoder;
import io.tidemark.protocol.wire.WarningChangeDecoder;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.RegroupingProbes;
import io.tidemark.reference.warning.Warning;
import org.agrona.DirectBuffer;

/** Applies the messages of other groups that are off the order path. */
final class ControlMessages {
    private final CoreComponents core;
    private final CloseComponents closes;
    private final PathComponents path;
    private final CancelComponents cancels;
    private final ClaimPoller claimPoller;
    private final DeskOrderDispatcher deskDispatcher;
    private final OperatorChanges operatorChanges;

    ControlMessages(
            CoreComponents core,
            CloseComponents closes,
            PathComponents path,
            CancelComponents cancels,
            ClaimPoller claimPoller,
            DeskOrderDispatcher deskDispatcher,
            OperatorChanges operatorChanges) {
        this.core = core;
        this.closes = closes;
        this.path = path;
        this.cancels = cancels;
        this.claimPoller = claimPoller;
        this.deskDispatcher = deskDispatcher;
        this.operatorChanges = operatorChanges;
    }

    void onMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case LeaseGrantDecoder.TEMPLATE_ID -> {
                LeaseGrantDecoder grant = wrapDecoder(new LeaseGrantDecoder(), buffer, offset);
                core.leases.onGrant(core.layout.getIndexInRole(sourceGroup), grant.requestTimeNs());
                core.holder.recordLedgerRoundTrip(grant.requestTimeNs());
                path.parkedRequests.retryLeaseWaits();
            }
            case LeaseSuspensionDecoder.TEMPLATE_ID -> {
                core.leases.onSuspension(
                        core.layout.getIndexInRole(sourceGroup),
                        wrapDecoder(new LeaseSuspensionDecoder(), buffer, offset));
                path.parkedRequests.retryLeaseWaits();
            }
            case RetractOrdersDecoder.TEMPLATE_ID -> {
                RetractOrdersDecoder retraction = wrapDecoder(new RetractOrdersDecoder(), buffer, offset);
                path.retractedOrders.addRetraction(
                        retraction.member(), retraction.clientId(), retraction.account(), retraction.endRequestId());
            }
            case DeskOrderDecoder.TEMPLATE_ID ->
                deskDispatcher.dispatchOrder(sourceGroup, wrapDecoder(new DeskOrderDecoder(), buffer, offset));
            case CorrectionEndDecoder.TEMPLATE_ID ->
                ExchangeSettings.acknowledgeChange(
                        core.layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD),
                        wrapDecoder(new CorrectionEndDecoder(), buffer, offset).changeNumber(),
                        core.writer);
            case RegroupingProbeDecoder.TEMPLATE_ID -> {
                RegroupingProbeDecoder probe = wrapDecoder(new RegroupingProbeDecoder(), buffer, offset);
                RegroupingProbes.respondToProbe(
                        probe, core.accounts.getAccount(probe.account()).orderCount > 0, core.layout, core.writer);
            }
            case CancelNoticeDecoder.TEMPLATE_ID ->
                onCancelNotice(sourceGroup, wrapDecoder(new CancelNoticeDecoder(), buffer, offset));
            case StepPermitResponseDecoder.TEMPLATE_ID -> {
                closes.permits.onResponse(wrapDecoder(new StepPermitResponseDecoder(), buffer, offset));
                path.parkedRequests.retryLeaseWaits();
            }
            case StepPermitReturnDecoder.TEMPLATE_ID ->
                closes.permits.onReturned(wrapDecoder(new StepPermitReturnDecoder(), buffer, offset)
                        .member());
            case MarginTermsAckDecoder.TEMPLATE_ID -> {
                long changeNumber =
                        wrapDecoder(new MarginTermsAckDecoder(), buffer, offset).changeNumber();
                core.writer.send(
                        sourceGroup,
                        core.writer.begin(new MarginTermsAckEncoder()).changeNumber(changeNumber));
            }
            case StepProbeDecoder.TEMPLATE_ID -> BatchScheduler.respondToProbe(sourceGroup, core.writer);
            case RemovalAckDecoder.TEMPLATE_ID -> cancels.confirmations.onAcknowledgement(sourceGroup);
            case ExposureQueryDecoder.TEMPLATE_ID ->
                core.exposures.onQuery(sourceGroup, wrapDecoder(new ExposureQueryDecoder(), buffer, offset));
            case PollAgesDecoder.TEMPLATE_ID -> {
                core.markProbes.onResponse(sourceGroup, buffer, offset);
                core.margins.onProbeResponse();
                path.parkedRequests.retryLeaseWaits();
            }
            case StepAckDecoder.TEMPLATE_ID -> core.batches.onAcknowledgement(sourceGroup);
            case PeerProbeDecoder.TEMPLATE_ID -> core.leases.onPeerProbe(sourceGroup, buffer, offset);
            case EpochFencedDecoder.TEMPLATE_ID -> onEpochFenced(wrapDecoder(new EpochFencedDecoder(), buffer, offset));
            case MarginCallStatusDecoder.TEMPLATE_ID -> {
                MarginCallStatusDecoder status = wrapDecoder(new MarginCallStatusDecoder(), buffer, offset);
                core.credit.setMarginCall(status.member(), status.inMarginCall() == Flag.TRUE);
            }
            case WarningChangeDecoder.TEMPLATE_ID -> core.warnings.board.addCopy(Warning.decodeChange(buffer, offset));
            case DeniedLotsDecoder.TEMPLATE_ID -> {
                DeniedLotsDecoder denial = wrapDecoder(new DeniedLotsDecoder(), buffer, offset);
                core.warnings.deniedUses.addUse(denial.resource(), denial.used());
            }
            case FundingStatusDecoder.TEMPLATE_ID -> {
                core.proofs.onStatus(wrapDecoder(new FundingStatusDecoder(), buffer, offset));
                closes.reviews.onFundingStatus();
            }
            case RelayedCancelDecoder.TEMPLATE_ID -> {
                RelayedCancelDecoder cancel = wrapDecoder(new RelayedCancelDecoder(), buffer, offset);
                // Release 0.4.0 numbered its own.
                if (cancel.changeNumber() == 0) {
                    core.relayedCancels.onConfirmed(cancel);
                }
            }
            case CloseSuspensionDecoder.TEMPLATE_ID -> {
                // Only release 0.4.0 sends it. The shard now collects the margin on which such closes rely.
            }
            case ReserveGrantDecoder.TEMPLATE_ID ->
                closes.changes.onGrant(wrapDecoder(new ReserveGrantDecoder(), buffer, offset));
            case ReduceFrozenDecoder.TEMPLATE_ID -> {
                ReduceFrozenDecoder target = wrapDecoder(new ReduceFrozenDecoder(), buffer, offset);
                cancels.shortfalls.reduceFrozen(target.member(), target.maxFrozen(), core.holder.getEpoch());
            }
            case ReduceFrozenAfterFillsDecoder.TEMPLATE_ID ->
                cancels.shortfalls.reduceFrozen(
                        wrapDecoder(new ReduceFrozenAfterFillsDecoder(), buffer, offset), core.holder.getEpoch());
            case ReserveReleaseRequestDecoder.TEMPLATE_ID ->
                cancels.shortfalls.releaseOutdatedReserves(
                        wrapDecoder(new ReserveReleaseRequestDecoder(), buffer, offset)
                                .member());
            case CorrectionNoticeDecoder.TEMPLATE_ID -> {
                CorrectionNoticeDecoder notice = wrapDecoder(new CorrectionNoticeDecoder(), buffer, offset);
                core.counters.correctionDelayUs = core.clock.getWallTimeUs() - notice.markWallTimeUs();
            }
            default -> {
                operatorChanges.onMessage(sourceGroup, buffer, offset);
                core.warnings.requestReview();
            }
        }
    }

    /** The engines cancel the orders of the fenced epoch, and the holder drops what those release. */
    private void onEpochFenced(EpochFencedDecoder fence) {
        if (fence.epoch() >= core.holder.getEpoch()) {
            core.leases.startEpoch();
            cancels.shortfalls.startEpoch();
            closes.changes.dropReserves();
            core.holder.advanceEpoch(fence.epoch() + 1);
            claimPoller.pollResolvedClaims();
            closes.changes.adoptAccounts();
        }
    }

    /** The engine cancels the orders that precede the acknowledgement, which leaves those that still wait here. */
    private void onCancelNotice(int engineGroup, CancelNoticeDecoder notice) {
        int member = notice.member();
        int selectedAccount = notice.account();
        path.parkedRequests.rejectMatchingRequests(
                (account, request) -> !request.isReplace
                        && account.member.index == member
                        && (selectedAccount == CancelNoticeDecoder.accountNullValue()
                                || account.index == selectedAccount),
                Reason.CANCEL_REQUESTED);
        core.writer.send(
                engineGroup,
                core.writer.begin(new CancelNoticeAckEncoder()).member(member).account(selectedAccount));
    }
}
