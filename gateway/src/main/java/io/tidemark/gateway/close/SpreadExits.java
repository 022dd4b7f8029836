package io.tidemark.gateway.close;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Contracts;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.Order;
import io.tidemark.gateway.state.Positions;
import io.tidemark.margin.HedgeGroup;
import io.tidemark.margin.OffMarketLoss;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Decides which closes may raise the requirement without funds: a small step out of a spread, and any close of a member that
 * the risk desk has exempted. A member has one exit at a time, in one account of one gateway. Only a close that found no funds
 * starts an exit, so this class may allocate.
 */
public final class SpreadExits {
    /** A step is a tenth of a leg, and at least one lot. */
    private static final int STEPS_PER_LEG = 10;

    /** Opposite lots need no margin, so a leg's size says nothing about its owner's funds. */
    private static final int MAX_STEP_LOTS = 10;

    private static final int BASELINE_ACCOUNT = 0;

    private final ExchangeSettings settings;
    private final Contracts contracts;
    private final Positions positions;
    private final Map<Integer, Exit> exitsByAccount = new TreeMap<>();
    private final BitSet exemptMembers = new BitSet();
    private final UnfundedClosePermits permits;
    private final Int2IntCounterMap exitCountsByMember = new Int2IntCounterMap(0);
    private final IntPredicate hasExit = exitCountsByMember::containsKey;

    public enum StepResult {
        ADDED,
        AWAITS_PERMIT,
        REFUSED
    }

    /** An account whose closes need more than they have frozen. */
    private static final class Exit {
        /** The positions before the first step, and those opened since. Both are valued at the current marks. */
        PositionStore baseline = new PositionStore();

        /** What the fills of this and the member's earlier exits have lost far from the mark. */
        long lossCents;

        /** What the first step needed if it was one lot, which may break a spread of many lots. */
        long singleLotCents;

        boolean isLastStepLong;

        // The leg whose step limits the exit. The contract is NOT_FOUND before the first step.
        int stepContract = ReferenceData.NOT_FOUND;
        boolean isStepLong;
    }

    public SpreadExits(
            ExchangeSettings settings, Contracts contracts, Positions positions, UnfundedClosePermits permits) {
        this.settings = settings;
        this.permits = permits;
        this.contracts = contracts;
        this.positions = positions;
    }

    public boolean isExempt(GatewayMember member) {
        return exemptMembers.get(member.index);
    }

    public void setExempt(int member, boolean isExempt) {
        exemptMembers.set(member, isExempt);
    }

    public boolean canTakeStep(AccountState account) {
        return account.reserve.isExitingSpread || !hasExit.test(account.member.index);
    }

    public void returnUnusedPermits() {
        permits.returnUnusedPermits(hasExit);
    }

    /**
     * Records a further close as a step if it is one.
     *
     * @param deficit what the live closes of the account need beyond its reserve
     * @param increase what the further close adds to that
     */
    public StepResult addStep(
            AccountState account, int contract, boolean isLong, long lots, long deficit, long increase) {
        Exit exit = getOrCreateExit(account);
        boolean awaitsOtherLeg = account.reserve.isExitingSpread && computeUnfundedIncrease(account, exit, deficit) > 0;
        if (awaitsOtherLeg && exit.isLastStepLong == isLong) {
            return StepResult.REFUSED;
        }
        boolean continuesExit = exit.stepContract != ReferenceData.NOT_FOUND
                && HedgeGroup.areInOneHedge(
                        settings.getReferenceData(), exit.baseline, BASELINE_ACCOUNT, contract, exit.stepContract);
        long firstLotCents = !account.reserve.isExitingSpread && lots == 1 && deficit == 0
                ? Math.min(increase, computeLotRise(exit, contract, isLong))
                : 0;
        long singleLotCents = continuesExit ? exit.singleLotCents : firstLotCents;
        long ownStepCents = computeStepCents(account, contract, isLong);
        long liveStepCents = continuesExit ? computeLiveStepCents(account, exit) : 0;
        long maxCents = Math.max(singleLotCents, Math.max(ownStepCents, liveStepCents));
        if (!isWithinStep(account, exit, deficit + increase, maxCents)) {
            return StepResult.REFUSED;
        }
        if (!permits.isHeld(account.member.index)) {
            return permits.requestPermit(account.member.index) ? StepResult.AWAITS_PERMIT : StepResult.REFUSED;
        }
        if (!account.reserve.isExitingSpread) {
            permits.setStepLoss(account.member.index, 0);
        }
        addExit(account, exit);
        exit.isLastStepLong = isLong;
        exit.singleLotCents = singleLotCents;
        if (ownStepCents >= liveStepCents) {
            exit.stepContract = contract;
            exit.isStepLong = isLong;
        }
        return StepResult.ADDED;
    }

