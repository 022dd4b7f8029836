package io.tidemark.simulation.fault;

import io.tidemark.audit.reserve.CloseCalculator;
import io.tidemark.audit.reserve.LiveOrders;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The close reserves and the unfunded steps of the {@link SingleBalanceModel}, as docs/gateway.md defines them. */
final class CloseReserveModel {
    /** {@code baseline} has the positions before the first step, and those opened since. */
    record Exit(
            PositionStore baseline,
            long lossCents,
            long singleLotCents,
            boolean isLastStepLong,
            int stepContract,
            boolean isStepLong) {}

    private final ReferenceData data;
    private final PositionStore positions;
    private final PortfolioCalculator portfolio;
    private final CloseCalculator calculator;
    private final IntFunction<LiveOrders> ordersOfAccount;
    private final long[] reserves;
    private final long[] finishedStepLosses;
    private final Map<Integer, Exit> exitsByAccount = new HashMap<>();

    CloseReserveModel(
            ReferenceData data,
            PositionStore positions,
            PortfolioCalculator portfolio,
            IntFunction<LiveOrders> ordersOfAccount) {
        this.data = data;
        this.positions = positions;
        this.portfolio = portfolio;
        this.ordersOfAccount = ordersOfAccount;
        calculator = new CloseCalculator(data, portfolio);
        reserves = new long[data.getAccountCount()];
        finishedStepLosses = new long[data.getMemberCount()];
    }

    long sumReserves(int member) {
        return IntStream.range(0, reserves.length)
                .filter(account -> data.getAccountMember(account) == member)
                .mapToLong(account -> reserves[account])
                .sum();
    }

    void addReserve(int account, long cents) {
        reserves[account] += cents;
    }

    void addStep(int account, Exit exit) {
        exitsByAccount.put(account, exit);
    }

    /** Returns the exit that results if a close which adds {@code increase} may pass without funds. */
    Optional<Exit> findStep(int account, int contract, boolean isLong, long lots, long increase) {
        long deficit = Math.max(0, computeDeficit(account));
        Exit exit = exitsByAccount.get(account);
        if (exit == null) {
            if (exitsByAccount.keySet().stream()
                    .anyMatch(other -> data.getAccountMember(other) == data.getAccountMember(account))) {
                return Optional.empty();
            }
            exit = new Exit(
                    copyPositions(account),
                    finishedStepLosses[data.getAccountMember(account)],
                    lots == 1 && deficit == 0 ? increase : 0,
                    isLong,
                    contract,
                    isLong);
        } else if (exit.isLastStepLong() == isLong && computeRise(account, exit) + deficit > 0) {
            return Optional.empty();
        }
        boolean isSameHedge = calculator.areInOneHedge(exit.baseline(), account, contract, exit.stepContract());
        long singleLotCents = isSameHedge ? exit.singleLotCents() : 0;
        long ownCents = computeStepCents(account, contract, isLong);
        long liveCents = isSameHedge
                        && ordersOfAccount
                                        .apply(account)
                                        .closing()
                                        .getLots(account, exit.stepContract(), exit.isStepLong())
                                > 0
                ? computeStepCents(account, exit.stepContract(), exit.isStepLong())
                : 0;
        var next = new Exit(
                exit.baseline(),
                exit.lossCents(),
                singleLotCents,
                isLong,
                ownCents >= liveCents ? contract : exit.stepContract(),
                ownCents >= liveCents ? isLong : exit.isStepLong());
        return computeRise(account, exit) + deficit + increase + exit.lossCents()
                        <= Math.max(singleLotCents, Math.max(ownCents, liveCents))
                ? Optional.of(next)
                : Optional.empty();
    }

    void addOpeningFill(int account, int contract, boolean isLong, long lots) {
        if (exitsByAccount.containsKey(account)) {
            exitsByAccount.get(account).baseline().addLots(account, contract, isLong, lots);
        }
    }

    void addClosingLoss(int account, long cents) {
        exitsByAccount.computeIfPresent(
                account,
                (key, exit) -> new Exit(
                        exit.baseline(),
                        exit.lossCents() + cents,
                        exit.singleLotCents(),
                        exit.isLastStepLong(),
                        exit.stepContract(),
                        exit.isStepLong()));
    }

    /** Sets the reserve to its need, unless that takes more than {@code availableCents}. */
    void resizeReserve(int account, long availableCents) {
        long deficit = computeDeficit(account);
        Exit exit = exitsByAccount.get(account);
        if (exit != null && computeFall(account, exit) > 0) {
            exit = new Exit(
                    copyPositions(account),
                    Math.max(0, exit.lossCents() - computeFall(account, exit)),
                    exit.singleLotCents(),
                    exit.isLastStepLong(),
                    exit.stepContract(),
                    exit.isStepLong());
            exitsByAccount.put(account, exit);
        }
        if (exit != null && computeRise(account, exit) + Math.max(0, deficit) <= 0) {
            finishedStepLosses[data.getAccountMember(account)] =
                    Math.max(0, exit.lossCents() + computeRise(account, exit) + Math.max(0, deficit));
            exitsByAccount.remove(account);
        }
        reserves[account] += deficit <= availableCents ? deficit : 0;
    }

    private long computeStepCents(int account, int contract, boolean isLong) {
        return Math.min(10, (positions.getLots(account, contract, isLong) + 9) / 10) * portfolio.getLotMargin(contract);
    }

    private long computeDeficit(int account) {
        return calculator.computeIncrease(positions, ordersOfAccount.apply(account), account) - reserves[account];
    }

    private long computeRise(int account, Exit exit) {
        return Math.max(0, -computeFall(account, exit));
    }

    private long computeFall(int account, Exit exit) {
        return portfolio.computeRequirement(exit.baseline(), account)
                - portfolio.computeRequirement(positions, account);
    }

    private PositionStore copyPositions(int account) {
        PositionStore copy = new PositionStore();
        for (int leg = 0; leg < 2 * data.getContractCount(); leg++) {
            copy.addLots(account, leg / 2, leg % 2 == 0, positions.getLots(account, leg / 2, leg % 2 == 0));
        }
        return copy;
    }
}
