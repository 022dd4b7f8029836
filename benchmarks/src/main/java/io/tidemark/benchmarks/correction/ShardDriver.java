package io.tidemark.benchmarks.correction;

import io.tidemark.escrow.AllocationPolicy;
import io.tidemark.escrow.OpeningAllocation;
import io.tidemark.ledger.Ledger;
import io.tidemark.margin.Contract;
import io.tidemark.margin.Exchange;
import io.tidemark.margin.MarginMath;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.margin.PositionStore;
import io.tidemark.margin.ReferenceData;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.FillReportEncoder;
import io.tidemark.protocol.wire.MarkAnchorEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.Outbox;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Feeds one ledger shard marks and fills, and keeps its own positions to check the shard's figures against. */
final class ShardDriver implements Outbox {
    /** {@code elapsedNs} adds one commit per entry to the measured time of applying the entries. */
    record Pass(long elapsedNs, long applyNs, long longestEntryNs, int entryCount) {}

    private final int shard;
    private final GroupLayout layout;
    private final ReferenceData referenceData;
    private final Ledger ledger;
    private final MessageWriter input;
    private final PositionStore positions;
    private final PortfolioCalculator calculator;
    private final int[] accounts;
    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNs;
    private long anchorCount;

    ShardDriver(int shard, GroupLayout layout, Exchange exchange, OpeningAllocation opening, AllocationPolicy policy) {
        this.shard = shard;
        this.layout = layout;
        referenceData = exchange.referenceData();
        ledger = new Ledger(shard, layout, exchange, opening, policy, this, (buffer, offset, length) -> {});
        input = new MessageWriter(ledger::onMessage);
        IntPredicate isOwned =
                account -> layout.getOwnerShard(exchange.referenceData().getAccountMember(account)) == shard;
        positions = exchange.createPositionStore(isOwned);
        calculator = new PortfolioCalculator(referenceData);
        accounts = IntStream.range(0, referenceData.getAccountCount())
                .filter(isOwned)
                .toArray();
    }

    /** Marks all contracts at {@code percent} of their settlement price, and applies entries until the pass ends. */
    Pass runPass(int percent, long commitNs, int fillsPerEntry) {
        long applyNs = 0;
        long longestEntryNs = 0;
        int entryCount = 0;
        do {
            long startNs = System.nanoTime();
            ledger.beginEntry(nowNs, 0);
            if (entryCount++ == 0) {
                sendMarks(percent);
            }
            for (int fill = 0; fill < fillsPerEntry; fill++) {
                sendFill();
            }
            ledger.endEntry();
            long entryNs = System.nanoTime() - startNs;
            applyNs += entryNs;
            longestEntryNs = Math.max(longestEntryNs, entryNs);
            nowNs += commitNs + entryNs;
        } while (ledger.getProgress().correctedVersion() < ledger.getProgress().latestVersion());
        return new Pass(applyNs + entryCount * commitNs, applyNs, longestEntryNs, entryCount);
    }

    /** Compares every member's requirement and marked equity with a computation from scratch. */
    void checkFigures() {
        long[] requirements = new long[referenceData.getMemberCount()];
        long[] profits = new long[requirements.length];
        for (int account : accounts) {
            requirements[referenceData.getAccountMember(account)] += calculator.computeRequirement(positions, account);
            profits[referenceData.getAccountMember(account)] += calculator.computeProfit(positions, account);
        }
        IntStream.range(0, requirements.length)
                .filter(member -> layout.getOwnerShard(member) == shard)
                .forEach(member -> {
                    LedgerFunds funds = ledger.listFunds(new LedgerRequest.ListFunds(
                                    referenceData.getMember(member).name(), Page.Cursor.START))
                            .rows()
                            .get(0);
                    long markedEquity = referenceData.getMember(member).equityCents()
                            + MarginMath.roundDownToCents(profits[member]);
                    Invariant.check(
                            funds.requirement() == requirements[member] && funds.markedEquity() == markedEquity,
                            "a member's figures equal the computation from scratch",
                            member);
                });
    }

    @Override
    public boolean isResponsive(int group) {
        return true;
    }

    @Override
    public void send(int group, DirectBuffer buffer, int offset, int length) {}

    private void sendMarks(int percent) {
        for (int index = 0; index < referenceData.getContractCount(); index++) {
            Contract contract = referenceData.getContract(index);
            long price = contract.settlementPrice() / contract.tickSize() * percent / 100 * contract.tickSize();
            calculator.setMark(index, price);
            input.send(
                    layout.getEngineGroup(contract.engine()),
                    input.begin(new MarkAnchorEncoder())
                            .price(price)
                            .contract(index)
                            .closedDay(0)
                            .stamp(++anchorCount)
                            .wallTimeUs(0));
        }
    }

    /** Opens one lot at the mark. No gateway exists to freeze its margin, so the shard collects it from the pool. */
    private void sendFill() {
        int account = accounts[random.nextInt(accounts.length)];
        int contract = random.nextInt(referenceData.getContractCount());
        boolean isBuy = random.nextBoolean();
        positions.applyFill(account, contract, isBuy, /* opening= */ true, 1, calculator.getLotValue(contract));
        FillReportEncoder fill = input.begin(new FillReportEncoder())
                .tradeId(1)
                .price(calculator.getMark(contract))
                .frozenAmount(0)
                .topUpAmount(0)
                .account(account)
                .contract(contract)
                .quantity(1)
                .epoch(0)
                .side(isBuy ? Side.BUY : Side.SELL)
                .effect(Effect.OPEN);
        input.send(layout.getEngineGroup(referenceData.getContract(contract).engine()), fill);
    }
}
