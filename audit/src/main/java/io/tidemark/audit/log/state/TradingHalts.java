package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.engine.Engine;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.wire.BarrierDecoder;
import io.tidemark.protocol.wire.CloseDayDecoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.FenceDecoder;
import io.tidemark.protocol.wire.FillReportDecoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.KillSwitchDecoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.settings.OrderSelection;
import java.util.HashSet;
import java.util.Set;
import org.agrona.DirectBuffer;

/**
 * Checks that a halt, new price limits, a kill switch, a fence or a settlement stops trades from the entry that carries it, although its cancels may take
 * many entries, and that a barrier or the day's end follows the last cancel.
 */
public final class TradingHalts {
    private record KillSwitch(OrderSelection selection, boolean isOfMember) {}

    private final Engine engine;
    private final int[] firstUnfencedEpochs;
    private final Set<KillSwitch> killSwitches = new HashSet<>();
    private final FillReportDecoder fill = new FillReportDecoder();
    private boolean isClosingDay;

    public TradingHalts(Engine engine, int gatewayCount) {
        this.engine = engine;
        firstUnfencedEpochs = new int[gatewayCount];
    }

    public void observeReceived(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case FenceDecoder.TEMPLATE_ID -> {
                FenceDecoder fence = Messages.wrapDecoder(new FenceDecoder(), buffer, offset);
                firstUnfencedEpochs[fence.gateway()] =
                        Math.max(firstUnfencedEpochs[fence.gateway()], fence.epoch() + 1);
            }
            case KillSwitchDecoder.TEMPLATE_ID -> {
                KillSwitchDecoder message = Messages.wrapDecoder(new KillSwitchDecoder(), buffer, offset);
                var killSwitch = new KillSwitch(
                        new OrderSelection(message.partyType(), message.party()), message.ofMember() == Flag.TRUE);
                if (message.engaged() == Flag.TRUE) {
                    killSwitches.add(killSwitch);
                } else {
                    killSwitches.remove(killSwitch);
                }
            }
            case CloseDayDecoder.TEMPLATE_ID -> isClosingDay = true;
            default -> {}
        }
    }

    public void observeSent(DirectBuffer buffer, int offset) {
        switch (Messages.getTemplateId(buffer, offset)) {
            case FillReportDecoder.TEMPLATE_ID -> checkFill(Messages.wrapDecoder(fill, buffer, offset));
            case BarrierDecoder.TEMPLATE_ID -> {
                BarrierDecoder barrier = Messages.wrapDecoder(new BarrierDecoder(), buffer, offset);
                if (engine.listOrderLots().stream()
                        .anyMatch(order -> order.gateway() == barrier.gateway() && order.epoch() <= barrier.epoch())) {
                    throw createViolation("the barrier of epoch " + barrier.epoch() + " precedes a cancel");
                }
            }
            case DayClosedDecoder.TEMPLATE_ID -> {
                isClosingDay = false;
                if (engine.getLiveOrderCount() > 0) {
                    throw createViolation("the day is closed with " + engine.getLiveOrderCount() + " live orders");
                }
            }
            default -> {}
        }
    }

    private void checkFill(FillReportDecoder report) {
        if (isClosingDay) {
            throw createViolation("trade " + report.tradeId() + " follows the close of the day");
        }
        if (report.epoch() < firstUnfencedEpochs[engine.getReferenceData().getAccountGateway(report.account())]) {
            throw createViolation("trade " + report.tradeId() + " follows the fence of epoch " + report.epoch());
        }
        ReferenceData referenceData = engine.getReferenceData();
        Contract contract = referenceData.getContract(report.contract());
        Reason kind = DeskOrderIds.getKind(report);
        boolean isInBook = !DeskOrderIds.isOffBook(kind);
        if (isInBook && (referenceData.isMarketHalted() || referenceData.isProductHalted(contract.product()))) {
            throw createViolation("trade " + report.tradeId() + " follows the halt of contract " + contract.name());
        }
        if (referenceData.isExpired(report.contract())) {
            throw createViolation("trade " + report.tradeId() + " follows the expiry of contract " + contract.name());
        }
        if (isInBook && !contract.isWithinDailyLimits(report.price())) {
            throw createViolation(
                    "trade " + report.tradeId() + " is outside the limits of contract " + contract.name());
        }

        for (KillSwitch killSwitch : killSwitches) {
            OrderSelection selection = killSwitch.selection();
            if (kind == Reason.NONE && selection.includesAccount(engine.getReferenceData(), report.account())) {
                throw createViolation("trade " + report.tradeId() + " follows the kill switch of " + selection);
            }
        }
    }

    private static Violation createViolation(String description) {
        return new Violation(AuditedPromise.MARGIN_WITHIN_EQUITY, description);
    }
}
