package io.tidemark.workload.generate;

import io.tidemark.margin.CarriedPositions;
import io.tidemark.margin.Member;
import io.tidemark.margin.ReferenceData;
import io.tidemark.margin.ReferenceDataBuilder;
import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * The members, accounts and carried positions that every scenario shares, and how active each of them is.
 *
 * <p>The market maker's accounts come first. They are followed by one account of every other member on gateway 0, and
 * then by the remaining accounts, on random gateways.
 */
final class Population {
    static final int MARKET_MAKER = 0;
    static final int MARKET_MAKER_ACCOUNTS_PER_GATEWAY = 2;

    private static final double GROUPED_ACCOUNT_SHARE = 0.1;
    private static final int MEAN_GROUP_SIZE = 5;
    private static final int MEAN_POSITION_COUNT = 10;
    private static final int MAX_CARRIED_LOTS = 20;
    private static final double CARRIED_CONTRACT_ORDER_SHARE = 0.9;

    private final WorkloadOptions options;
    private final int marketMakerAccountCount;
    private final ZipfDistribution productPopularity;
    private final ZipfDistribution monthPopularity = new ZipfDistribution(ProductCatalog.CONTRACTS_PER_PRODUCT, 1);
    private final ZipfDistribution accountActivity;
    private final ReferenceData referenceData;
    private final CarriedPositions positions;

    Population(WorkloadOptions options, SplittableRandom random) {
        this.options = options;
        marketMakerAccountCount = options.gatewayCount() * MARKET_MAKER_ACCOUNTS_PER_GATEWAY;
        productPopularity = new ZipfDistribution(options.productCount(), 0.9);
        accountActivity = new ZipfDistribution(options.accountCount() - marketMakerAccountCount, 0.8);
        ReferenceDataBuilder builder = ReferenceData.builder();
        ProductCatalog.addProducts(builder, options, random);
        addMembersAndAccounts(builder, random);
        referenceData = builder.build();
        positions = createPositions(random);
    }

    /** Returns the reference data before funding: every equity is zero and every position limit unbounded. */
    ReferenceData getReferenceData() {
        return referenceData;
    }

    CarriedPositions getPositions() {
        return positions;
    }

    boolean isMarketMakerAccount(int account) {
        return account < marketMakerAccountCount;
    }

    int selectMarketMakerAccount(int gateway, SplittableRandom random) {
        return gateway * MARKET_MAKER_ACCOUNTS_PER_GATEWAY + random.nextInt(MARKET_MAKER_ACCOUNTS_PER_GATEWAY);
    }

    int selectOrdinaryAccount(SplittableRandom random) {
        return options.accountCount() - 1 - accountActivity.drawRank(random);
    }

    /** Returns the account on gateway 0 that {@code member}, which is not the market maker, is certain to have. */
    int getFirstAccount(int member) {
        return marketMakerAccountCount + member - 1;
    }

    /** Selects mostly among the contracts that the account carries, and otherwise by popularity. */
    int selectContract(int account, SplittableRandom random) {
        int startRow = positions.getStartRow(account);
        int endRow = positions.getEndRow(account);
        return startRow < endRow && random.nextDouble() < CARRIED_CONTRACT_ORDER_SHARE
                ? positions.getContract(random.nextInt(startRow, endRow))
                : selectPopularContract(random);
    }

    private int selectPopularContract(SplittableRandom random) {
        return productPopularity.drawRank(random) * ProductCatalog.CONTRACTS_PER_PRODUCT
                + monthPopularity.drawRank(random);
    }

    private void addMembersAndAccounts(ReferenceDataBuilder builder, SplittableRandom random) {
        for (int member = 0; member < options.memberCount(); member++) {
            builder.addMember(new Member(getMemberName(member), 0));
        }
        for (int account = 0; account < marketMakerAccountCount; account++) {
            builder.addAccount(
                    "A" + account, getMemberName(MARKET_MAKER), account / MARKET_MAKER_ACCOUNTS_PER_GATEWAY, "");
        }
        for (int member = 1; member < options.memberCount(); member++) {
            builder.addAccount("A" + getFirstAccount(member), getMemberName(member), 0, "");
        }
        ZipfDistribution memberSize = new ZipfDistribution(options.memberCount() - 1, 1);
        int groupCount = 1 + (int) (options.accountCount() * GROUPED_ACCOUNT_SHARE / MEAN_GROUP_SIZE);
        for (int account = getFirstAccount(options.memberCount()); account < options.accountCount(); account++) {
            String group = random.nextDouble() < GROUPED_ACCOUNT_SHARE ? "G" + random.nextInt(groupCount) : "";
            builder.addAccount(
                    "A" + account,
                    getMemberName(1 + memberSize.drawRank(random)),
                    random.nextInt(options.gatewayCount()),
                    group);
        }
    }

    /** The market maker starts the day without positions. */
    private CarriedPositions createPositions(SplittableRandom random) {
        CarriedPositions.Builder builder = CarriedPositions.builder(referenceData);
        BitSet contracts = new BitSet();
        for (int account = marketMakerAccountCount; account < options.accountCount(); account++) {
            int positionCount = Math.min(random.nextInt(1, 2 * MEAN_POSITION_COUNT), referenceData.getContractCount());
            contracts.clear();
            while (contracts.cardinality() < positionCount) {
                contracts.set(selectPopularContract(random));
            }
            for (int contract : contracts.stream().toArray()) {
                long lots = 1L + random.nextInt(MAX_CARRIED_LOTS);
                long longLots = random.nextBoolean() ? lots : 0;
                builder.add(account, contract, longLots, lots - longLots);
            }
        }
        return builder.build();
    }

    private static String getMemberName(int member) {
        return member == MARKET_MAKER ? "MAKER" : "M" + member;
    }
}
