package io.tidemark.ledger.change;

import io.tidemark.control.ChangePlan;
import io.tidemark.control.PositionPlanner;
import io.tidemark.ledger.state.Shard;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.CorrectionResultDecoder;
import io.tidemark.protocol.wire.PositionCorrectionDecoder;
import io.tidemark.protocol.wire.Reason;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** Shard 0's part in the commands that change positions: it busts no trade twice, and words the engines' results. */
final class PositionCorrections {
    private final Shard shard;

    /** Of the current trading day, including the busts in progress. */
    private final Set<Long> bustedTradeIds = new TreeSet<>();

    PositionCorrections(Shard shard) {
        this.shard = shard;
    }

    /** Throws an {@link InvalidInputException} if {@code plan} cannot start now. */
    void checkPlan(ChangePlan plan) {
        PositionCorrectionDecoder correction = PositionPlanner.decodePlan(plan);
        if (bustedTradeIds.contains(correction.bustedTradeId())) {
            throw new InvalidInputException("trade " + correction.bustedTradeId() + " is already busted");
        }
        IntStream.of(correction.buyer(), correction.seller()).forEach(this::checkIsNotRegrouping);
        // The command would otherwise take effect whenever the engine returns.
        if (!shard.outbox.isResponsive(getEngineGroup(correction))) {
            throw new InvalidInputException(shard.layout.getGroupName(getEngineGroup(correction)) + " is unreachable");
        }
    }

    /** A correction relies on the groups and gateways that its accounts had at its start, so it excludes a change of them. */
    void checkIsNotCorrected(int account, Stream<ChangePlan> runningPlans) {
        checkIsNotRegrouping(account);
        if (runningPlans
                .map(PositionPlanner::decodePlan)
                .anyMatch(running -> running.buyer() == account || running.seller() == account)) {
            throw new InvalidInputException("a correction of account '"
                    + shard.getReferenceData().getAccountName(account) + "' is in progress");
        }
    }

    void startPlan(ChangePlan plan) {
        PositionCorrectionDecoder correction = PositionPlanner.decodePlan(plan);
        if (correction.kind() == Reason.TRADE_BUSTED) {
            bustedTradeIds.add(correction.bustedTradeId());
        }
        byte[] message = plan.messages().get(0);
        shard.outbox.send(getEngineGroup(correction), new UnsafeBuffer(message), 0, message.length);
    }

    /** Returns the detail for the command's record. */
    String applyResult(ChangePlan plan, CorrectionResultDecoder result) {
        PositionCorrectionDecoder correction = PositionPlanner.decodePlan(plan);
        if (result.filledQuantity() == 0) {
            bustedTradeIds.remove(correction.bustedTradeId());
            if (result.account() < 0) {
                return "trade_id " + correction.bustedTradeId() + " is unknown to its engine";
            }
            return "account " + shard.getReferenceData().getAccountName(result.account()) + ": "
                    + describeFailure(result);
        } else if (correction.kind() == Reason.LIQUIDATION) {
            return "filled " + result.filledQuantity() + " of " + correction.quantity() + " lots"
                    + (result.reason() == Reason.NONE ? "" : ", then " + describeFailure(result));
        }
        return correction.kind() == Reason.TRADE_BUSTED
                ? ""
                : "trade " + result.tradeId() + " at " + Prices.format(correction.price());
    }

    /** No trade of the day that ends can be busted any more. */
    void onSettlement() {
        bustedTradeIds.clear();
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, bustedTradeIds, output::writeLong);
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> bustedTradeIds.add(input.readLong()));
    }

    private void checkIsNotRegrouping(int account) {
        if (account >= 0 && shard.getReferenceData().isRegrouping(account)) {
            throw new InvalidInputException(
                    "the group of account '" + shard.getReferenceData().getAccountName(account) + "' is changing");
        }
    }

    private int getEngineGroup(PositionCorrectionDecoder correction) {
        return shard.layout.getEngineGroup(
                shard.getReferenceData().getContract(correction.contract()).engine());
    }

    private static String describeFailure(CorrectionResultDecoder result) {
        return Codes.getCode(result.reason())
                + switch (result.reason()) {
                    case IOC_UNFILLED -> ", because the book has no order at an acceptable price";
                    case INSUFFICIENT_FUNDS, MARGIN_CALL -> "; a close passes without funds after exempt-closes";
                    case CREDIT_UNAVAILABLE, ENGINE_UNAVAILABLE, GATEWAY_FENCED ->
                        "; repeat with a new key once its gateway and shard are reachable";
                    default -> "";
                };
    }
}
