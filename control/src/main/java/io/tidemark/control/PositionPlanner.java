package io.tidemark.control;

import static io.tidemark.reference.model.Bounds.formatName;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.PositionCorrectionDecoder;
import io.tidemark.protocol.wire.PositionCorrectionEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.model.Contract;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Plans and describes the commands that change positions. The contract's engine carries them out. */
public final class PositionPlanner {
    private static final int NO_ACCOUNT = -1;

    private record Party(int account, Effect effect) {
        static final Party NONE = new Party(NO_ACCOUNT, Effect.CLOSE);
    }

    private record Terms(
            Reason kind, int contract, long quantity, long price, Party buyer, Party seller, long bustedTradeId) {}

    private final GroupLayout layout;
    private final ReferenceData data;

    PositionPlanner(GroupLayout layout, ReferenceData data) {
        this.layout = layout;
        this.data = data;
    }

    /** Returns the only message of a plan of the kind {@code POSITION}. */
    public static PositionCorrectionDecoder decodePlan(ChangePlan plan) {
        return Messages.wrapDecoder(
                new PositionCorrectionDecoder(),
                new UnsafeBuffer(plan.messages().get(0)),
                0);
    }

    /** Throws an {@link InvalidInputException} that names the bad field. */
    ChangePlan createPlan(Command.PositionCommand command, int tradingDay, IntToLongFunction marks) {
        if (command instanceof Command.Liquidate liquidation) {
            return createPlan(resolveLiquidation(liquidation));
        } else if (command instanceof Command.EnterTrade trade) {
            int contract = data.requireUnexpiredContract(trade.contract());
            checkTick(contract, trade.price());
            checkDailyLimits(contract, trade.price());
            return createPlan(new Terms(
                    Reason.TRADE_ENTERED,
                    contract,
                    trade.quantity(),
                    trade.price(),
                    resolveSide(trade.buyer()),
                    resolveSide(trade.seller()),
                    0));
        } else if (command instanceof Command.TransferPosition transfer) {
            return createPlan(resolveTransfer(transfer, marks));
        }
        return createPlan(resolveBust((Command.BustTrade) command, tradingDay));
    }

    static String describeCommand(Command.PositionCommand command) {
        if (command instanceof Command.Liquidate liquidation) {
            return "Liquidate "
                    + describeLots(liquidation.quantity(), liquidation.side() == Side.SELL, liquidation.contract())
                    + " of account " + formatName(liquidation.account())
                    + describePrice(liquidation.price(), "the market");
        } else if (command instanceof Command.EnterTrade trade) {
            return "Enter a trade: " + describeTrade(trade);
        } else if (command instanceof Command.TransferPosition transfer) {
            return "Transfer " + describeLots(transfer.quantity(), transfer.longSide(), transfer.contract())
                    + " from account "
                    + formatName(transfer.fromAccount()) + " to account " + formatName(transfer.toAccount())
                    + describePrice(transfer.price(), "the mark");
        }
        var bust = (Command.BustTrade) command;
        return "Bust trade " + bust.tradeId() + ": "
                + describeTrade(new Command.EnterTrade(
                        bust.contract(), bust.quantity(), bust.price(), bust.buyer(), bust.seller()));
    }

    private Terms resolveLiquidation(Command.Liquidate command) {
        var party = new Party(data.requireAccount(command.account()), Effect.CLOSE);
        int contract = data.requireUnexpiredContract(command.contract());
        if (command.side() == Side.NULL_VAL) {
            throw new InvalidInputException("side must be buy or sell");
        }
        if (command.price() != null) {
            checkTick(contract, command.price());
            checkDailyLimits(contract, command.price());
        }
        boolean isBuy = command.side() == Side.BUY;
        return new Terms(
                Reason.LIQUIDATION,
                contract,
                command.quantity(),
                Objects.requireNonNullElse(command.price(), Messages.NO_PRICE),
                isBuy ? party : Party.NONE,
                isBuy ? Party.NONE : party,
                0);
    }

    private Terms resolveTransfer(Command.TransferPosition command, IntToLongFunction marks) {
        var sender = new Party(data.requireAccount(command.fromAccount()), Effect.CLOSE);
        var receiver = new Party(data.requireAccount(command.toAccount()), Effect.OPEN);
        int contract = data.requireUnexpiredContract(command.contract());
        if (sender.account() == receiver.account()) {
            throw new InvalidInputException("from_account and to_account must differ");
        }
        if (command.price() != null) {
            checkDailyLimits(contract, command.price());
        }
        return new Terms(
                Reason.POSITION_TRANSFERRED,
                contract,
                command.quantity(),
                Objects.requireNonNullElse(command.price(), marks.applyAsLong(contract)),
                command.longSide() ? receiver : sender,
                command.longSide() ? sender : receiver,
                0);
    }

