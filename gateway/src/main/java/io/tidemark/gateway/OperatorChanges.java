package io.tidemark.gateway;

import static io.tidemark.protocol.Messages.wrapDecoder;

import io.tidemark.gateway.move.MovingAccounts;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.RetiredMessages;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.wire.AccountLimitUpdateDecoder;
import io.tidemark.protocol.wire.ChangeEndDecoder;
import io.tidemark.protocol.wire.CloseDayDecoder;
import io.tidemark.protocol.wire.CloseExemptionDecoder;
import io.tidemark.protocol.wire.DayClosedEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.KillSwitchDecoder;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.MovedPositionDecoder;
import io.tidemark.protocol.wire.OperatorMarkDecoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.ProtectionUpdateDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.protocol.wire.ReleaseAccountDecoder;
import io.tidemark.protocol.wire.TokenStatusDecoder;
import io.tidemark.protocol.wire.UserRemovalDecoder;
import io.tidemark.protocol.wire.UserUpdateDecoder;
import io.tidemark.protocol.wire.UsersImportedDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.settings.OrderSelection;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies the operators' changes, which shard 0 sends. */
final class OperatorChanges {
    private final CoreComponents core;
    private final CloseComponents closes;
    private final PathComponents path;
    private final CancelComponents cancels;
    private final MovingAccounts moves;

    OperatorChanges(
            CoreComponents core,
            CloseComponents closes,
            PathComponents path,
            CancelComponents cancels,
            MovingAccounts moves) {
        this.core = core;
        this.closes = closes;
        this.path = path;
        this.cancels = cancels;
        this.moves = moves;
    }

