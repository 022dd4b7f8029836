package io.tidemark.benchmarks.fix;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.RequestNotSentException;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.admin.FixedPoint;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.model.Bounds;
import io.tidemark.workload.replay.driver.ReplayTarget;
import io.tidemark.workload.tape.Tape;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.agrona.CloseHelper;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.ManyToOneConcurrentLinkedQueue;

/** Plays a tape's order requests through {@link MemberClient}s. Each client is one connection of the replay, and serves every n-th member. */
final class MemberClientTarget implements ReplayTarget {
    private record Response(int row, Reason reason) {}

    private final Tape tape;
    private final ReferenceData referenceData;
    private final List<ClientConfig> configs;

    /** {@code tape} has the names of the cluster's reference data, in their order. */
    MemberClientTarget(ClusterDirectory cluster, Tape tape, int clientCount) throws IOException {
        referenceData =
                Exchange.readBinaryFile(cluster.topology().exchangeFile()).referenceData();
        Bounds.checkRange("client count", clientCount, 1, referenceData.getMemberCount());
        this.tape = tape;
        ClientConfig operatorConfig = cluster.createClientConfig(UserRole.OPERATOR);
        Map<String, String> tokens = cluster.readCredentials().getTokens(UserRole.MEMBER);
        configs = IntStream.range(0, clientCount)
                .mapToObj(client -> operatorConfig.withTokens(IntStream.range(0, referenceData.getMemberCount())
                        .filter(member -> member % clientCount == client)
                        .mapToObj(member ->
                                tokens.get(referenceData.getMember(member).name()))
                        .toList()))
                .toList();
    }

    @Override
    public int getConnectionCount() {
        return configs.size();
    }

    /** The clients' own threads do most of the work. */
    @Override
    public int getRequestsPerSecondPerThread() {
        return 350_000;
    }

    @Override
    public int getConnection(int row) {
        return FixCommand.ORDER_ACTIONS.contains(tape.getAction(row))
                ? referenceData.getAccountMember(tape.getAccount(row)) % configs.size()
                : NO_CONNECTION;
    }

    @Override
    public Driver openDriver(int[] connections, Listener listener) throws IOException {
        var driver = new ClientDriver(listener);
        for (int connection : connections) {
            driver.clients.put(connection, MemberClient.connect(configs.get(connection), event -> {}));
        }
        return driver;
    }

    private final class ClientDriver implements Driver {
        private final Int2ObjectHashMap<MemberClient> clients = new Int2ObjectHashMap<>();
        private final ManyToOneConcurrentLinkedQueue<Response> responses = new ManyToOneConcurrentLinkedQueue<>();
        private final Listener listener;

        ClientDriver(Listener listener) {
            this.listener = listener;
        }

        /** A request that the client does not send counts as {@code overloaded}, and one with an unknown outcome as unanswered. */
        @Override
        @SuppressWarnings("FutureReturnValueIgnored")
        public boolean sendRow(int connection, int row) {
            sendRequest(clients.get(connection), row).whenComplete((event, error) -> {
                if (event != null) {
                    responses.add(new Response(row, event.isRejection() ? event.reason() : Reason.NONE));
                } else if (error instanceof RequestNotSentException) {
                    responses.add(new Response(row, Reason.OVERLOADED));
                }
            });
            return true;
        }

        @Override
        public void poll(long deadlineNs) {
            if (responses.isEmpty() && deadlineNs - System.nanoTime() > 0) {
                LockSupport.parkNanos(1_000);
            }
            for (Response response = responses.poll(); response != null; response = responses.poll()) {
                listener.onResult(response.row(), response.reason());
            }
        }

        @Override
        public void close() {
            CloseHelper.closeAll(List.copyOf(clients.values()));
        }

        private CompletableFuture<OrderEvent> sendRequest(MemberClient client, int row) {
            String account = tape.getAccountNames().getName(tape.getAccount(row));
            long orderId = tape.getOrderId(row);
            return switch (tape.getAction(row)) {
                case NEW ->
                    client.placeOrder(new Order(
                            account,
                            orderId,
                            tape.getContractNames().getName(tape.getContract(row)),
                            tape.getSide(row),
                            tape.getQuantity(row),
                            tape.getPrice(row) == Tape.MARKET_PRICE
                                    ? null
                                    : FixedPoint.convertPrice(tape.getPrice(row)),
                            tape.getEffect(row),
                            tape.getTimeInForce(row)));
                case REPLACE ->
                    client.replaceOrder(
                            account, orderId, tape.getQuantity(row), FixedPoint.convertPrice(tape.getPrice(row)));
                case CANCEL -> client.cancelOrder(account, orderId);
                default -> throw new IllegalArgumentException("row " + row + " is no order request");
            };
        }
    }
}
