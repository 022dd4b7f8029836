package io.tidemark.workload.generate;

import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Member;
import io.tidemark.workload.generate.market.Timeline;
import io.tidemark.workload.generate.scenario.ProductCatalog;
import io.tidemark.workload.generate.scenario.TrafficPattern;
import io.tidemark.workload.generate.scenario.Workload;
import io.tidemark.workload.tape.Tape;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Adds members and requests with known outcomes to a generated workload. They trade a contract of their own at one
 * price, so the generated traffic changes none of their figures. Requests may be added in any order.
 */
public final class WorkloadScript {
    public static final String CONTRACT = "SCRIPT";

    private final Workload base;
    private final ReferenceData referenceData;
    private final int contract;
    private final Tape tape;
    private final Timeline timeline = new Timeline();
    private long lastTimeUs;
    private long lastId;

    /** Each added member has an account on every gateway, and the equity for the margin of its number of lots. */
    public WorkloadScript(Workload base, Map<String, Integer> equityLotsByMember) {
        this.base = base;
        ReferenceDataBuilder builder = base.exchange().referenceData().toBuilder();
        ProductCatalog.addIsolatedProduct(builder, CONTRACT, 0);
        new TreeMap<>(equityLotsByMember)
                .forEach((member, lots) -> TrafficPattern.addScriptedMember(
                        builder,
                        new Member(member, lots * ProductCatalog.ISOLATED_LOT_MARGIN_CENTS),
                        "",
                        base.exchange().referenceData().getGatewayCount()));
        referenceData = builder.build();
        contract = referenceData.requireContract(CONTRACT);
        tape = Tape.withNamesOf(referenceData);
    }

    public static String getAccountName(String member, int gateway) {
        return TrafficPattern.getScriptedAccountName(member, gateway);
    }

    public void addOrder(long timeMs, String member, int gateway, Side side, long lots, TimeInForce timeInForce) {
        addOrder(timeMs, member, gateway, side, lots, ProductCatalog.ISOLATED_PRICE, timeInForce);
    }

    /** Buys one lot below the price of all other orders, so it never trades. */
    public void addRestingOrder(long timeMs, String member, int gateway) {
        long price = ProductCatalog.ISOLATED_PRICE
                - referenceData.getContract(contract).tickSize();
        addOrder(timeMs, member, gateway, Side.BUY, /* lots= */ 1, price, TimeInForce.DAY);
    }

    private void addOrder(
            long timeMs, String member, int gateway, Side side, long lots, long price, TimeInForce timeInForce) {
        int account = referenceData.requireAccount(getAccountName(member, gateway));
        scheduleRow(
                timeMs,
                timeUs -> tape.addOrder(
                        timeUs, account, ++lastId, contract, side, Effect.OPEN, lots, price, timeInForce));
    }

    /** Deposits the margin of {@code lots}. */
    public void addDeposit(long timeMs, String member, long lots) {
        scheduleRow(
                timeMs,
                timeUs -> tape.addDeposit(
                        timeUs,
                        referenceData.requireMember(member),
                        ++lastId,
                        lots * ProductCatalog.ISOLATED_LOT_MARGIN_CENTS));
    }

    /** Withdraws the margin of {@code lots}. */
    public void addWithdrawal(long timeMs, String member, long lots) {
        scheduleRow(
                timeMs,
                timeUs -> tape.addWithdrawal(
                        timeUs,
                        referenceData.requireMember(member),
                        ++lastId,
                        lots * ProductCatalog.ISOLATED_LOT_MARGIN_CENTS));
    }

    /** Marks every generated contract at {@code factor} times its settlement price. */
    public void addMarks(long timeMs, int factor) {
        scheduleRow(timeMs, timeUs -> {
            for (int index = 0; index < base.exchange().referenceData().getContractCount(); index++) {
                tape.addMark(
                        timeUs, index, factor * referenceData.getContract(index).settlementPrice());
            }
        });
    }

    /** Merges the requests with the generated ones. Call it once. */
    public Workload build() {
        for (int row = 0; row < base.tape().getRowCount(); row++) {
            timeline.runUntil(base.tape().getTimeUs(row));
            tape.copyRow(base.tape(), row);
        }
        timeline.runUntil(lastTimeUs);
        return new Workload(new Exchange(referenceData, base.exchange().positions()), tape);
    }

    private void scheduleRow(long timeMs, LongConsumer rowWriter) {
        long timeUs = TimeUnit.MILLISECONDS.toMicros(timeMs);
        lastTimeUs = Math.max(lastTimeUs, timeUs);
        timeline.schedule(timeUs, rowWriter);
    }
}
