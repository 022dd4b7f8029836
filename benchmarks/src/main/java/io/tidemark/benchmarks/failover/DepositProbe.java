package io.tidemark.benchmarks.failover;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.client.MemberClient;
import io.tidemark.client.OperatorClient;
import io.tidemark.client.Order;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.agrona.CloseHelper;

/** A member without funds that measures the time from sending a deposit until an order has spent it. */
final class DepositProbe implements AutoCloseable {
    private static final String NAME = "DEPOSIT-PROBE";
    private static final BigDecimal LOT_MARGIN = BigDecimal.valueOf(100);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final OperatorClient operator;
    private final MemberClient member;
    private long lastId;

    DepositProbe(ClusterDirectory cluster) throws IOException {
        ClientConfig config = cluster.createClientConfig(UserRole.OPERATOR);
        String token = Objects.requireNonNull(
                cluster.readCredentials().getTokens(UserRole.MEMBER).get(NAME));
        operator = OperatorClient.connect(config);
        member = MemberClient.connect(config.withTokens(List.of(token)), event -> {});
    }

    /** Adds the member, with an account and a contract that nobody else uses. */
    static Exchange extendExchange(Exchange exchange) {
        ReferenceData referenceData = exchange.referenceData().toBuilder()
                .addProduct(NAME, "0.1", "0", 1_000, 1_000)
                .addContract(NAME, NAME, 0, "1", "1", "1", "1", "2", LOT_MARGIN.toString(), 1)
                .addMember(NAME, "0")
                .addAccount(NAME, NAME, 0, "")
                .build();
        return new Exchange(referenceData, exchange.positions());
    }

    /** Returns the group of the shard that owns the member. */
    int getShardGroup() {
        int index =
                Objects.requireNonNull(operator.getDirectory().findMember(NAME)).index();
        return operator.getLayout().getShardGroup(operator.getLayout().getOwnerShard(index));
    }

    /** Returns the {@link System#nanoTime} of the acceptance. The order stays on the book, so the member has no funds again. */
    long depositAndSpend() {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        Reason reason = operator.depositFunds(NAME, ++lastId, LOT_MARGIN).join();
        while (System.nanoTime() - deadlineNs < 0) {
            reason = member.placeOrder(Order.createLimit(NAME, ++lastId, NAME, Side.BUY, 1, BigDecimal.ONE))
                    .join()
                    .reason();
            if (reason == Reason.NONE) {
                return System.nanoTime();
            }
        }
        throw new CommandFailedException(
                "a deposit was not usable after " + TIMEOUT.toSeconds() + " s: " + Codes.getCode(reason));
    }

    @Override
    public void close() {
        CloseHelper.closeAll(member, operator);
    }
}
