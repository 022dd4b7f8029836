package io.tidemark.simulation.fault;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Draws requests. Each instance has its own mix, order size and price range, and omits some kinds of request entirely,
 * because a kind that is always present can hide the bugs of the others.
 */
final class RandomWorkload {
    static final long TYPICAL_LOT_MARGIN_CENTS = 20_000;

    private final RandomGenerator random;
    private final ReferenceData data;
    private final List<Supplier<SimulatedRequest>> weightedGenerators = new ArrayList<>();
    private final SimulatedExchange exchange;
    private final List<Call> recentOrders = new ArrayList<>();
    private final List<Call> accountAdditions = new ArrayList<>();
    private final int maxQuantity;
    private final int priceRangeTicks;
    private final int recentOrderCount;
    private final double openingProbability;
    private final double immediateProbability;
    private long lastId;

    RandomWorkload(RandomGenerator random, SimulatedExchange exchange) {
        this.random = random;
        this.exchange = exchange;
        data = exchange.getReferenceData();
        maxQuantity = 1 << random.nextInt(5);
        priceRangeTicks = 1 << random.nextInt(7);
        recentOrderCount = 1 << random.nextInt(7);
        openingProbability = random.nextDouble(0.1, 0.9);
        immediateProbability = random.nextDouble(0.4);
        addGenerator(40, this::drawOrder);
        addGenerator(drawWeight(50), this::drawCancel);
        addGenerator(drawWeight(50), this::drawReplace);
        addGenerator(drawWeight(4), this::drawMark);
        addGenerator(drawWeight(4), () -> drawTransfer(TransferType.DEPOSIT));
        addGenerator(drawWeight(4), () -> drawTransfer(TransferType.WITHDRAW));
    }

    void enableOperatorCommands() {
        addGenerator(1, () -> new SimulatedRequest.OperatorCommand("change-" + ++lastId, drawCommand()));
    }

    void enableSettingChanges() {
        addGenerator(1, this::drawTokenChange);
        addGenerator(1, this::drawUserChange);
        addGenerator(1, this::drawOrderSizeChange);
    }

    SimulatedRequest.OperatorCommand drawTokenChange() {
        String member = data.getMember(random.nextInt(data.getMemberCount())).name();
        String tokenHash = HexFormat.of().toHexDigits(random.nextLong()).repeat(4);
        return new SimulatedRequest.OperatorCommand(
                "change-" + ++lastId, new Command.SetMemberToken(member, tokenHash));
    }

    /** Each member has one name, so that the commands often meet. Many are rejected. */
    private SimulatedRequest.OperatorCommand drawUserChange() {
        int account = random.nextInt(data.getAccountCount());
        String member = data.getMember(data.getAccountMember(account)).name();
        List<String> accounts = List.of(data.getAccountName(account));
        String tokenHash = HexFormat.of().toHexDigits(random.nextLong()).repeat(4);
        Command command = switch (random.nextInt(6)) {
            case 0, 1 -> new Command.AddUser(member, "user", AccessRole.TRADER, accounts, tokenHash);
            case 2 ->
                new Command.ChangeUser(
                        member, "user", random.nextBoolean() ? AccessRole.VIEWER : AccessRole.TRADER, accounts, null);
            case 3 -> new Command.SetUserToken(member, "user", tokenHash);
            case 4 -> new Command.RemoveUser(member, "user");
            default ->
                new Command.SetMemberKillSwitch(
                        member, random.nextBoolean() ? accounts.get(0) : null, random.nextInt(4) == 0);
        };
        return new SimulatedRequest.OperatorCommand("change-" + ++lastId, command);
    }

    SimulatedRequest.OperatorCommand drawOrderSizeChange() {
        String product = data.getProduct(random.nextInt(data.getProductCount())).name();
        return new SimulatedRequest.OperatorCommand(
                "change-" + ++lastId, new Command.SetMaxOrderQuantity(product, random.nextInt(1, 2 * maxQuantity + 1)));
    }

    /** Draws an opening order for one lot that does not rest. */
    SimulatedRequest.NewOrder drawSmallestOrder(int account) {
        int contract = random.nextInt(data.getContractCount());
        return new SimulatedRequest.NewOrder(
                account, ++lastId, contract, Side.BUY, Effect.OPEN, 1, Messages.NO_PRICE, TimeInForce.IOC);
    }

    SimulatedRequest createSmallestWithdrawal(int member) {
        return new SimulatedRequest.Transfer(TransferType.WITHDRAW, member, ++lastId, 1);
    }

