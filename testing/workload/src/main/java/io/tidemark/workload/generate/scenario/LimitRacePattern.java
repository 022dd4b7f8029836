package io.tidemark.workload.generate.scenario;

import io.tidemark.protocol.Money;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.model.LimitScope;
import io.tidemark.reference.model.Member;
import io.tidemark.workload.generate.market.Market;
import io.tidemark.workload.generate.market.Timeline;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Races for a position limit, each in a product of its own. Accounts on every gateway send one-lot orders at the same
 * instant, for about twice the limit. The orders never fill and are never cancelled, so exactly the limit must be
 * accepted. Even races are for a member's limit, and odd races for that of a group which spans two members.
 */
final class LimitRacePattern extends TrafficPattern {
    private static final int RACE_COUNT = 8;
    private static final int ORDERS_PER_GATEWAY = 20;
    private static final List<String> MEMBERS = List.of("RACER1", "RACER2");
    private static final String GROUP = "RACERS";

    LimitRacePattern(WorkloadOptions options, Population population) {
        super(options, population);
    }

    @Override
    public void extendReferenceData(ReferenceDataBuilder builder) {
        MEMBERS.forEach(member -> addScriptedMember(builder, new Member(member, Money.parse("1000000000")), GROUP));
        // The extra lot prevents an even split over the gateways from being exact.
        long limit = (long) options.gatewayCount() * ORDERS_PER_GATEWAY / 2 + 1;
        for (int race = 0; race < RACE_COUNT; race++) {
            ProductCatalog.addIsolatedProduct(builder, getProductName(race), race % options.engineCount());
            if (isGroupRace(race)) {
                builder.setLimit(LimitScope.GROUP, GROUP, getProductName(race), limit);
            } else {
                builder.setLimit(LimitScope.MEMBER, MEMBERS.get(0), getProductName(race), limit);
            }
        }
    }

    @Override
    public void scheduleScript(Timeline timeline, Market market, SplittableRandom random) {
        long intervalUs = options.getDurationUs() / (RACE_COUNT + 1);
        IntStream.range(0, RACE_COUNT)
                .forEach(race -> timeline.schedule((race + 1) * intervalUs, timeUs -> addRace(timeUs, race, market)));
    }

    private void addRace(long timeUs, int race, Market market) {
        int contract = market.getReferenceData().requireContract(getProductName(race));
        for (int index = 0; index < ORDERS_PER_GATEWAY; index++) {
            String member = MEMBERS.get(isGroupRace(race) ? index % MEMBERS.size() : 0);
            for (int gateway = 0; gateway < options.gatewayCount(); gateway++) {
                int account = market.getReferenceData().requireAccount(getScriptedAccountName(member, gateway));
                market.addScriptedBuy(timeUs, account, contract, TimeInForce.DAY);
            }
        }
    }

    private static boolean isGroupRace(int race) {
        return race % 2 == 1;
    }

    private static String getProductName(int race) {
        return "RACE" + race;
    }
}
