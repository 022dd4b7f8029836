package io.tidemark.model.escrow;

import static io.tidemark.model.escrow.Environment.FENCED_GATEWAY;

import io.tidemark.escrow.lender.HoldStatus;
import io.tidemark.model.check.Property;
import io.tidemark.model.escrow.Environment.FencePhase;
import io.tidemark.model.escrow.LenderAdapter.AdvanceClock;
import io.tidemark.model.escrow.LenderAdapter.ChangeTargets;
import io.tidemark.model.escrow.LenderAdapter.EndHold;
import io.tidemark.model.escrow.LenderAdapter.Fence;
import io.tidemark.model.escrow.LenderAdapter.Input;
import io.tidemark.model.escrow.LenderAdapter.LowerLimit;
import io.tidemark.model.escrow.LenderAdapter.Receive;
import io.tidemark.model.escrow.LenderAdapter.Reclaim;
import io.tidemark.model.escrow.LenderAdapter.StartHold;
import io.tidemark.model.escrow.LenderAdapter.State;
import io.tidemark.model.escrow.LenderAdapter.Step;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.List;

/** A ledger shard, reduced to its calls to the production lender. */
final class LedgerModel {
    private final Environment environment;
    private final List<HolderModel> holders;
    private final LenderAdapter adapter;
    private final Cell<State> state;
    private final Variable withdrawalAmount;
    private final Cell<Boolean> isLimitAcknowledged;

    LedgerModel(Environment environment, List<HolderModel> holders) {
        this.environment = environment;
        this.holders = holders;
        Model model = environment.model;
        adapter = new LenderAdapter(environment.setup, environment.configuration.capacity());
        state = model.createCell(adapter.createInitialState());
        withdrawalAmount = model.createVariable(0);
        isLimitAcknowledged = model.createCell(true);
        for (int holder = 0; holder < holders.size(); holder++) {
            addHolder(holder);
        }
        model.addReceiver("ledger", environment.openingFills, this::applyInput);
        model.addReceiver("ledger", environment.closingFills, this::applyInput);
        environment.configuration.amounts().forEach(this::addReductions);
        environment.addEvent(
                EscrowEvent.INCREASE, "the capacity rises by 1", () -> true, () -> applyInput(new ChangeTargets(1, 0)));
        environment.addEvent(
                EscrowEvent.TIMEOUT, "the ledger's timeouts pass", () -> true, () -> applyInput(new AdvanceClock()));
        addFence();
    }

    private void addHolder(int holder) {
        environment.model.addReceiver(
                "ledger, from " + Setup.LAYOUT.getGroupName(holder) + ",",
                holders.get(holder).toLedger,
                message -> applyInput(new Receive(holder, message)));
    }

    private void addReductions(int amount) {
        environment.addEvent(
                EscrowEvent.DECREASE,
                "the capacity falls by " + amount,
                () -> getState().capacityTarget() >= amount,
                () -> lowerCapacity(amount));
        environment.addEvent(
                EscrowEvent.HIGHER_MARGIN,
                "the requirement rises by " + amount,
                () -> true,
                () -> applyInput(new ChangeTargets(0, amount)));
        environment.addEvent(
                EscrowEvent.WITHDRAWAL,
                "the member withdraws " + amount,
                () -> !isWithdrawing(),
                () -> startWithdrawal(amount));
    }

    /** The barriers are checked by the protocol model. Here they are the condition that no fill is in flight. */
    private void addFence() {
        Cell<FencePhase> phase = environment.fencePhase;
        environment.addEvent(
                EscrowEvent.FENCE,
                "a shard fences gateway-0",
                () -> phase.get() == FencePhase.NONE,
                () -> phase.set(FencePhase.STARTED));
        environment.model.addAction("ledger stops lending to epoch 0", () -> phase.get() == FencePhase.STARTED, () -> {
            phase.set(FencePhase.FENCED);
            applyInput(
                    environment.hasRule(EscrowRule.RECLAIM_AFTER_BARRIERS)
                            ? new Fence(FENCED_GATEWAY, 0)
                            : new Reclaim(FENCED_GATEWAY, 0));
        });
        environment.model.addAction(
                "ledger reclaims epoch 0",
                () -> phase.get() == FencePhase.FENCED
                        && environment.openingFills.isEmpty()
                        && environment.closingFills.isEmpty(),
                () -> {
                    phase.set(FencePhase.RECLAIMED);
                    applyInput(new Reclaim(FENCED_GATEWAY, 0));
                });
    }

    State getState() {
        return state.get();
    }

    boolean isWithdrawing() {
        return withdrawalAmount.get() > 0;
    }

    boolean isLimitAcknowledged() {
        return isLimitAcknowledged.get();
    }

    private void lowerCapacity(int amount) {
        if (environment.setup.isFunds()) {
            applyInput(new ChangeTargets(-amount, 0));
        } else {
            isLimitAcknowledged.set(!environment.hasRule(EscrowRule.AWAIT_RECALL_FOR_LIMIT));
            applyInput(new LowerLimit(amount));
        }
    }

    private void startWithdrawal(int amount) {
        holders.forEach(HolderModel::requireRecall);
        withdrawalAmount.set(amount);
        applyInput(new StartHold(amount));
    }

    private void applyInput(Input input) {
        Step step = adapter.getStep(getState(), input);
        state.set(step.state());
        step.messages()
                .forEach(message -> environment.sendMessage(holders.get(message.receiver()).fromLedger, message));
        if (getState().isRecallComplete()) {
            isLimitAcknowledged.set(true);
        }
        if (isWithdrawing()) {
            pollWithdrawal();
        }
    }

    private void pollWithdrawal() {
        int amount = withdrawalAmount.get();
        boolean isInPool = getState().free() >= amount;
        boolean skipsRecall = isInPool && !environment.hasRule(EscrowRule.AWAIT_RECALL_FOR_WITHDRAWAL);
        HoldStatus status = skipsRecall ? HoldStatus.COVERED : getState().holdStatus();
        if (status == HoldStatus.COVERED) {
            environment.checkStep(
                    Property.WITHDRAWAL_AFTER_RECALL,
                    isInPool && holders.stream().allMatch(HolderModel::isRecalled));
        }
        if (status != HoldStatus.WAITING) {
            withdrawalAmount.set(0);
            applyInput(new EndHold(status == HoldStatus.COVERED ? amount : 0));
        }
    }
}
