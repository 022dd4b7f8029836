package io.tidemark.simulation.check;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.ledger.Ledger;
import io.tidemark.margin.PortfolioCalculator;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.GroupView;
import io.tidemark.protocol.admin.LedgerFunds;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import io.tidemark.reference.model.MarginMath;
import io.tidemark.replication.entry.StateMachine;
import io.tidemark.replication.io.ReplicaIds;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.workload.history.HistoryType;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The checks that hold once all faults have ended. They compare the groups with what the client has seen. */
public final class RecoveryCheck {
    /** Longer than a fence, a reclaim and a correction cycle together. */
    private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(20);

    private final Exchange openingBooks;
    private final SimulatedExchange exchange;
    private final List<Call> calls;
    private long lastId = 1L << 40;

    public RecoveryCheck(SimulatedExchange exchange, List<Call> calls) {
        openingBooks = exchange.getOpeningBooks();
        this.exchange = exchange;
        this.calls = calls;
    }

    /** Returns the commands that remove each limit by which the checks' funded orders could be rejected. */
    public static List<Command> listLimitRemovals(SimulatedExchange exchange) {
        Stream<Command> accountLimits = exchange
                .getLedger(LedgerRequest.AUTHORITY_SHARD)
                .listAccountLimits(new LedgerRequest.ListAccountLimits(null, null, Page.Cursor.START))
                .rows()
                .stream()
                .<Command>map(row -> new Command.SetAccountLimits(
                        row.owner(),
                        List.of(new AccountLimit.Update(
                                row.account(), row.product(), null, List.of(AccountLimit.Kind.values())))));
        Stream<Command> protections =
                exchange.getLedger(0).listProtections(new LedgerRequest.ListProtections(null)).stream()
                        .flatMap(row -> row.product() == null
                                ? Stream.of(new Command.SetRateLimit(Objects.requireNonNull(row.member()), null))
                                : Stream.of(
                                        new Command.SetPriceBand(row.product(), null),
                                        new Command.SetMaxOrderValue(row.product(), null)));
        return Stream.concat(accountLimits, protections).toList();
    }

    public void verifyRecovery() {
        exchange.waitUntilQuiescent();
        cancelLiveOrders();
        exchange.runFor(CONVERGENCE_TIME);
        PositionStore positions = verifyPositions();
        for (int member = 0; member < exchange.getReferenceData().getMemberCount(); member++) {
            verifyFunds(member, positions);
        }
        verifyCreditIsUsable();
    }

    /** The checks that need nothing that the client has seen. No order may be live. */
    public void verifyCreditIsUsable() {
        // Before the marks, whose correction could hide credit that a fault has left stuck.
        for (int member = 0; member < exchange.getReferenceData().getMemberCount(); member++) {
            LedgerFunds funds = exchange.getLedgerFunds(member);
            verifyWithdrawal(member, Math.max(0, funds.withdrawableEquity() - funds.requirement()));
        }
        confirmMarks();
        coverDeficits();
        for (int member = 0; member < exchange.getReferenceData().getMemberCount(); member++) {
            verifyWithdrawal(member, exchange.getAvailableFunds(member));
        }
        verifyOrdersAreDecided();
        verifyUsers();
        exchange.getCluster().getNodes().forEach(this::verifyReplicaState);
    }

    private void verifyUsers() {
        GroupLayout layout = exchange.getLayout();
        List<String> expectedUsers = describeUsers(exchange.getLedger(LedgerRequest.AUTHORITY_SHARD));
        for (int group = 0; group < layout.getGroupCount(); group++) {
            int index = layout.getIndexInRole(group);
            GroupView view = switch (layout.getRole(group)) {
                case GATEWAY -> exchange.getGateway(index).getView();
                case ENGINE -> exchange.getEngine(index);
                case LEDGER -> exchange.getLedger(index);
            };
            checkEqual("users of " + layout.getGroupName(group), describeUsers(view), expectedUsers);
        }
    }

    private static List<String> describeUsers(GroupView view) {
        return view.getUsers().listUsers(user -> true).stream()
                .map(user -> user.id() + " " + user.tokenHash() + " "
                        + UserInfo.create(user, Integer.MAX_VALUE, Integer::toString))
                .toList();
    }

    private void cancelLiveOrders() {
        Set<SimulatedRequest> cancels = new LinkedHashSet<>();
        for (AuditedEvent event : exchange.getEvents()) {
            if (event.type() == HistoryType.ACCEPTED) {
                cancels.add(new SimulatedRequest.Cancel(event.account(), event.orderId()));
            } else if (event.type() == HistoryType.CANCELLED) {
                cancels.remove(new SimulatedRequest.Cancel(event.account(), event.orderId()));
            }
        }
        cancels.forEach(exchange::sendRequest);
        exchange.waitUntilQuiescent();
        verifyNoOrderIsLive();
    }