    void onMessage(int sourceGroup, DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case ReferenceChangeDecoder.TEMPLATE_ID -> applyReferenceChange(buffer, offset);
            case KillSwitchDecoder.TEMPLATE_ID -> {
                OrderSelection selection = core.settings.applyKillSwitch(buffer, offset);
                core.accounts.applySettings();
                if (selection != null) {
                    cancels.massCancels.cancelBlockedOrders(selection, Reason.KILL_SWITCH);
                }
            }
            case MemberTokenDecoder.TEMPLATE_ID,
                    TokenStatusDecoder.TEMPLATE_ID,
                    UserUpdateDecoder.TEMPLATE_ID,
                    UserRemovalDecoder.TEMPLATE_ID,
                    UsersImportedDecoder.TEMPLATE_ID -> onUserChanged(core.settings.applyUserMessage(buffer, offset));
            case AccountLimitUpdateDecoder.TEMPLATE_ID ->
                cancels.limitCancels.onNewLimits(
                        core.settings.getAccountLimits().applyUpdate(buffer, offset));
            case ProtectionUpdateDecoder.TEMPLATE_ID -> {
                core.settings.getProtections().applyUpdate(buffer, offset);
                core.accounts.applyRateLimits();
            }
            case CloseExemptionDecoder.TEMPLATE_ID -> {
                CloseExemptionDecoder exemption = wrapDecoder(new CloseExemptionDecoder(), buffer, offset);
                closes.reserves.getExits().setExempt(exemption.member(), exemption.exempt() == Flag.TRUE);
                GatewayMember member = core.accounts.findMember(exemption.member());
                if (member != null && exemption.exempt() != Flag.TRUE) {
                    closes.reviews.reviewMember(member);
                    if (closes.exemptCloses.awaitsReview(member)) {
                        cancels.scan.addPass();
                    }
                }
            }
            case OperatorMarkDecoder.TEMPLATE_ID, PriceBoundDecoder.TEMPLATE_ID -> {
                core.margins.onOperatorMark(buffer, offset);
                reviewStaleReserves();
            }
            case ReleaseAccountDecoder.TEMPLATE_ID ->
                moves.onReleaseRequest(wrapDecoder(new ReleaseAccountDecoder(), buffer, offset));
            case MovedPositionDecoder.TEMPLATE_ID ->
                moves.onMovedPosition(wrapDecoder(new MovedPositionDecoder(), buffer, offset));
            case CloseDayDecoder.TEMPLATE_ID -> closeDay(wrapDecoder(new CloseDayDecoder(), buffer, offset));
            case ChangeEndDecoder.TEMPLATE_ID -> {
                long changeNumber =
                        wrapDecoder(new ChangeEndDecoder(), buffer, offset).changeNumber();
                if (!cancels.oversizedOrders.tryDeferAck(sourceGroup, changeNumber)
                        && !cancels.limitCancels.tryDeferAck(sourceGroup, changeNumber)) {
                    closes.reviews.onChangeEnd(sourceGroup, changeNumber);
                }
            }
            default ->
                Invariant.check(
                        RetiredMessages.isRetired(templateId), "a gateway knows the message template", templateId);
        }
    }

    private void applyReferenceChange(DirectBuffer buffer, int offset) {
        ReferenceData previous = core.settings.getReferenceData();
        core.margins.sampleMarks();
        List<ReferenceUpdate> updates = core.settings.applyReferenceChange(buffer, offset);
        core.contracts.applySettings();
        cancels.oversizedOrders.onUpdates(updates, core.settings.getReferenceData());
        core.accounts.applySettings();
        closes.changes.applyTerms(core.settings.getReferenceData());
        moves.onUpdates(updates, previous);
        for (ReferenceUpdate update : updates) {
            if (update instanceof ReferenceUpdate.BeginRegrouping start) {
                cancels.massCancels.cancelBlockedOrders(
                        new OrderSelection(PartyType.ACCOUNT, start.account()), Reason.ACCOUNT_REGROUPED);
            }
        }
        if (core.settings.getReferenceData().getHedgeVersion() > previous.getHedgeVersion()) {
            ExchangeSettings.announceSpreadCount(core.settings.getReferenceData(), core.layout, core.writer);
        }
        // Precedes the claims of the review, which may need the margin that the shards withhold until then.
        if (updates.stream().anyMatch(ReferenceUpdate::setsMarginTerms)) {
            core.margins.onMarginTermsChange();
            closes.lossHolds.onMarginTermsChange(previous);
            ExchangeSettings.acknowledgeMarginTerms(
                    ExchangeSettings.decodeChangeNumber(buffer, offset), core.layout, core.writer);
        }
        if (updates.stream().anyMatch(OperatorChanges::changesMargin)) {
            closes.reviews.reviewAccounts(core.accounts.getAccounts());
        } else if (updates.stream().anyMatch(ReferenceUpdate.SetPriceLimits.class::isInstance)) {
            reviewStaleReserves();
        }
    }

    /** Follows wider price bounds, which a reserve covers for each stale mark. */
    private void reviewStaleReserves() {
        if (core.margins.getStaleCount() > 0) {
            closes.reviews.reviewAccounts(core.accounts.getAccounts());
        }
    }

    private static boolean changesMargin(ReferenceUpdate update) {
        return update instanceof ReferenceUpdate.AddSpread
                || update instanceof ReferenceUpdate.HedgeUpdate
                || update.setsMarginTerms();
    }

    /** No request that {@code previous} sent with its former token or rights may pass later, since the change may be reported as complete. */
    private void onUserChanged(@Nullable User previous) {
        if (previous != null && Permission.TRADE.isGrantedTo(previous)) {
            core.leases.restartConfirmation();
            path.parkedRequests.rejectMatchingRequests(
                    (account, request) ->
                            account.member.index == previous.getMemberIndex() && previous.hasAccount(account.index),
                    Reason.CREDIT_UNAVAILABLE);
        }
    }

    /** Each engine expires the orders that precede {@code DayClosed} in its channel. */
    private void closeDay(CloseDayDecoder message) {
        // A gateway without its leases may get the message late, behind requests of the next day.
        Reason reason = core.leases.areAllHeld() ? Reason.EXPIRED : Reason.CREDIT_UNAVAILABLE;
        path.parkedRequests.rejectMatchingRequests((account, request) -> true, reason);
        path.fixAcceptor.onDayClosed();
        core.margins.onDayClosed();
        path.earlyRemovals.onDayClosed();
        core.accounts.getAccounts().forEach(AccountState::allowOrderIdRestart);
        path.expiredPositions.removePositions();
        closes.reserves.getExits().onDayClosed(core.accounts, core.credit::isInMarginCall);
        DayClosedEncoder dayClosed = core.writer.begin(new DayClosedEncoder()).tradingDay(message.tradingDay());
        for (int engine = 0; engine < core.layout.engineCount(); engine++) {
            core.writer.send(core.layout.getEngineGroup(engine), dayClosed);
        }
    }
}