    private Terms resolveBust(Command.BustTrade command, int tradingDay) {
        if (command.tradingDay() != tradingDay) {
            throw new InvalidInputException("trade " + command.tradeId() + " is of trading day " + command.tradingDay()
                    + ", and the current day is " + tradingDay + "; reverse it with an entered trade");
        }
        int contract = data.requireUnexpiredContract(command.contract());
        Contract terms = data.getContract(contract);
        if (command.tradeId() < 1 || (command.tradeId() - 1) % layout.engineCount() != terms.engine()) {
            throw new InvalidInputException(
                    "trade_id " + command.tradeId() + " is not of contract '" + terms.name() + "'");
        }
        // The daily limits may have been wider at the time of the trade.
        long maxPrice = Math.abs(terms.getMarketFreezePrice()) * Bounds.MAX_MARK_FACTOR;
        Bounds.checkRange("price", command.price(), -maxPrice, maxPrice, Prices.SCALE);
        return new Terms(
                Reason.TRADE_BUSTED,
                contract,
                command.quantity(),
                command.price(),
                reverseSide(command.seller()),
                reverseSide(command.buyer()),
                command.tradeId());
    }

    /** The account may have closed the lots that the trade opened. The reversal then opens the other side. */
    private Party reverseSide(Command.TradeSide side) {
        Party party = resolveSide(side);
        return new Party(party.account(), party.effect() == Effect.CLOSE ? Effect.OPEN : Effect.AUTO);
    }

    private Party resolveSide(Command.TradeSide side) {
        if (side.effect() == Effect.NULL_VAL) {
            throw new InvalidInputException("effect must be open, close or auto");
        }
        return new Party(data.requireAccount(side.account()), side.effect());
    }

    private ChangePlan createPlan(Terms terms) {
        Bounds.checkRange("quantity", terms.quantity(), 1, Bounds.MAX_ORDER_QUANTITY);
        var groups = new BitSet();
        IntStream.of(terms.buyer().account(), terms.seller().account())
                .filter(account -> account != NO_ACCOUNT)
                .forEach(account -> {
                    groups.set(data.getAccountGateway(account));
                    IntStream.of(data.getAccountMember(account), data.getAccountGroup(account))
                            .filter(owner -> owner != ReferenceData.NO_GROUP)
                            .forEach(owner -> groups.set(layout.getShardGroup(layout.getOwnerShard(owner))));
                });
        byte[] groupBits = groups.toByteArray();
        byte[] message = Messages.encode(
                new PositionCorrectionEncoder(),
                correction -> correction
                        .changeNumber(0)
                        .price(terms.price())
                        .bustedTradeId(terms.bustedTradeId())
                        .contract(terms.contract())
                        .quantity((int) terms.quantity())
                        .buyer(terms.buyer().account())
                        .seller(terms.seller().account())
                        .buyerEffect(terms.buyer().effect())
                        .sellerEffect(terms.seller().effect())
                        .kind(terms.kind())
                        .putGroups(groupBits, 0, groupBits.length));
        groups.set(layout.getEngineGroup(data.getContract(terms.contract()).engine()));
        return new ChangePlan(ChangePlan.Kind.POSITION, List.of(message), List.of(groups));
    }

    private void checkTick(int contract, long price) {
        Contract terms = data.getContract(contract);
        if (!terms.isOnTick(price)) {
            throw new InvalidInputException("price " + Prices.format(price) + " is not a multiple of tick_size "
                    + Prices.format(terms.tickSize()));
        }
    }

    private void checkDailyLimits(int contract, long price) {
        Contract terms = data.getContract(contract);
        Bounds.checkRange("price", price, terms.lowerLimit(), terms.upperLimit(), Prices.SCALE);
    }

    private static String describeTrade(Command.EnterTrade trade) {
        return describeSide(trade.buyer()) + " buys " + trade.quantity() + " " + formatName(trade.contract()) + " from "
                + describeSide(trade.seller()) + " at " + Prices.format(trade.price());
    }

    private static String describeSide(Command.TradeSide side) {
        return "account " + formatName(side.account()) + " (" + Codes.getCode(side.effect()) + ")";
    }

    private static String describeLots(long quantity, boolean isLong, String contract) {
        return quantity + (isLong ? " long " : " short ") + formatName(contract);
    }

    private static String describePrice(@Nullable Long price, String defaultPrice) {
        return " at " + (price == null ? defaultPrice : Prices.format(price));
    }
}