    public void verifyNoOrderIsLive() {
        for (int gateway = 0; gateway < exchange.getLayout().gatewayCount(); gateway++) {
            checkEqual(
                    "live order count of gateway " + gateway,
                    exchange.getGateway(gateway).getView().getLiveOrderCount(),
                    0);
        }
        for (int engine = 0; engine < exchange.getLayout().engineCount(); engine++) {
            checkEqual(
                    "live order count of engine " + engine,
                    exchange.getEngine(engine).getLiveOrderCount(),
                    0);
            checkEqual(
                    "reservations of engine " + engine,
                    exchange.getEngine(engine).listReservations(),
                    List.of());
        }
    }

    private PositionStore verifyPositions() {
        ReferenceData data = exchange.getReferenceData();
        PositionStore positions = openingBooks.createPositionStore(account -> true);
        exchange.listEventsInSequence().stream()
                .filter(event -> event.type() == HistoryType.FILLED || event.type() == HistoryType.EXPIRED)
                .forEach(fill -> fill.applyFill(positions, data));
        for (int account = 0; account < data.getAccountCount(); account++) {
            PositionStore atGateway = exchange.getGateway(data.getAccountGateway(account))
                    .getView()
                    .copyPositions();
            Ledger ledger = exchange.getLedger(exchange.getLayout().getOwnerShard(data.getAccountMember(account)));
            for (int contract = 0; contract < data.getContractCount(); contract++) {
                for (boolean isLong : new boolean[] {true, false}) {
                    String position = "position of account " + account + " in contract " + contract;
                    long expectedLots = positions.getLots(account, contract, isLong);
                    checkEqual("the gateway's " + position, atGateway.getLots(account, contract, isLong), expectedLots);
                    checkEqual("the ledger's " + position, ledger.getLots(account, contract, isLong), expectedLots);
                }
            }
        }
        return positions;
    }

    /** Recomputes the member's figures from scratch, once with the marks of each gateway. */
    private void verifyFunds(int member, PositionStore positions) {
        ReferenceData data = exchange.getReferenceData();
        LedgerFunds funds = exchange.getLedgerFunds(member);
        int[] accounts = IntStream.range(0, data.getAccountCount())
                .filter(account -> data.getAccountMember(account) == member)
                .toArray();
        for (int gateway = 0; gateway < data.getGatewayCount(); gateway++) {
            var calculator = new PortfolioCalculator(data);
            for (int contract = 0; contract < data.getContractCount(); contract++) {
                calculator.setMark(
                        contract, exchange.getGateway(gateway).getView().getMark(contract));
            }
            String subject = " of member " + member + " at the marks of gateway " + gateway;
            long requirement = Arrays.stream(accounts)
                    .mapToLong(account -> calculator.computeRequirement(positions, account))
                    .sum();
            checkEqual("requirement" + subject, funds.requirement(), requirement);
            long profit = Arrays.stream(accounts)
                    .mapToLong(account -> calculator.computeProfit(positions, account))
                    .sum();
            long equity = computeCash(member) + MarginMath.roundDownToCents(profit);
            checkEqual("marked equity" + subject, funds.markedEquity(), equity);
            checkEqual(
                    "margin call" + subject,
                    exchange.getGateway(gateway).getView().isInMarginCall(member),
                    funds.marginCall() > 0);
        }
        checkEqual("frozen margin of member " + member, exchange.getFrozenFunds(member), 0L);
        checkEqual("pending loss of member " + member, funds.pendingLoss(), 0L);
    }

    /** Credit that has leaked anywhere makes the last cent impossible to withdraw. */
    private void verifyWithdrawal(int member, long maxAmount) {
        String subject = "answer to member " + member + " withdrawing ";
        checkEqual(
                subject + "one cent too much",
                transferFunds(TransferType.WITHDRAW, member, maxAmount + 1),
                exchange.getLedgerFunds(member).marginCall() > 0 ? Reason.MARGIN_CALL : Reason.INSUFFICIENT_FUNDS);
        if (maxAmount > 0) {
            checkEqual(
                    subject + "all withdrawable funds",
                    transferFunds(TransferType.WITHDRAW, member, maxAmount),
                    Reason.NONE);
        }
    }

    /** Repeats every mark as an operator's, so that no loss that trades have reversed is withheld from a withdrawal. */
    private void confirmMarks() {
        for (int contract = 0; contract < exchange.getReferenceData().getContractCount(); contract++) {
            Contract terms = exchange.getReferenceData().getContract(contract);
            // Narrowed daily limits can leave the mark beyond the range of an operator's mark.
            long maxPrice =
                    Bounds.MAX_MARK_FACTOR * Math.max(Math.abs(terms.lowerLimit()), Math.abs(terms.upperLimit()));
            long price =
                    Math.max(-maxPrice, Math.min(maxPrice, exchange.getLedger(0).getMark(contract)));
            var request = new SimulatedRequest.SetMark(contract, price);
            checkEqual(
                    "response to " + request,
                    exchange.executeRequest(request),
                    exchange.getReferenceData().getRefusal(contract));
        }
        exchange.waitUntilQuiescent();
    }