    /** Returns whether the live closes may stay although they need {@code deficit} beyond the account's reserve. */
    boolean allowsDeficit(AccountState account, long deficit) {
        if (isExempt(account.member) || !account.reserve.isExitingSpread) {
            return isExempt(account.member);
        }
        Exit exit = getOrCreateExit(account);
        return isWithinStep(account, exit, deficit, Math.max(exit.singleLotCents, computeLiveStepCents(account, exit)));
    }

    /** Must be called for each fill of an account that is exiting a spread. */
    void onFilled(AccountState account, Order order, int lots, long price) {
        Exit exit = getOrCreateExit(account);
        if (order.isOpening) {
            exit.baseline.addLots(BASELINE_ACCOUNT, order.contract, order.isBuy, lots);
        } else {
            long lotLoss = OffMarketLoss.computeClosingExcess(
                    contracts.computeLoss(order.contract, order.isBuy, price),
                    contracts.getPortfolio().getLotMargin(order.contract));
            exit.lossCents = MarginMath.capCents(
                    exit.lossCents + MarginMath.capCents(MarginMath.multiplySaturated(lots, lotLoss)));
        }
    }

    /** Ends the account's exit if the other leg has followed, or the step was cancelled. */
    void reviewExit(AccountState account, long deficit) {
        Exit exit = getOrCreateExit(account);
        long rise = computeRise(account, exit);
        if (rise < 0) {
            // The member can spend what the requirement has fallen by, so that funds no later step.
            exit.lossCents = Math.max(0, exit.lossCents + rise);
            exit.baseline.copyAccount(positions.getHeldLots(), account.index, BASELINE_ACCOUNT);
        }
        if (rise <= 0 && deficit <= 0) {
            endExit(account);
        }
    }

    /** If the account moves before the other leg has followed, the rise counts against the member's later steps. */
    void endExit(AccountState account) {
        Exit exit = exitsByAccount.remove(account.index);
        if (exit != null) {
            permits.setStepLoss(
                    account.member.index,
                    MarginMath.capCents(exit.lossCents + Math.max(0, computeRise(account, exit))));
            setExiting(account, false);
        }
    }

    public void removeExpiredLots(AccountState account, ReferenceData referenceData) {
        if (account.reserve.isExitingSpread) {
            PositionStore baseline = getOrCreateExit(account).baseline;
            baseline.visitExpiredSides(
                    referenceData,
                    BASELINE_ACCOUNT,
                    (contract, isLong, lots) -> baseline.addLots(BASELINE_ACCOUNT, contract, isLong, -lots));
        }
    }

    /** Ends the exemptions, and the exits of the members whose equity covers their requirement again. */
    public void onDayClosed(AccountStates accounts, IntPredicate isInMarginCall) {
        exemptMembers.clear();
        exitsByAccount.keySet().removeIf(index -> {
            AccountState account = accounts.getAccount(index);
            setExiting(account, isInMarginCall.test(account.member.index));
            return !account.reserve.isExitingSpread;
        });
    }

