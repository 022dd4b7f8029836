package io.tidemark.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.Order;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.client.core.ClientCore;
import io.tidemark.client.core.CoreListener;
import io.tidemark.client.core.Directory;
import io.tidemark.client.core.NodeProbe;
import io.tidemark.client.core.SessionOptions;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.Role;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.systemtests.TestCluster;
import io.tidemark.workload.history.HistoryType;
import java.io.IOException;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The traders' and the operator's client. It writes everything that it sends and receives to a history file, without the
 * recorder of {@code replay} and without dropping a repeated event. Thread-safe; one thread must keep calling {@link #poll}.
 */
final class RecordingClient implements CoreListener, AutoCloseable {
    private static final String HEADER =
            "time_us,direction,type,account,member,sequence,order_id,trade_id,contract,side,"
                    + "effect,quantity,price,amount,reason,time_in_force,scheduled_us,freeze_price";
    private static final List<String> COLUMNS = List.of(HEADER.split(",", -1));

    private record PendingRequest(Map<String, Object> row, CompletableFuture<Reason> result) {}

    private final long clockOffsetUs = System.currentTimeMillis() * 1_000 - System.nanoTime() / 1_000;
    private final Map<Long, PendingRequest> pendingRequests = new HashMap<>();
    private final Map<Integer, Long> eventPositions = new HashMap<>();
    private final Map<String, Long> heldLotsByMember = new HashMap<>();
    private final Map<String, Long> transferredCentsByMember = new HashMap<>();
    private final Set<List<Integer>> filledRoutes = new HashSet<>();
    private final IntFunction<ClientConfig> configByGroup;
    private Directory directory;
    private final PrintWriter history;
    private ClientCore core;
    private long progressStartUs;
    private boolean hasTransferred;
    private long eventCount;

    RecordingClient(ClientConfig operatorConfig, List<String> memberTokens, Path historyFile) throws IOException {
        directory = NodeProbe.fetchDirectory(operatorConfig);
        configByGroup = group -> directory.getLayout().getRole(group) == Role.GATEWAY
                ? operatorConfig.withTokens(memberTokens)
                : operatorConfig;
        history = new PrintWriter(Files.newBufferedWriter(historyFile));
        history.println(HEADER);
        core = connectCore(SessionOptions.TRADING);
    }

    /**
     * Replaces the sessions, as a client must after the cluster is restored from a backup. It waits for all of them,
     * because a new session omits the fills that an order at another gateway causes before it opens.
     */
    void reconnect(SessionOptions options) throws Exception {
        synchronized (this) {
            core.close();
            core = connectCore(options);
        }
        TestCluster.waitUntil("the session with every gateway is open", this::areSessionsOpen);
    }

    synchronized void adoptContracts(Directory source) {
        directory = directory.withNewerContracts(source);
    }

    synchronized void poll() throws IOException {
        core.flush();
        core.poll(0);
    }

    synchronized Supplier<Reason> sendOrder(Order order) {
        Directory.Account account = directory.findAccount(order.account());
        long price = order.price() == null
                ? Messages.NO_PRICE
                : Prices.parse(order.price().toPlainString());
        Map<String, Object> row = createOrderRow("new", account, order.orderId());
        row.putAll(Map.of(
                "contract",
                order.contract(),
                "side",
                order.side(),
                "effect",
                order.effect(),
                "quantity",
                order.quantity(),
                "price",
                formatPrice(price),
                "time_in_force",
                order.timeInForce()));
        return recordRequest(
                row,
                core.sendOrder(
                        account.gateway(),
                        account.index(),
                        order.orderId(),
                        directory.findContract(order.contract()).index(),
                        order.side(),
                        order.effect(),
                        order.quantity(),
                        price,
                        order.timeInForce()));
    }

    synchronized void sendCancel(Order order) {
        Directory.Account account = directory.findAccount(order.account());
        recordRequest(
                createOrderRow("cancel", account, order.orderId()),
                core.sendCancel(account.gateway(), account.index(), order.orderId()));
    }

    synchronized void sendReplace(Order order, long quantity, long price) {
        Directory.Account account = directory.findAccount(order.account());
        Map<String, Object> row = createOrderRow("replace", account, order.orderId());
        row.putAll(Map.of("quantity", quantity, "price", price));
        recordRequest(
                row,
                core.sendReplace(account.gateway(), account.index(), order.orderId(), quantity, price * Prices.ONE));
    }

    synchronized Supplier<Reason> sendTransfer(TransferType type, String memberName, long transferId, long cents) {
        int member = directory.findMember(memberName).index();
        int group = directory.getLayout().getShardGroup(directory.getLayout().getOwnerShard(member));
        return recordRequest(
                Map.of(
                        "type",
                        type,
                        "member",
                        memberName,
                        "order_id",
                        transferId,
                        "amount",
                        BigDecimal.valueOf(cents, 2)),
                core.sendTransfer(group, type, member, transferId, cents));
    }

    synchronized void sendMarks(long price) {
        for (Directory.Contract contract : directory.getContracts()) {
            recordRequest(
                    Map.of("type", "mark", "contract", contract.name(), "price", price),
                    core.sendMark(
                            directory.getLayout().getEngineGroup(contract.engine()),
                            contract.index(),
                            price * Prices.ONE));
        }
    }

    synchronized int countUnansweredRequests() {
        return pendingRequests.size();
    }

    synchronized long getEventPosition(int gateway) {
        return eventPositions.getOrDefault(gateway, 0L);
    }

    synchronized long getEventCount() {
        return eventCount;
    }

    synchronized long getHeldLots(String member) {
        return heldLotsByMember.getOrDefault(member, 0L);
    }

    synchronized long getTransferredCents(String member) {
        return transferredCentsByMember.getOrDefault(member, 0L);
    }

    synchronized void resetProgress() {
        progressStartUs = getTimeUs();
        filledRoutes.clear();
        hasTransferred = false;
    }

    /** Returns whether, since the reset, every engine has filled an order of every gateway and a transfer has completed. */
    synchronized boolean hasProgress() {
        return hasTransferred
                && filledRoutes.size()
                        == directory.getLayout().gatewayCount()
                                * directory.getLayout().engineCount();
    }

    synchronized void flushHistory() {
        assertThat(history.checkError()).as("writing the history failed").isFalse();
    }

    @Override
    public synchronized void close() throws IOException {
        history.close();
        core.close();
    }

    @Override
    public void onEvent(int gateway, long requestId, AccountEventDecoder event) {
        Directory.Account account = directory.findAccount(event.account());
        Directory.Contract contract =
                event.contract() < 0 ? null : directory.getContracts().get(event.contract());
        Map<String, Object> row =
                createOrderRow(HistoryType.fromEvent(event.eventType(), event.reason()), account, event.orderId());
        row.putAll(Map.of(
                "sequence",
                event.sequence(),
                "contract",
                contract == null ? "" : contract.name(),
                "side",
                event.side(),
                "effect",
                event.effect() == Effect.AUTO ? "" : event.effect(),
                "quantity",
                event.eventType() == EventType.CANCEL_REJECTED ? "" : event.quantity(),
                "price",
                formatPrice(event.price()),
                "amount",
                BigDecimal.valueOf(event.amount(), 2),
                "reason",
                event.reason(),
                "time_in_force",
                event.timeInForce(),
                "freeze_price",
                formatPrice(event.freezePrice())));
        if (event.eventType() == EventType.FILLED) {
            row.put("trade_id", event.tradeId());
            heldLotsByMember.merge(
                    account.member().name(),
                    event.effect() == Effect.OPEN ? event.quantity() : -event.quantity(),
                    Long::sum);
            filledRoutes.add(List.of(gateway, contract.engine()));
        }
        PendingRequest request = pendingRequests.remove(requestId);
        if (request != null) {
            row.put("scheduled_us", request.row().get("scheduled_us"));
            request.result().complete(event.reason());
        }
        eventCount++;
        writeRow("received", row);
    }

    /** Only marks are answered this way, and a history has no row for that. */
    @Override
    public void onRequestResult(int group, long requestId, Reason reason) {
        assertThat(reason).isEqualTo(Reason.NONE);
        pendingRequests.remove(requestId);
    }

    @Override
    public void onTransferResult(long requestId, Reason reason) {
        PendingRequest request = pendingRequests.remove(requestId);
        Map<String, Object> row = request.row();
        boolean isDeposit = row.get("type") == TransferType.DEPOSIT;
        if (reason == Reason.NONE) {
            long cents = ((BigDecimal) row.get("amount")).unscaledValue().longValueExact();
            transferredCentsByMember.merge((String) row.get("member"), isDeposit ? cents : -cents, Long::sum);
            hasTransferred |= (long) row.get("scheduled_us") >= progressStartUs;
            row.put("type", isDeposit ? "deposited" : "withdrawn");
        } else {
            row.putAll(Map.of("type", isDeposit ? "deposit_rejected" : "withdraw_rejected", "reason", reason));
        }
        writeRow("received", row);
        request.result().complete(reason);
    }

    @Override
    public void onResumeGap(int gateway, int accountCount) {
        throw new AssertionError(
                "gateway " + gateway + " no longer has events that a connected client has not received");
    }

    @Override
    public void onEventPosition(int gateway, long position) {
        eventPositions.put(gateway, position);
    }

    private synchronized boolean areSessionsOpen() {
        return directory.getLayout().listGroups(Role.GATEWAY).allMatch(core::isSessionOpen);
    }

    private ClientCore connectCore(SessionOptions options) throws IOException {
        var newCore = new ClientCore(configByGroup, options, directory, this);
        directory.getLayout().listGroups(Role.GATEWAY).forEach(newCore::openSession);
        return newCore;
    }

    /** Returns a function that waits for the response. */
    private Supplier<Reason> recordRequest(Map<String, Object> fields, long requestId) {
        assertThat(requestId).isNotEqualTo(ClientCore.QUEUE_FULL);
        var request = new PendingRequest(new HashMap<>(fields), new CompletableFuture<>());
        request.row().put("scheduled_us", getTimeUs());
        writeRow("sent", request.row());
        pendingRequests.put(requestId, request);
        return () -> request.result()
                .orTimeout(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    private static Map<String, Object> createOrderRow(Object type, Directory.Account account, long orderId) {
        return new HashMap<>(Map.of(
                "type",
                type,
                "account",
                account.name(),
                "member",
                account.member().name(),
                "order_id",
                orderId));
    }

    private void writeRow(String direction, Map<String, Object> row) {
        row.putAll(Map.of("time_us", getTimeUs(), "direction", direction));
        history.println(COLUMNS.stream()
                .map(column -> formatField(row.getOrDefault(column, "")))
                .collect(Collectors.joining(",")));
    }

    long getTimeUs() {
        return clockOffsetUs + System.nanoTime() / 1_000;
    }

    private static String formatField(Object value) {
        return value instanceof Enum<?> code ? Codes.getCode(code) : value.toString();
    }

    private static String formatPrice(long price) {
        return price == Messages.NO_PRICE ? "" : Prices.format(price);
    }
}
