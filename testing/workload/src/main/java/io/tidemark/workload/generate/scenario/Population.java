package io.tidemark.workload.generate.scenario;

import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceDataBuilder;
import io.tidemark.reference.exchange.CarriedPositions;
import io.tidemark.reference.model.Member;
import io.tidemark.workload.generate.market.ZipfDistribution;
import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * The members, accounts and carried positions that every scenario shares, and how active each of them is.
 *
 * <p>The market makers' accounts come first. They are followed by one account of every other member on gateway 0, and
 * then by the remaining accounts, which each member spreads over all gateways in turn.
 */
public final class Population {
    /** The largest market maker. The others follow it. */
    public static final int MARKET_MAKER = 0;

    /** The share of all orders that each market maker sends. */
    private static final double[] MARKET_MAKER_ORDER_SHARES = {0.4, 0.1, 0.06, 0.04};

    private static final int MEMBERS_PER_MARKET_MAKER = 4;
    private static final int MARKET_MAKER_ACCOUNTS_PER_GATEWAY = 2;

    private static final double GROUPED_ACCOUNT_SHARE = 0.1;
    private static final int MEAN_GROUP_SIZE = 5;
    private static final int MEAN_POSITION_COUNT = 10;
    private static final int MAX_CARRIED_LOTS = 20;
    private static final double CARRIED_CONTRACT_ORDER_SHARE = 0.5;

    private final WorkloadOptions options;
    private final int marketMakerCount;
    private final int marketMakerAccountCount;
    /** Each market maker's gateways, the busiest first. */
    private final int[][] gatewaysByMarketMaker;

    private final ZipfDistribution gatewayActivity;
    private final ZipfDistribution productPopularity;
    private final ZipfDistribution monthPopularity = new ZipfDistribution(ProductCatalog.CONTRACTS_PER_PRODUCT, 1);
    private final ZipfDistribution accountActivity;
    private final ReferenceData referenceData;
    private final CarriedPositions positions;

    public Population(WorkloadOptions options, SplittableRandom random) {
        this.options = options;
        marketMakerCount = countMarketMakers(options.memberCount());
        marketMakerAccountCount = marketMakerCount * options.gatewayCount() * MARKET_MAKER_ACCOUNTS_PER_GATEWAY;

        productPopularity = new ZipfDistribution(options.productCount(), 0.9);
        accountActivity = new ZipfDistribution(options.accountCount() - marketMakerAccountCount, 0.8);
        ReferenceDataBuilder builder = ReferenceData.builder();
        ProductCatalog.addProducts(builder, options, random);
        addMembersAndAccounts(builder, random);
        referenceData = builder.build();
        positions = createPositions(random);
        gatewaysByMarketMaker = new int[marketMakerCount][];
        Arrays.setAll(
                gatewaysByMarketMaker,
                member -> random.ints(0, options.gatewayCount())
                        .distinct()
                        .limit(options.gatewayCount())
                        .toArray());
        gatewayActivity = new ZipfDistribution(options.gatewayCount(), 1);
    }

    static long computeMinAccountCount(int gatewayCount, int memberCount) {
        return memberCount
                + countMarketMakers(memberCount) * ((long) gatewayCount * MARKET_MAKER_ACCOUNTS_PER_GATEWAY - 1);
    }

    /** Returns the reference data before funding: every equity is zero and every position limit unbounded. */
    public ReferenceData getReferenceData() {
        return referenceData;
    }

    CarriedPositions getPositions() {
        return positions;
    }

    public boolean isHedgedAccount(int account) {
        return options.hedgesMarketMakers() && isMarketMakerAccount(account);
    }

    public boolean isMarketMakerAccount(int account) {
        return account < marketMakerAccountCount;
    }

    public int getMarketMakerCount() {
        return marketMakerCount;
    }

    boolean isMarketMaker(int member) {
        return member < marketMakerCount;
    }

    /** Returns the market maker that sends an order, or the number of market makers if an ordinary member does. */
    int selectMarketMaker(SplittableRandom random) {
        int member = 0;
        for (double quantile = random.nextDouble();
                member < marketMakerCount && quantile >= MARKET_MAKER_ORDER_SHARES[member];
                member++) {
            quantile -= MARKET_MAKER_ORDER_SHARES[member];
        }
        return member;
    }

    int selectMarketMakerGateway(int member, SplittableRandom random) {
        return gatewaysByMarketMaker[member][gatewayActivity.drawRank(random)];
    }

    int selectMarketMakerAccount(int member, int gateway, SplittableRandom random) {
        return (member * options.gatewayCount() + gateway) * MARKET_MAKER_ACCOUNTS_PER_GATEWAY
                + random.nextInt(MARKET_MAKER_ACCOUNTS_PER_GATEWAY);
    }

    int selectOrdinaryAccount(SplittableRandom random) {
        return options.accountCount() - 1 - accountActivity.drawRank(random);
    }

    /** Returns the account on gateway 0 that {@code member}, which is no market maker, is certain to have. */
    int getFirstAccount(int member) {
        return marketMakerAccountCount + member - marketMakerCount;
    }

    /** Selects one of the contracts that the account carries, or any contract by popularity. */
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
            int pair = account / MARKET_MAKER_ACCOUNTS_PER_GATEWAY;
            builder.addAccount(
                    "A" + account, getMemberName(pair / options.gatewayCount()), pair % options.gatewayCount(), "");
        }
        for (int member = marketMakerCount; member < options.memberCount(); member++) {
            builder.addAccount("A" + getFirstAccount(member), getMemberName(member), 0, "");
        }
        ZipfDistribution memberSize = new ZipfDistribution(options.memberCount() - marketMakerCount, 1);
        int[] nextGateways =
                random.ints(options.memberCount(), 0, options.gatewayCount()).toArray();
        int groupCount = 1 + (int) (options.accountCount() * GROUPED_ACCOUNT_SHARE / MEAN_GROUP_SIZE);
        for (int account = getFirstAccount(options.memberCount()); account < options.accountCount(); account++) {
            String group = random.nextDouble() < GROUPED_ACCOUNT_SHARE ? "G" + random.nextInt(groupCount) : "";
            int member = marketMakerCount + memberSize.drawRank(random);
            builder.addAccount(
                    "A" + account, getMemberName(member), nextGateways[member]++ % options.gatewayCount(), group);
        }
    }

    /** A hedged market maker's account carries every contract. */
    private CarriedPositions createPositions(SplittableRandom random) {
        CarriedPositions.Builder builder = CarriedPositions.builder(referenceData);
        BitSet contracts = new BitSet();
        int firstAccount = options.hedgesMarketMakers() ? 0 : marketMakerAccountCount;
        for (int account = firstAccount; account < options.accountCount(); account++) {
            int positionCount = Math.min(random.nextInt(1, 2 * MEAN_POSITION_COUNT), referenceData.getContractCount());
            contracts.set(0, referenceData.getContractCount(), isMarketMakerAccount(account));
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

    private String getMemberName(int member) {
        if (isMarketMaker(member)) {
            return Workload.MARKET_MAKER_PREFIX + (member == MARKET_MAKER ? "" : Integer.toString(member + 1));
        }
        return "M" + (member - marketMakerCount + 1);
    }

    private static int countMarketMakers(int memberCount) {
        return Math.max(1, Math.min(MARKET_MAKER_ORDER_SHARES.length, memberCount / MEMBERS_PER_MARKET_MAKER));
    }
}
