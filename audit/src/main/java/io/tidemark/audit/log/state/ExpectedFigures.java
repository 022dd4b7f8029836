package io.tidemark.audit.log.state;

import io.tidemark.ledger.state.WideSum;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.MarginMath;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongCounterMap;

/** Computes the members' requirements and profits from their positions and fills. Results are cents by member. */
public final class ExpectedFigures {
    private final Supplier<ReferenceData> referenceData;
    private final Supplier<PositionStore> positions;

    /** By member, the value sold, less the value bought or carried in, less the settled profit. Unknown after a snapshot. */
    private final Int2ObjectHashMap<WideSum> proceeds = new Int2ObjectHashMap<>();

    public ExpectedFigures(Supplier<ReferenceData> referenceData, Supplier<PositionStore> positions) {
        this.referenceData = referenceData;
        this.positions = positions;
        addPositionValues(new PortfolioCalculator(referenceData.get()), -1);
    }

    /** Takes the cents that a settlement has moved into cash out of the member's profit. */
    public void deductProfit(int member, long cents) {
        getSum(proceeds, member).addProduct(-cents, MarginMath.VALUE_UNITS_PER_CENT);
    }

    public void addFill(int member, long boughtLots, long lotValue) {
        getSum(proceeds, member).addProduct(-boughtLots, lotValue);
    }

    public Long2LongCounterMap computeProfits(PortfolioCalculator calculator) {
        addPositionValues(calculator, 1);
        Long2LongCounterMap profits = divideSums(proceeds, MarginMath.VALUE_UNITS_PER_CENT);
        addPositionValues(calculator, -1);
        return profits;
    }

    public Long2LongCounterMap computeRequirements(PortfolioCalculator calculator) {
        return sumAccounts(
                (sum, account) -> sum.addProduct(1, calculator.computeRequirement(positions.get(), account)));
    }

    public Long2LongCounterMap computeCollectedMargins(PortfolioCalculator calculator, ExpectedCredits credits) {
        return sumAccounts((sum, account) -> credits.addCollectedMargin(calculator, positions.get(), account, sum));
    }

    private Long2LongCounterMap sumAccounts(ObjIntConsumer<WideSum> adder) {
        Int2ObjectHashMap<WideSum> sums = new Int2ObjectHashMap<>();
        for (int account = 0; account < referenceData.get().getAccountCount(); account++) {
            adder.accept(getSum(sums, referenceData.get().getAccountMember(account)), account);
        }
        return divideSums(sums, 1);
    }

    private void addPositionValues(PortfolioCalculator calculator, int sign) {
        PositionStore store = positions.get();
        for (int account = 0; account < referenceData.get().getAccountCount(); account++) {
            WideSum sum = getSum(proceeds, referenceData.get().getAccountMember(account));
            for (int entry = 0; entry < store.getEntryCount(account); entry++) {
                long netLots = store.getEntryLongLots(account, entry) - store.getEntryShortLots(account, entry);
                sum.addProduct(sign * netLots, calculator.getLotValue(store.getEntryContract(account, entry)));
            }
        }
    }

    private static WideSum getSum(Int2ObjectHashMap<WideSum> sums, int member) {
        return sums.computeIfAbsent(member, (int key) -> new WideSum());
    }

    private static Long2LongCounterMap divideSums(Int2ObjectHashMap<WideSum> sums, long divisor) {
        Long2LongCounterMap quotients = new Long2LongCounterMap(0);
        sums.forEachInt((member, sum) -> quotients.getAndAdd(member, sum.divideRoundingDown(divisor)));
        return quotients;
    }
}
