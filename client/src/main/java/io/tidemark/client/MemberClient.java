package io.tidemark.client;

import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.ResumePoint;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.client.desk.MemberQueries;
import io.tidemark.protocol.admin.CancelRequest;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A clearing member's connection to the exchange. It routes each request to its account's gateway, and hides
 * failovers and moves: a request is applied once, and no event is lost or repeated. Thread-safe.
 *
 * <p>A request's future completes with the event that answers it, after the listener has seen that event. A rejection
 * is such an event. The future fails with {@link OutcomeUnknownException} on a timeout, after which the client still
 * delivers the request, or with {@link RequestNotSentException}. An unknown name or an inexact decimal throws an
 * {@code InvalidInputException} at once. Futures complete on the I/O thread, so dependent actions must not block.
 */
public final class MemberClient implements AutoCloseable {
    private final DirectoryCache directory;
    private final ClientAgent agent;
    private final boolean isDropCopy;

    private MemberClient(ClientConfig config, SessionOptions options, EventListener listener) throws IOException {
        directory = new DirectoryCache(config, /* omitsAccounts= */ false);
        agent = new ClientAgent(config, options, directory, listener);
        isDropCopy = options.mode() == SessionOptions.Mode.DROP_COPY;
    }

    /** Connects for trading. {@code listener} receives the events from now on. An unavailable gateway delays this by at most 2 s. */
    public static MemberClient connect(ClientConfig config, EventListener listener) throws IOException {
        return connect(config, SessionOptions.TRADING, listener);
    }

    public static MemberClient connect(ClientConfig config, SessionOptions options, EventListener listener)
            throws IOException {
        MemberClient client = new MemberClient(config, options, listener);
        // An account may be added to any gateway, so the client subscribes to all of them.
        client.agent.start(client.agent.getLayout().gatewayCount(), client.selectAwaitedGateways());
        return client;
    }

    public CompletableFuture<OrderEvent> placeOrder(Order order) {
        Directory.Account account = resolveTradingAccount(order.account());
        int contract = directory.resolveContract(order.contract()).index();
        long price = WireDecimals.encodePrice(order.price());
        return agent.getRouter()
                .submitRequest(
                        account,
                        /* isNewOrder= */ true,
                        current -> agent.submitNewOrder(
                                current,
                                order,
                                core -> core.sendOrder(
                                        current.gateway(),
                                        account.index(),
                                        order.orderId(),
                                        contract,
                                        order.side(),
                                        order.effect(),
                                        order.quantity(),
                                        price,
                                        order.timeInForce(),
                                        order.selfMatchId(),
                                        order.selfMatchAction())));
    }

    public CompletableFuture<OrderEvent> cancelOrder(String accountName, long orderId) {
        Directory.Account account = resolveTradingAccount(accountName);
        return agent.getRouter()
                .submitRequest(
                        account,
                        /* isNewOrder= */ false,
                        current -> agent.submitCancel(
                                current,
                                orderId,
                                core -> core.sendCancel(current.gateway(), account.index(), orderId)));
    }

    /** {@code quantity} is the new total, filled lots included. */
    public CompletableFuture<OrderEvent> replaceOrder(
            String accountName, long orderId, long quantity, BigDecimal price) {
        Directory.Account account = resolveTradingAccount(accountName);
        long wirePrice = WireDecimals.encodePrice(price);
        return agent.getRouter()
                .submitRequest(
                        account,
                        /* isNewOrder= */ false,
                        current -> agent.submitReplace(current, orderId, quantity, price, wirePrice));
    }

    /** Returns the blocking queries for the member's own funds, positions, live orders and statements. */
    public MemberQueries getQueries() {
        return new MemberQueries(agent);
    }

    /** Cancels the account's live orders. The future gives {@code NONE} once none of them can trade. Each has an event. */
    public CompletableFuture<Reason> cancelAllOrders(String accountName) {
        Directory.Account account = resolveTradingAccount(accountName);
        return agent.getRouter()
                .submitRequest(
                        account,
                        /* isNewOrder= */ false,
                        current -> agent.submitMassCancel(
                                current,
                                core -> core.sendMassCancel(
                                        current.gateway(),
                                        account.member().index(),
                                        account.index(),
                                        /* contract= */ -1,
                                        Side.NULL_VAL)));
    }

    /**
     * Cancels the orders of {@code accountName}, or all of the member's if it is null, also while their gateway is lost.
     * When the future completes, no order that was accepted, or placed on this client, before the call can trade. Each order's event follows
     * from its gateway. An order that its gateway had not applied fails with {@link RequestNotSentException}.
     */
    public CompletableFuture<CancelAllResult> cancelAtEngines(String memberName, @Nullable String accountName) {
        checkIsTrading();
        int member = directory.resolveMember(memberName).index();
        List<Directory.Account> accounts =
                accountName == null ? getDirectory().listAccounts() : List.of(directory.resolveAccount(accountName));
        Map<Integer, Set<Integer>> accountsByGateway = accounts.stream()
                .filter(account -> account.member().index() == member)
                .collect(Collectors.groupingBy(
                        Directory.Account::gateway, Collectors.mapping(Directory.Account::index, Collectors.toSet())));
        agent.getRouter()
                .retractOrders(account -> account.member().index() == member
                        && (accountName == null || account.name().equals(accountName)));
        return agent.submitTask(core -> accountsByGateway.entrySet().stream()
                        .flatMap(selection ->
                                core.retractOrders(selection.getKey(), member, selection.getValue()::contains).stream())
                        .toList())
                .thenCompose(retractions -> EngineCancels.cancelAll(
                        agent, new CancelRequest.CancelAll(memberName, accountName, retractions)));
    }

    /** Returns the contracts and the member's accounts, as last loaded. */
    public Directory getDirectory() {
        return directory.getDirectory();
    }

    /**
     * Returns where a later client can continue the events. It is exact once {@link #getTermination} has completed; before that it may
     * precede the latest events, which are then delivered again with the same sequence numbers. An event at which the listener has thrown
     * counts as undelivered.
     */
    public ResumePoint getResumePoint() {
        return agent.getResumePoint();
    }

    /** Completes when the client has closed, exceptionally if an error or the listener's exception closed it. */
    public CompletableFuture<?> getTermination() {
        return agent.getTermination();
    }

    /**
     * Disconnects, and waits for {@link #getTermination}. Inside the listener it returns at once, and the events that have arrived still follow.
     * The outcome of every unanswered request is unknown.
     */
    @Override
    public void close() {
        agent.close();
    }

    private Set<Integer> selectAwaitedGateways() {
        Stream<Integer> gateways = isDropCopy
                ? IntStream.range(0, agent.getLayout().gatewayCount()).boxed()
                : getDirectory().listAccounts().stream().map(Directory.Account::gateway);
        return gateways.collect(Collectors.toSet());
    }

    private Directory.Account resolveTradingAccount(String name) {
        checkIsTrading();
        return directory.resolveAccount(name);
    }

    private void checkIsTrading() {
        if (isDropCopy) {
            throw new IllegalStateException("a drop copy cannot send order requests");
        }
    }
}