    Call sendRequest() {
        recentOrders.removeIf(call -> call.isAnswered() && call.getReason() != Reason.NONE);
        SimulatedRequest request = recentOrders.isEmpty()
                ? drawOrder()
                : weightedGenerators
                        .get(random.nextInt(weightedGenerators.size()))
                        .get();
        Call call = exchange.sendRequest(request);
        if (request instanceof SimulatedRequest.NewOrder) {
            recentOrders.add(call);
            if (recentOrders.size() > recentOrderCount) {
                recentOrders.remove(random.nextInt(recentOrderCount));
            }
        } else if (request instanceof SimulatedRequest.OperatorCommand change
                && change.command() instanceof Command.AddAccounts) {
            accountAdditions.add(call);
        }
        return call;
    }

    private void addGenerator(int weight, Supplier<SimulatedRequest> generator) {
        weightedGenerators.addAll(Collections.nCopies(weight, generator));
    }

    private int drawWeight(int maxWeight) {
        return random.nextInt(5) == 0 ? 0 : random.nextInt(1, maxWeight + 1);
    }

    private SimulatedRequest drawOrder() {
        int contract = random.nextInt(exchange.getReferenceData().getContractCount());
        Effect closingEffect = random.nextBoolean() ? Effect.CLOSE : Effect.AUTO;
        boolean isImmediate = random.nextDouble() < immediateProbability;
        int addedAccountCount =
                (int) accountAdditions.stream().filter(Call::isAnswered).count();
        return new SimulatedRequest.NewOrder(
                random.nextInt(data.getAccountCount() + addedAccountCount),
                ++lastId,
                contract,
                random.nextBoolean() ? Side.BUY : Side.SELL,
                random.nextDouble() < openingProbability ? Effect.OPEN : closingEffect,
                drawQuantity(),
                isImmediate && random.nextBoolean() ? Messages.NO_PRICE : drawPrice(contract, priceRangeTicks),
                isImmediate ? TimeInForce.IOC : TimeInForce.DAY);
    }

    private SimulatedRequest drawCancel() {
        SimulatedRequest.NewOrder order = drawRecentOrder();
        if (random.nextInt(4) > 0) {
            recentOrders.removeIf(call -> call.getRequest().equals(order));
        }
        return new SimulatedRequest.Cancel(order.account(), order.orderId());
    }

    private SimulatedRequest drawReplace() {
        SimulatedRequest.NewOrder order = drawRecentOrder();
        long price = random.nextBoolean() && order.price() != Messages.NO_PRICE
                ? order.price()
                : drawPrice(order.contract(), priceRangeTicks);
        return new SimulatedRequest.Replace(order.account(), order.orderId(), drawQuantity(), price);
    }

    private SimulatedRequest drawMark() {
        int contract = random.nextInt(exchange.getReferenceData().getContractCount());
        return new SimulatedRequest.SetMark(contract, drawPrice(contract, 80));
    }

    private SimulatedRequest drawTransfer(TransferType type) {
        return new SimulatedRequest.Transfer(
                type,
                random.nextInt(data.getMemberCount()),
                ++lastId,
                random.nextLong(1, 10 * TYPICAL_LOT_MARGIN_CENTS));
    }

    private Command drawCommand() {
        String product = data.getProduct(random.nextInt(data.getProductCount())).name();
        int account = random.nextInt(data.getAccountCount());
        int group = data.getAccountGroup(account);
        Scope scope = group != ReferenceData.NO_GROUP && random.nextBoolean() ? Scope.GROUP : Scope.MEMBER;
        String member = data.getMember(data.getAccountMember(account)).name();
        String owner = scope == Scope.GROUP ? data.getGroupName(group) : member;
        return switch (random.nextInt(9)) {
            case 0 -> Command.Settle.createAtMarks();
            case 1, 2 -> new Command.SetKillSwitch(scope, owner, random.nextInt(4) == 0);
            case 3, 4 -> new Command.SetMarginRate(product, random.nextInt(500, 4000));
            case 5 ->
                new Command.AddAccounts(List.of(new Command.NewAccount(
                        "added-" + lastId,
                        member,
                        random.nextInt(data.getGatewayCount()),
                        random.nextBoolean() ? "G" + random.nextInt(3) : null)));
            default -> new Command.SetPositionLimit(scope, owner, product, random.nextInt(100));
        };
    }

    private SimulatedRequest.NewOrder drawRecentOrder() {
        return (SimulatedRequest.NewOrder)
                recentOrders.get(random.nextInt(recentOrders.size())).getRequest();
    }

    private long drawQuantity() {
        return random.nextInt(1, maxQuantity + 1);
    }

    private long drawPrice(int contractIndex, int rangeTicks) {
        Contract contract = (contractIndex < data.getContractCount() ? data : exchange.getReferenceData())
                .getContract(contractIndex);
        return contract.roundToward(contract.settlementPrice(), contract.lowerLimit())
                + contract.tickSize() * random.nextInt(-rangeTicks, rangeTicks + 1);
    }
}
