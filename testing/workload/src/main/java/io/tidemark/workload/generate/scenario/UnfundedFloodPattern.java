package io.tidemark.workload.generate.scenario;

import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.model.Member;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.Timeline;
import java.util.SplittableRandom;

/** A member without funds adds a third to the order rate. All other rows equal those of ordinary traffic. */
final class UnfundedFloodPattern extends TrafficPattern {
    private static final String MEMBER = "UNFUNDED";

    UnfundedFloodPattern(WorkloadOptions options, Population population) {
        super(options, population);
    }

    @Override
    public void extendReferenceData(ReferenceDataBuilder builder) {
        addScriptedMember(builder, new Member(MEMBER, 0), "");
    }

    @Override
    public void scheduleScript(Timeline timeline, Market market, SplittableRandom random) {
        timeline.scheduleEvenly(options.getOrderCount() / 3, options.getDurationUs(), timeUs -> {
            String accountName = getScriptedAccountName(MEMBER, random.nextInt(options.gatewayCount()));
            int account = market.getReferenceData().requireAccount(accountName);
            int contract = population.selectContract(account, random);
            market.addScriptedBuy(timeUs, account, contract, TimeInForce.IOC);
        });
    }
}
