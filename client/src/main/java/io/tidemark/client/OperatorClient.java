package io.tidemark.client;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.admin.AdminRequest;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.TransferRecord;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The connection of an operator, a read-only user, a price feed or a member's risk user. Thread-safe. A future of a {@link Reason} completes with {@code
 * NONE} on success, and fails as those of {@link MemberClient} do.
 */
public final class OperatorClient implements AdminCaller, AutoCloseable {
    /** How long the ledger may wait for the holders of a member's slices before it answers a withdrawal. */
    private static final Duration RECALL_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

    private final DirectoryCache directory;
    private final ClientAgent agent;
    private final CallLimiter cancelLimiter = new CallLimiter();

    private OperatorClient(ClientConfig config) throws IOException {
        directory = new DirectoryCache(config, /* omitsAccounts= */ true);
        agent = new ClientAgent(config, SessionOptions.TRADING, directory, event -> {});
    }

    public static OperatorClient connect(ClientConfig config) throws IOException {
        OperatorClient client = new OperatorClient(config);
        client.agent.start(/* subscribedGatewayCount= */ 0, Set.of());
        return client;
    }

    /** Applies once for each {@code transferId} of the member, so it is safe to repeat after an unknown outcome. */
    public CompletableFuture<Reason> depositFunds(String member, long transferId, BigDecimal amount) {
        return transferFunds(TransferType.DEPOSIT, member, transferId, WireDecimals.encodeMoney(amount));
    }

    /** Like {@link #depositFunds}. It is answered once every slice of the member is reclaimed. */
    public CompletableFuture<Reason> withdrawFunds(String member, long transferId, BigDecimal amount) {
        return transferFunds(TransferType.WITHDRAW, member, transferId, WireDecimals.encodeMoney(amount));
    }

    public CompletableFuture<Reason> transferFunds(
            TransferType type, String memberName, long transferId, long amountCents) {
        int member = directory.resolveMember(memberName).index();
        int group = getShardGroup(member);
        Duration extraTimeout = type == TransferType.WITHDRAW ? RECALL_TIMEOUT : Duration.ZERO;
        return agent.submitCommand(
                group, extraTimeout, core -> core.sendTransfer(group, type, member, transferId, amountCents));
    }

    /** Tells whether {@code transferId} is used, and when that transfer was decided. */
    public CompletableFuture<TransferRecord> getTransfer(String member, long transferId) {
        return call(
                getShardGroup(directory.resolveMember(member).index()),
                new LedgerRequest.GetTransfer(member, transferId),
                QUERY_TIMEOUT);
    }

    private int getShardGroup(int member) {
        return getLayout().getShardGroup(getLayout().getOwnerShard(member));
    }

    /** A price outside the daily limits gives {@code PRICE_LIMIT}. The risk desk's {@code SetMark} command can allow it. */
    public CompletableFuture<Reason> setMark(String contractName, BigDecimal price) {
        Directory.Contract contract = directory.resolveContract(contractName);
        int group = getLayout().getEngineGroup(contract.engine());
        long wirePrice = WireDecimals.encodePrice(price);
        return agent.submitCommand(group, Duration.ZERO, core -> core.sendMark(group, contract.index(), wirePrice));
    }

    @Override
    public <R> CompletableFuture<R> call(int group, AdminRequest<R> request, Duration timeout) {
        return agent.call(group, request, timeout);
    }

    @Override
    public <R> CompletableFuture<R> callIfAvailable(int group, AdminRequest<R> request, Duration timeout) {
        return agent.callIfAvailable(group, request, timeout);
    }

    @Override
    public GroupLayout getLayout() {
        return agent.getLayout();
    }

    /** Returns the limiter for {@link EngineCancels#cancelAllUnlessAbandoned}, which all callers of this client must share. */
    public CallLimiter getCancelLimiter() {
        return cancelLimiter;
    }

    /** Returns the addresses, contracts and members, as last loaded. It lists no accounts. */
    public Directory getDirectory() {
        return directory.getDirectory();
    }

    /** Returns whether {@link #close} or an error has ended the client. */
    public boolean isClosed() {
        return agent.isClosed();
    }

    @Override
    public void close() {
        agent.close();
    }
}
