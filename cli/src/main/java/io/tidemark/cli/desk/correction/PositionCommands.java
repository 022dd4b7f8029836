package io.tidemark.cli.desk.correction;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.server.api.CorrectionRoutes;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change positions, or the group that they count toward. */
public final class PositionCommands {
    enum PositionSide {
        LONG,
        SHORT
    }

    private PositionCommands() {}

    private static @Nullable Long parsePrice(@Nullable String price) {
        return price == null ? null : Arguments.parseDecimal("--price", price, Prices.SCALE);
    }

    @Command(
            name = "liquidate",
            description = "Close lots of an account in the book, even behind a kill switch. The rest is cancelled.")
    public static final class Liquidate extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account.")
        String account;

        @Parameters(index = "1", paramLabel = "CONTRACT", description = "The contract's name.")
        String contract;

        @Parameters(index = "2", paramLabel = "SIDE", description = "The position to reduce: long or short.")
        PositionSide side;

        @Parameters(
                index = "3",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "At most the position.")
        long quantity;

        @Option(names = "--price", paramLabel = "PRICE", description = "The worst price. Default: a market order")
        @Nullable
        String price;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new CorrectionRoutes.LiquidationBody(
                    contract, side == PositionSide.LONG ? Side.SELL : Side.BUY, quantity, parsePrice(price));
            sendChange(client, "POST", formatPath("accounts", account, "liquidations"), body);
        }
    }

    @Command(name = "bust-trade", description = "Reverse a trade of today on both sides, at its price.")
    public static final class BustTrade extends ChangeCommand {
        @Parameters(
                index = "0",
                paramLabel = "TRADE_ID",
                showDefaultValue = Visibility.NEVER,
                description = "As in the fills.")
        long tradeId;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/trade-busts", new CorrectionRoutes.BustBody(tradeId));
        }
    }

    @Command(name = "enter-trade", description = "Book a trade between two accounts, off the book.")
    public static final class EnterTrade extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "CONTRACT", description = "The contract's name.")
        String contract;

        @Parameters(
                index = "1",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "The quantity.")
        long quantity;

        @Parameters(index = "2", paramLabel = "PRICE", description = "On the tick, and within the daily limits.")
        String price;

        @Option(names = "--buyer", required = true, paramLabel = "ACCOUNT", description = "The account that buys.")
        String buyer;

        @Option(names = "--seller", required = true, paramLabel = "ACCOUNT", description = "The account that sells.")
        String seller;

        @Option(names = "--buyer-effect", paramLabel = "EFFECT", description = "open, close or auto.")
        Effect buyerEffect = Effect.AUTO;

        @Option(names = "--seller-effect", paramLabel = "EFFECT", description = "open, close or auto.")
        Effect sellerEffect = Effect.AUTO;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(
                    client,
                    "POST",
                    "/trades",
                    new CorrectionRoutes.TradeBody(
                            contract,
                            quantity,
                            Arguments.parseDecimal("PRICE", price, Prices.SCALE),
                            buyer,
                            seller,
                            buyerEffect,
                            sellerEffect));
        }
    }

    @Command(name = "transfer-position", description = "Move lots from one account to another.")
    public static final class TransferPosition extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "FROM", description = "The account that holds the lots.")
        String fromAccount;

        @Parameters(index = "1", paramLabel = "TO", description = "The account that gets them.")
        String toAccount;

        @Parameters(index = "2", paramLabel = "CONTRACT", description = "The contract's name.")
        String contract;

        @Parameters(index = "3", paramLabel = "SIDE", description = "long or short.")
        PositionSide side;

        @Parameters(
                index = "4",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "At most the position.")
        long quantity;

        @Option(names = "--price", paramLabel = "PRICE", description = "Within the daily limits. Default: the mark")
        @Nullable
        String price;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(
                    client,
                    "POST",
                    "/position-transfers",
                    new CorrectionRoutes.PositionTransferBody(
                            fromAccount, toAccount, contract, side == PositionSide.LONG, quantity, parsePrice(price)));
        }
    }

    @Command(
            name = "set-group",
            description = "Move an account and its held lots to another group. Its live orders are cancelled.")
    public static final class SetGroup extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "ACCOUNT", description = "The account.")
        String account;

        @Parameters(index = "1", arity = "0..1", paramLabel = "GROUP", description = "A new name creates the group.")
        @Nullable
        String group;

        @Option(names = "--none", description = "Take the account out of its group instead.")
        boolean leavesGroup;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            if (leavesGroup == (group != null && !group.isEmpty())) {
                throw new InvalidInputException("exactly one of GROUP and --none is required");
            }
            sendChange(
                    client,
                    "PUT",
                    formatPath("accounts", account, "group"),
                    new CorrectionRoutes.GroupBody(Objects.requireNonNullElse(group, "")));
        }
    }
}
