package io.tidemark.simulation.fault;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.DeskOrderIds;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Spread;
import io.tidemark.simulation.Call;
import io.tidemark.simulation.SimulatedExchange;
import io.tidemark.simulation.SimulatedRequest;
import io.tidemark.workload.history.HistoryType;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sends the desk's corrections and moves of accounts. It has its own random sources, so the other draws stay the same. */
final class CorrectionWorkload {
    private final RandomCluster cluster;
    private final SimulatedExchange exchange;
    private final SplittableRandom random;
    private final List<Call> calls = new ArrayList<>();

    private final Map<Long, Integer> bustDaysByTradeId = new HashMap<>();
    private final SplittableRandom moveRandom;
    private boolean isEnabled;
    private boolean movesAccounts;
    private int lastKey;
    private int lastMoveKey;

    CorrectionWorkload(RandomCluster cluster) {
        this.cluster = cluster;
        exchange = cluster.exchange;
        random = new SplittableRandom(exchange.getConfig().seed()).split();
        isEnabled = random.nextInt(3) == 0;
        moveRandom = new SplittableRandom(~exchange.getConfig().seed());
        movesAccounts = moveRandom.nextBoolean();
    }

    void scheduleCommands(long durationNs) {
        for (int remaining = isEnabled ? random.nextInt(8) : 0; remaining > 0; remaining--) {
            cluster.getScheduler().schedule(random.nextLong(durationNs), this::sendRandomCommand);
        }
        for (int remaining = movesAccounts ? moveRandom.nextInt(12) : 0; remaining > 0; remaining--) {
            cluster.getScheduler().schedule(moveRandom.nextLong(durationNs), this::sendRandomMove);
        }
    }

    /** Drops the scheduled commands, so that the final checks see a constant state. */
    void stopCommands() {
        isEnabled = false;
        movesAccounts = false;
    }

    private void sendRandomCommand() {
        if (isEnabled) {
            Command command = drawCommand(exchange.getReferenceData());
            calls.add(cluster.sendRequest(new SimulatedRequest.OperatorCommand("correction-" + ++lastKey, command)));
        }
    }

    private void sendRandomMove() {
        if (movesAccounts) {
            ReferenceData data = exchange.getReferenceData();
            int account = moveRandom.nextInt(data.getAccountCount());
            int target = moveRandom.nextInt(data.getGatewayCount());
            Command command = moveRandom.nextInt(3) == 0
                    ? new Command.MoveAllAccounts(data.getAccountGateway(account), target)
                    : new Command.MoveAccount(data.getAccountName(account), target);
            calls.add(cluster.sendRequest(new SimulatedRequest.OperatorCommand("move-" + ++lastMoveKey, command)));
        }
    }

    /** Checks that the clients got the fills of exactly the completed commands, once and on both sides. Every event must have arrived. */
    void verifyFills() {
        Map<Reason, Long> expectedLots = new EnumMap<>(Reason.class);
        for (Call call : calls) {
            Command command = ((SimulatedRequest.OperatorCommand) call.getRequest()).command();
            boolean isCompleted = call.getReason() == Reason.NONE;
            cluster.addCount(command.getClass().getSimpleName() + (isCompleted ? " completed" : " rejected"), 1);
            if (isCompleted && command instanceof Command.BustTrade bust) {
                expectedLots.merge(Reason.TRADE_BUSTED, bust.quantity(), Long::sum);
            } else if (isCompleted && command instanceof Command.EnterTrade trade) {
                expectedLots.merge(Reason.TRADE_ENTERED, trade.quantity(), Long::sum);
            } else if (isCompleted && command instanceof Command.TransferPosition transfer) {
                expectedLots.merge(Reason.POSITION_TRANSFERRED, transfer.quantity(), Long::sum);
            }
        }
        ReferenceData data = exchange.getReferenceData();
        cluster.addCount(
                "accounts moved from a lost gateway",
                IntStream.range(0, data.getAccountCount())
                        .filter(account -> data.getFirstSequence(account) > 1)
                        .count());
        for (Side side : List.of(Side.BUY, Side.SELL)) {
            Map<Reason, Long> filledLots = streamFills()
                    .filter(fill -> fill.side() == side && DeskOrderIds.isOffBook(fill.reason()))
                    .collect(Collectors.groupingBy(
                            AuditedEvent::reason, Collectors.summingLong(AuditedEvent::quantity)));
            Invariant.check(
                    filledLots.equals(expectedLots),
                    "the corrections fill " + expectedLots + ", but have filled " + filledLots);
        }
        Invariant.check(
                streamFills().noneMatch(fill -> fill.reason() == Reason.LIQUIDATION && fill.effect() == Effect.OPEN),
                "a liquidation opens no lot");
    }

