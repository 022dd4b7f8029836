package io.tidemark.workload.generate.scenario;

import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.model.Member;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.Timeline;
import java.util.SplittableRandom;

/**
 * Trading members deposit money and withdraw it again. In addition a member without funds repeats a cycle that tests a
 * deposit's latency: an order on every gateway, all of which must be rejected; a deposit that covers exactly one lot per
 * gateway; 50 ms later the same orders, all of which should be accepted; and a withdrawal of the whole deposit.
 */
final class TransferPattern extends TrafficPattern {
    private static final String PROBE = "PROBE";
    private static final long TRANSFER_INTERVAL_US = 100_000;
    private static final long MAX_TRANSFER_CENTS = 100_000_000;
    private static final long CYCLE_US = 1_000_000;
    private static final long DEPOSIT_OFFSET_US = 250_000;
    private static final long RETRY_OFFSET_US = DEPOSIT_OFFSET_US + 50_000;
    private static final long WITHDRAWAL_OFFSET_US = 700_000;

    TransferPattern(WorkloadOptions options, Population population) {
        super(options, population);
    }

    @Override
    public void extendReferenceData(ReferenceDataBuilder builder) {
        ProductCatalog.addIsolatedProduct(builder, PROBE, 0);
        addScriptedMember(builder, new Member(PROBE, 0), "");
    }

    @Override
    public void scheduleScript(Timeline timeline, Market market, SplittableRandom random) {
        long durationUs = options.getDurationUs();
        timeline.scheduleEvenly(durationUs / TRANSFER_INTERVAL_US, durationUs, startUs -> {
            int member = random.nextInt(options.memberCount());
            long amountCents = 1 + random.nextLong(MAX_TRANSFER_CENTS);
            market.addDeposit(startUs, member, amountCents);
            timeline.schedule(
                    startUs + WITHDRAWAL_OFFSET_US, timeUs -> market.addWithdrawal(timeUs, member, amountCents));
        });
        ReferenceData referenceData = market.getReferenceData();
        int member = referenceData.requireMember(PROBE);
        int contract = referenceData.requireContract(PROBE);
        long amountCents =
                options.gatewayCount() * referenceData.computeLotMargin(contract, ProductCatalog.ISOLATED_PRICE);
        timeline.scheduleEvenly(durationUs / CYCLE_US, durationUs, startUs -> {
            addProbeOrders(startUs, contract, market);
            timeline.schedule(startUs + DEPOSIT_OFFSET_US, timeUs -> market.addDeposit(timeUs, member, amountCents));
            timeline.schedule(startUs + RETRY_OFFSET_US, timeUs -> addProbeOrders(timeUs, contract, market));
            timeline.schedule(
                    startUs + WITHDRAWAL_OFFSET_US, timeUs -> market.addWithdrawal(timeUs, member, amountCents));
        });
    }

    private void addProbeOrders(long timeUs, int contract, Market market) {
        for (int gateway = 0; gateway < options.gatewayCount(); gateway++) {
            int account = market.getReferenceData().requireAccount(getScriptedAccountName(PROBE, gateway));
            market.addScriptedBuy(timeUs, account, contract, TimeInForce.IOC);
        }
    }
}