    void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeBits(output, exemptMembers);
        permits.writeSnapshot(output);
        Snapshots.writeEach(output, exitsByAccount.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            entry.getValue().baseline.writeTo(output);
            output.writeLong(entry.getValue().lossCents);
            output.writeLong(entry.getValue().singleLotCents);
            output.writeBoolean(entry.getValue().isLastStepLong);
            output.writeInt(entry.getValue().stepContract);
            output.writeBoolean(entry.getValue().isStepLong);
        });
    }

    void readSnapshot(DataInput input, AccountStates accounts) throws IOException {
        Snapshots.readBits(input, exemptMembers);
        permits.readSnapshot(input);
        Snapshots.readEach(input, () -> {
            Exit exit = new Exit();
            AccountState account = accounts.getAccount(input.readInt());
            addExit(account, exit);
            exit.baseline = PositionStore.readFrom(input);
            exit.lossCents = input.readLong();
            exit.singleLotCents = input.readLong();
            exit.isLastStepLong = input.readBoolean();
            exit.stepContract = input.readInt();
            exit.isStepLong = input.readBoolean();
        });
    }

    private boolean isWithinStep(AccountState account, Exit exit, long deficit, long maxCents) {
        return computeUnfundedIncrease(account, exit, deficit) + exit.lossCents <= maxCents;
    }

    private void addExit(AccountState account, Exit exit) {
        exitsByAccount.put(account.index, exit);
        setExiting(account, true);
    }

    private void setExiting(AccountState account, boolean isExiting) {
        if (account.reserve.isExitingSpread != isExiting) {
            account.reserve.isExitingSpread = isExiting;
            exitCountsByMember.addAndGet(account.member.index, isExiting ? 1 : -1);
        }
    }

    /** A new exit counts only from {@link #addExit} on. */
    private Exit getOrCreateExit(AccountState account) {
        Exit exit = exitsByAccount.get(account.index);
        if (exit == null) {
            exit = new Exit();
            exit.lossCents = permits.getStepLoss(account.member.index);
            PositionStore held = positions.getHeldLots();
            for (int entry = 0; entry < held.getEntryCount(account.index); entry++) {
                int contract = held.getEntryContract(account.index, entry);
                exit.baseline.addLots(
                        BASELINE_ACCOUNT, contract, /* longSide= */ true, held.getEntryLongLots(account.index, entry));
                exit.baseline.addLots(
                        BASELINE_ACCOUNT,
                        contract,
                        /* longSide= */ false,
                        held.getEntryShortLots(account.index, entry));
            }
        }
        return exit;
    }

    /** Returns how far the requirement has risen since the baseline, plus what the live closes can add unfunded. */
    private long computeUnfundedIncrease(AccountState account, Exit exit, long deficit) {
        return Math.max(0, computeRise(account, exit)) + deficit;
    }

    private long computeRise(AccountState account, Exit exit) {
        return computeRequirement(positions.getHeldLots(), account.index)
                - computeRequirement(exit.baseline, BASELINE_ACCOUNT);
    }

    /** Returns what the close of one lot adds to the baseline's requirement. The increase of a reserve may be the slack of other orders' bounds. */
    private long computeLotRise(Exit exit, int contract, boolean isLong) {
        long requirement = computeRequirement(exit.baseline, BASELINE_ACCOUNT);
        exit.baseline.addLots(BASELINE_ACCOUNT, contract, isLong, -1);
        long rise = computeRequirement(exit.baseline, BASELINE_ACCOUNT) - requirement;
        exit.baseline.addLots(BASELINE_ACCOUNT, contract, isLong, 1);
        return Math.max(0, rise);
    }

    private long computeRequirement(PositionStore store, int account) {
        return MarginMath.capCents(contracts.getPortfolio().computeRequirement(store, account));
    }

    /** Returns the margin of the step that limits the exit, or 0 if its leg has no live close. */
    private long computeLiveStepCents(AccountState account, Exit exit) {
        return positions.getClosingLots(account.index, exit.stepContract, exit.isStepLong) == 0
                ? 0
                : computeStepCents(account, exit.stepContract, exit.isStepLong);
    }

    private long computeStepCents(AccountState account, int contract, boolean isLong) {
        long legLots = positions.getHeldLots().getLots(account.index, contract, isLong);
        long stepLots = Math.min((legLots + STEPS_PER_LEG - 1) / STEPS_PER_LEG, MAX_STEP_LOTS);
        return stepLots * contracts.getPortfolio().getLotMargin(contract);
    }
}
