package io.tidemark.workload.generate;

import io.tidemark.margin.Member;
import io.tidemark.margin.ReferenceDataBuilder;
import io.tidemark.protocol.wire.TimeInForce;
import java.util.SplittableRandom;

/** A member without funds adds a third to the order rate. All other rows equal those of ordinary traffic. */
final class UnfundedFloodPattern extends TrafficPattern {
    private static final String MEMBER = "UNFUNDED";

    UnfundedFloodPattern(WorkloadOptions options, Population population) {
        super(options, population);
    }

    @Override
    void extendReferenceData(ReferenceDataBuilder builder) {
        addScriptedMember(builder, new Member(MEMBER, 0), "");
    }

    @Override
    void scheduleScript(Timeline timeline, Market market, SplittableRandom random) {
        timeline.scheduleEvenly(options.getOrderCount() / 3, options.getDurationUs(), timeUs -> {
            String accountName = getScriptedAccountName(MEMBER, random.nextInt(options.gatewayCount()));
            int account = market.getReferenceData().requireAccount(accountName);
            int contract = population.selectContract(account, random);
            market.addScriptedBuy(timeUs, account, contract, TimeInForce.IOC);
        });
    }
}