    /** Checks that only settlement gains are held, up to the sum of all negative cash, and releases them by deposits. */
    private void coverDeficits() {
        List<LedgerFunds> members = IntStream.range(
                        0, exchange.getReferenceData().getMemberCount())
                .mapToObj(exchange::getLedgerFunds)
                .toList();
        long deficitSum =
                members.stream().mapToLong(funds -> Math.max(0, -funds.cash())).sum();
        for (LedgerFunds funds : members) {
            long equity = Math.max(0, Math.min(funds.cash(), funds.markedEquity()));
            long heldGains = equity - funds.withdrawableEquity();
            long maxHeldGains = Math.min(deficitSum, sumSettlementGains(funds));
            Invariant.check(
                    heldGains >= 0 && heldGains <= maxHeldGains,
                    funds.member() + " has at most " + maxHeldGains + " of held gains, but has " + heldGains);
        }
        for (LedgerFunds funds : members) {
            if (funds.cash() < 0) {
                checkEqual(
                        "answer to the deposit of a deficit",
                        transferFunds(TransferType.DEPOSIT, funds.memberIndex(), -funds.cash()),
                        Reason.NONE);
            }
        }
        exchange.runFor(Duration.ofSeconds(1));
    }

    /** Returns {@link Long#MAX_VALUE} if the shard no longer has the statements of all days. */
    private long sumSettlementGains(LedgerFunds funds) {
        Ledger ledger = exchange.getLedger(exchange.getLayout().getOwnerShard(funds.memberIndex()));
        long gains = 0;
        for (int day = 1; day < ledger.getTradingDay(); day++) {
            if (!ledger.hasStatements(day)) {
                return Long.MAX_VALUE;
            }
            gains += Math.max(
                    0,
                    ledger.getStatement(new LedgerRequest.GetStatement(funds.member(), day))
                            .profit());
        }
        return gains;
    }

    /** With ample funds, only a rule can reject an order. No lease, slice or channel may still be blocked. */
    private void verifyOrdersAreDecided() {
        ReferenceData data = exchange.getReferenceData();
        for (int member = 0; member < data.getMemberCount(); member++) {
            checkEqual("answer to a deposit", transferFunds(TransferType.DEPOSIT, member, 1_000_000_000), Reason.NONE);
        }
        exchange.runFor(Duration.ofSeconds(1));
        Set<Reason> validResponses =
                EnumSet.of(Reason.NONE, Reason.MEMBER_POSITION_LIMIT, Reason.GROUP_POSITION_LIMIT, Reason.KILL_SWITCH);
        for (int account = 0; account < data.getAccountCount(); account++) {
            var order = new SimulatedRequest.NewOrder(
                    account,
                    ++lastId,
                    data.isExpired(account % data.getContractCount()) ? 0 : account % data.getContractCount(),
                    Side.BUY,
                    Effect.OPEN,
                    1,
                    Messages.NO_PRICE,
                    TimeInForce.IOC);
            Reason response = exchange.executeRequest(order);
            Invariant.check(
                    validResponses.contains(response),
                    "a healthy cluster gives no false reject, but answered " + response + " to " + order);
        }
    }

    private void verifyReplicaState(SimulatedNode<StateMachine> node) {
        int group = ReplicaIds.getGroup(node.getId());
        exchange.waitUntil(
                "node " + node.getId() + " catches up",
                () -> node.isRunning()
                        && !node.getReplica().isRecovering()
                        && node.getReplica().getAppliedIndex() == exchange.getAppliedIndex(group));
        Invariant.check(
                Arrays.equals(
                        serializeState(node.getReplica().getStateMachine()),
                        serializeState(exchange.getStateMachine(group))),
                "node " + node.getId() + " has the state of its group");
    }

    private long computeCash(int member) {
        long cash = openingBooks.referenceData().getMember(member).equityCents();
        for (Call call : calls) {
            if (call.getRequest() instanceof SimulatedRequest.Transfer transfer
                    && transfer.member() == member
                    && call.getReason() == Reason.NONE) {
                cash += transfer.getSignedAmountCents();
            }
        }
        return cash;
    }

    private Reason transferFunds(TransferType type, int member, long amountCents) {
        return exchange.executeRequest(new SimulatedRequest.Transfer(type, member, ++lastId, amountCents));
    }

    private static byte[] serializeState(StateMachine stateMachine) {
        var bytes = new ByteArrayOutputStream();
        try {
            stateMachine.writeSnapshot(new DataOutputStream(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static <T> void checkEqual(String subject, T actual, T expected) {
        if (!actual.equals(expected)) {
            throw Invariant.createViolation("after recovery, " + subject + " is " + actual + ", expected " + expected);
        }
    }
}
