package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.api.ChangeRoutes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that set prices, limits and kill switches. */
final class ControlCommands {
    private ControlCommands() {}

    @Command(name = "mark", description = "Set a contract's mark, and revalue every account.")
    static final class SetMark extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "CONTRACT", description = "The contract's name.")
        String contract;

        @Parameters(
                index = "1",
                paramLabel = "PRICE",
                description = "On the contract's tick, and within its daily limits.")
        String price;

        @Option(names = "--allow-outside-limits", description = "Accept a price outside the daily limits.")
        boolean allowsOutsideLimits;

        @Option(
                names = "--whole-product",
                description = "Move the product's other contracts in proportion, in the same step.")
        boolean movesWholeProduct;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new ChangeRoutes.MarkBody(
                    Arguments.parseDecimal("PRICE", price, Prices.SCALE), allowsOutsideLimits, movesWholeProduct);
            sendChange(client, "PUT", formatPath("contracts", contract, "mark"), body);
        }
    }

    @Command(name = "margin-rate", description = "Set a product's margin rate.")
    static final class SetMarginRate extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(index = "1", paramLabel = "RATE", description = "A fraction, such as 0.075.")
        String rate;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new ChangeRoutes.MarginRateBody(Arguments.parseDecimal("RATE", rate, Bounds.RATE_SCALE));
            sendChange(client, "PUT", formatPath("products", product, "margin-rate"), body);
        }
    }

    @Command(
            name = "position-limit",
            description = "Set the position limit of a member or a group, or a product's default.")
    static final class SetPositionLimit extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(
                index = "1",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "Weighted lots for each side.")
        long limit;

        @Option(names = "--scope", paramLabel = "SCOPE", description = "member or group.")
        Scope scope = Scope.MEMBER;

        @Option(names = "--for", paramLabel = "NAME", description = "The member or group.")
        @Nullable
        String name;

        @Option(names = "--default", description = "Set the default of the scope instead.")
        boolean setsDefault;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            if (setsDefault == (name != null)) {
                throw new InvalidInputException("exactly one of --for and --default is required");
            }
            var body = new ChangeRoutes.PositionLimitBody(scope, name, limit);
            sendChange(client, "PUT", formatPath("products", product, "position-limit"), body);
        }
    }

    @Command(name = "max-order-size", description = "Set the largest quantity of an order in a product.")
    static final class SetMaxOrderSize extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(
                index = "1",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "The largest quantity.")
        long quantity;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new ChangeRoutes.QuantityBody(quantity);
            sendChange(client, "PUT", formatPath("products", product, "max-order-quantity"), body);
        }
    }

    @Command(
            name = "exempt-closes",
            description = "Let a member close positions without funds until the next settlement.")
    static final class SetCloseExemption extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member.")
        String member;

        @Option(names = "--revoke", description = "End the exemption now.")
        boolean revokes;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(
                    client,
                    "PUT",
                    formatPath("members", member, "close-exemption"),
                    new ChangeRoutes.CloseExemptionBody(!revokes));
        }
    }

    @Command(name = "kill-switch", description = "Block a member, a group or an account, and cancel its orders.")
    static final class SetKillSwitch extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "SCOPE", description = "member, group or account.")
        Scope scope;

        @Parameters(index = "1", paramLabel = "NAME", description = "Its name.")
        String name;

        @Option(names = "--release", description = "Let it trade again.")
        boolean releases;

        @Option(
                names = "--owner",
                paramLabel = "MEMBER",
                description = "Set this member's own switch. Default: your member's, or for an operator the exchange's")
        @Nullable
        String owner;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new ChangeRoutes.KillSwitchBody(!releases, owner);
            sendChange(client, "PUT", formatPath("kill-switches", Codes.getCode(scope), name), body);
        }
    }
}