    private Stream<AuditedEvent> streamFills() {
        return exchange.getEvents().stream().filter(event -> event.type() == HistoryType.FILLED);
    }

    private Command drawCommand(ReferenceData data) {
        List<AuditedEvent> fills = streamFills()
                .filter(fill -> fill.reason() != Reason.TRADE_BUSTED)
                .toList();
        if (fills.isEmpty() || random.nextInt(8) == 0) {
            return drawHedgeChange(data);
        }
        // A recent fill shows a position that is likely to exist.
        AuditedEvent fill = fills.get(fills.size() - 1 - random.nextInt(Math.min(fills.size(), 16)));
        String account = data.getAccountName(fill.account());
        String otherAccount = data.getAccountName(random.nextInt(data.getAccountCount()));
        String contract = data.getContract(fill.contract()).name();
        boolean isLong = (fill.side() == Side.BUY) == (fill.effect() == Effect.OPEN);
        long quantity = random.nextLong(1, fill.quantity() + 2);
        Long price = random.nextBoolean() ? fill.price() : null;
        Optional<AuditedEvent> otherSide = fills.stream()
                .filter(other -> other.tradeId() == fill.tradeId() && other.side() != fill.side())
                .findAny();
        int kind = random.nextInt(otherSide.isPresent() ? 6 : 4);
        return switch (kind) {
            case 0 -> new Command.Liquidate(account, contract, isLong ? Side.SELL : Side.BUY, quantity, price);
            case 1 -> new Command.TransferPosition(account, otherAccount, contract, isLong, quantity, price);
            case 2 ->
                new Command.EnterTrade(
                        contract,
                        quantity,
                        fill.price(),
                        drawSide(isLong ? otherAccount : account),
                        drawSide(isLong ? account : otherAccount));
            case 3 -> new Command.SetGroup(account, random.nextInt(4) == 0 ? null : "G" + random.nextInt(4));
            default -> createBust(data, fill, otherSide.orElseThrow());
        };
    }

    private Command.TradeSide drawSide(String account) {
        return new Command.TradeSide(
                account,
                List.of(Effect.OPEN, Effect.CLOSE, Effect.AUTO, Effect.AUTO).get(random.nextInt(4)));
    }

    /** An event has no trading day, so a trade counts as one of the day of its first bust. */
    private Command createBust(ReferenceData data, AuditedEvent fill, AuditedEvent otherSide) {
        AuditedEvent purchase = fill.side() == Side.BUY ? fill : otherSide;
        AuditedEvent sale = fill.side() == Side.BUY ? otherSide : fill;
        int tradingDay = bustDaysByTradeId.computeIfAbsent(
                fill.tradeId(), id -> exchange.getLedger(0).getTradingDay());
        return new Command.BustTrade(
                fill.tradeId(),
                tradingDay,
                data.getContract(fill.contract()).name(),
                fill.quantity(),
                fill.price(),
                new Command.TradeSide(data.getAccountName(purchase.account()), purchase.effect()),
                new Command.TradeSide(data.getAccountName(sale.account()), sale.effect()));
    }

    private Command drawHedgeChange(ReferenceData data) {
        if (data.getSpreads().isEmpty() || random.nextInt(3) == 0) {
            return new Command.SetCalendarCharge(
                    data.getProduct(random.nextInt(data.getProductCount())).name(),
                    random.nextLong(RandomWorkload.TYPICAL_LOT_MARGIN_CENTS));
        }
        Spread spread = data.getSpreads().get(random.nextInt(data.getSpreads().size()));
        var legs = new Command.SpreadLegs(
                data.getProduct(spread.productA()).name(),
                spread.ratioA(),
                data.getProduct(spread.productB()).name(),
                spread.ratioB());
        return random.nextInt(4) == 0
                ? new Command.RemoveSpread(legs)
                : new Command.SetSpread(legs, random.nextInt(10_000));
    }
}
