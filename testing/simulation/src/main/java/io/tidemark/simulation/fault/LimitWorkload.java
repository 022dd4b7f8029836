package io.tidemark.simulation.fault;

import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.ReferenceData;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.simulation.check.RecoveryCheck;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sets and removes account limits and order protections that the workload reaches. It has its own random source, so the other draws stay the same. */
final class LimitWorkload {
    private static final int MAX_LOTS = 40;

    /** The repetitions are weights. */
    private static final List<Kind> KINDS = Stream.concat(
                    Stream.of(Kind.values()),
                    Stream.of(Kind.CREDIT, Kind.CREDIT, Kind.CREDIT, Kind.SELF_MATCH_ID, Kind.SELF_MATCH_ID))
            .toList();

    private final RandomCluster cluster;
    private final SplittableRandom random;
    private boolean isEnabled;
    private int lastKey;

    LimitWorkload(RandomCluster cluster) {
        this.cluster = cluster;
        random = new SplittableRandom(cluster.exchange.getConfig().seed())
                .split()
                .split();
        isEnabled = random.nextInt(3) == 0;
    }

    void scheduleCommands(long durationNs) {
        for (int remaining = isEnabled ? random.nextInt(4) : 0; remaining > 0; remaining--) {
            cluster.getScheduler().schedule(random.nextLong(durationNs), this::sendRandomCommand);
        }
    }

    /** Drops the scheduled commands, so that the final checks see a constant state. */
    void stopCommands() {
        isEnabled = false;
    }

    /** The final checks expect every order that has funds to pass. All earlier commands must be complete. */
    void removeLimits() {
        if (lastKey > 0) {
            RecoveryCheck.listLimitRemovals(cluster.exchange).forEach(this::sendCommand);
            cluster.exchange.waitUntilQuiescent();
        }
    }

    private void sendCommand(Command command) {
        cluster.sendRequest(new SimulatedRequest.OperatorCommand("limit-" + ++lastKey, command));
    }

    private void sendRandomCommand() {
        if (isEnabled) {
            ReferenceData data = cluster.exchange.getReferenceData();
            sendCommand(random.nextInt(3) == 0 ? drawProtection(data) : drawAccountLimits(data));
        }
    }

    private Command drawProtection(ReferenceData data) {
        String product = data.getProduct(random.nextInt(data.getProductCount())).name();
        Long limit = random.nextInt(3) == 0 ? null : random.nextLong(1, 2 * MAX_LOTS);
        return switch (random.nextInt(3)) {
            case 0 -> new Command.SetPriceBand(product, limit);
            case 1 ->
                new Command.SetMaxOrderValue(
                        product, limit == null ? null : limit * RandomWorkload.TYPICAL_LOT_MARGIN_CENTS);
            default ->
                new Command.SetRateLimit(
                        data.getMember(random.nextInt(data.getMemberCount())).name(), limit);
        };
    }

    private Command drawAccountLimits(ReferenceData data) {
        int member = data.getAccountMember(random.nextInt(data.getAccountCount()));
        boolean isOfMember = random.nextBoolean();
        List<AccountLimit.Update> updates = IntStream.range(0, data.getAccountCount())
                .filter(account -> isOfMember ? data.getAccountMember(account) == member : random.nextInt(3) == 0)
                .mapToObj(account -> drawUpdate(data, data.getAccountName(account)))
                .toList();
        return new Command.SetAccountLimits(isOfMember ? data.getMember(member).name() : null, updates);
    }

    private AccountLimit.Update drawUpdate(ReferenceData data, String account) {
        String product = data.getProduct(random.nextInt(data.getProductCount())).name();
        Kind kind = KINDS.get(random.nextInt(KINDS.size()));
        if (random.nextInt(4) == 0) {
            return new AccountLimit.Update(
                    account, random.nextBoolean() ? product : null, null, List.of(Kind.values()));
        }
        AccountLimit.Values none = AccountLimit.Values.NONE;
        AccountLimit.Values values = switch (kind) {
            case CREDIT -> none.withLimit(kind, random.nextLong(MAX_LOTS * RandomWorkload.TYPICAL_LOT_MARGIN_CENTS));
            case MAX_ORDER_VALUE ->
                none.withLimit(kind, random.nextLong(2 * MAX_LOTS * RandomWorkload.TYPICAL_LOT_MARGIN_CENTS));
            case CLOSE_ONLY -> none.withCloseOnly(random.nextBoolean());
            case SELF_MATCH_ID -> none.withLimit(kind, random.nextInt(1, 3));
            case PRODUCTS -> none.withProducts(List.of(product));
            default -> none.withLimit(kind, random.nextInt(MAX_LOTS));
        };
        return new AccountLimit.Update(account, random.nextBoolean() ? product : null, values);
    }
}
