package io.tidemark.simulation.fault;

import io.tidemark.escrow.policy.AllocationPolicy;
import io.tidemark.escrow.policy.OpeningAllocation;
import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.LimitScope;
import java.util.random.RandomGenerator;

/** Draws a small exchange in which funds and position limits run out after a few orders. */
final class RandomExchange {
    private static final int MAX_SPARE_LOTS = 80;

    private final RandomGenerator random;
    private final ReferenceDataBuilder builder = ReferenceData.builder();

    private RandomExchange(RandomGenerator random) {
        this.random = random;
    }

    static Exchange createExchange(RandomGenerator random) {
        var generator = new RandomExchange(random);
        generator.addContracts();
        generator.addAccounts();
        ReferenceData unrestricted = generator.builder.build();
        return generator.restrictCredit(new Exchange(unrestricted, generator.drawPositions(unrestricted)));
    }

    private void addContracts() {
        int productCount = random.nextInt(1, 3);
        for (int product = 0; product < productCount; product++) {
            builder.addProduct("P" + product, "0." + random.nextInt(1000, 3000), "1.25", 1_000_000, 1_000_000);
        }
        if (productCount == 2 && random.nextBoolean()) {
            builder.addSpread("P0", random.nextInt(1, 3), "P1", random.nextInt(1, 3), "0.6");
        }
        int engineCount = random.nextInt(1, 4);
        int contractCount = Math.max(engineCount, productCount) + random.nextInt(2);
        for (int contract = 0; contract < contractCount; contract++) {
            // One contract in five can trade at zero and below.
            int price = random.nextInt(5) == 0 ? 2 : random.nextInt(50, 150);
            builder.addContract(
                    "C" + contract,
                    "P" + contract % productCount,
                    contract % engineCount,
                    random.nextBoolean() ? "10" : "12.5",
                    "0.25",
                    String.valueOf(price),
                    String.valueOf(price - 20),
                    String.valueOf(price + 20),
                    "20",
                    random.nextInt(1, 3));
        }
    }

    private void addAccounts() {
        int memberCount = random.nextInt(1, 5);
        for (int member = 0; member < memberCount; member++) {
            builder.addMember("M" + member, "100000000");
        }
        int gatewayCount = random.nextInt(2, 4);
        int accountCount = random.nextInt(gatewayCount, 14);
        for (int account = 0; account < accountCount; account++) {
            String group = random.nextBoolean() ? "G" + random.nextInt(2) : "";
            builder.addAccount("A" + account, "M" + random.nextInt(memberCount), account % gatewayCount, group);
        }
    }

    private CarriedPositions drawPositions(ReferenceData data) {
        CarriedPositions.Builder positions = CarriedPositions.builder(data);
        for (int account = 0; account < data.getAccountCount(); account++) {
            if (random.nextBoolean()) {
                positions.add(account, random.nextInt(data.getContractCount()), random.nextInt(6), random.nextInt(6));
            }
        }
        return positions.build();
    }

    /** Sets each equity and limit to what the carried positions use, plus a small random amount. */
    private Exchange restrictCredit(Exchange exchange) {
        ReferenceData data = exchange.referenceData();
        var layout = new GroupLayout(data.getGatewayCount(), data.getEngineCount(), 1);
        var opening = new OpeningAllocation(exchange, layout, AllocationPolicy.createDefault());
        ReferenceDataBuilder restricted = data.toBuilder();
        for (int member = 0; member < data.getMemberCount(); member++) {
            long spareCents = random.nextLong(MAX_SPARE_LOTS * RandomWorkload.TYPICAL_LOT_MARGIN_CENTS);
            restricted.setEquity(
                    data.getMember(member).name(), opening.getSettled(ResourceIds.getFunds(member)) + spareCents);
        }
        for (int product = 0; product < data.getProductCount(); product++) {
            String name = data.getProduct(product).name();
            for (int member = 0; member < data.getMemberCount(); member++) {
                long limit = drawLimit(
                        opening,
                        ResourceIds.getMemberLimit(member, product, true),
                        ResourceIds.getMemberLimit(member, product, false));
                restricted.setLimit(LimitScope.MEMBER, data.getMember(member).name(), name, limit);
            }
            for (int group = 0; group < data.getGroupCount(); group++) {
                long limit = drawLimit(
                        opening,
                        ResourceIds.getGroupLimit(group, product, true),
                        ResourceIds.getGroupLimit(group, product, false));
                restricted.setLimit(LimitScope.GROUP, data.getGroupName(group), name, limit);
            }
        }
        return new Exchange(restricted.build(), exchange.positions());
    }

    private long drawLimit(OpeningAllocation opening, long longResource, long shortResource) {
        return Math.max(opening.getSettled(longResource), opening.getSettled(shortResource))
                + random.nextInt(MAX_SPARE_LOTS);
    }
}
