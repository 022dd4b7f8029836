package io.tidemark.cli.desk.correction;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.Command.NewSpread;
import io.tidemark.protocol.admin.Command.SpreadLegs;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.api.ListingRoutes;
import io.tidemark.server.api.SpreadRoutes;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Parameters;

/** The commands for spreads and calendar charges. */
public final class SpreadCommands {
    private SpreadCommands() {}

    abstract static class LegsCommand extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT_A", description = "The first leg.")
        String productA;

        @Parameters(
                index = "1",
                paramLabel = "RATIO_A",
                showDefaultValue = Visibility.NEVER,
                description = "Its weighted lots in one spread.")
        int ratioA;

        @Parameters(index = "2", paramLabel = "PRODUCT_B", description = "The second leg.")
        String productB;

        @Parameters(
                index = "3",
                paramLabel = "RATIO_B",
                showDefaultValue = Visibility.NEVER,
                description = "Its weighted lots in one spread.")
        int ratioB;
    }

    abstract static class RowCommand extends LegsCommand {
        @Parameters(index = "4", paramLabel = "RATE", description = "The credit, as a fraction such as 0.7.")
        String creditRate;

        final NewSpread createRow() {
            return new NewSpread(
                    productA, ratioA, productB, ratioB, Arguments.parseDecimal("RATE", creditRate, Bounds.RATE_SCALE));
        }
    }

    @Command(name = "add-spread", description = "Add an inter-product credit, with the lowest priority.")
    public static final class AddSpread extends RowCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/listings", new ListingRoutes.ListingsBody(null, null, List.of(createRow())));
        }
    }

    @Command(
            name = "set-spread",
            description = "Change the credit of the spread with these legs. It keeps its priority.")
    public static final class SetSpread extends RowCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "PUT", "/spreads", createRow());
        }
    }

    @Command(name = "remove-spread", description = "Remove the spread with these legs.")
    public static final class RemoveSpread extends LegsCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/spread-removals", new SpreadLegs(productA, ratioA, productB, ratioB));
        }
    }

    @Command(name = "calendar-charge", description = "Set a product's calendar charge.")
    public static final class SetCalendarCharge extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "Per weighted lot that another month offsets.")
        String amount;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var body = new SpreadRoutes.CalendarChargeBody(Arguments.parseDecimal("AMOUNT", amount, Money.SCALE));
            sendChange(client, "PUT", formatPath("products", product, "calendar-charge"), body);
        }
    }

    @Command(name = "spreads", description = "Print the spreads by priority.")
    public static final class ListSpreads extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            printRows(
                    client.readRows("/spreads", Integer.MAX_VALUE),
                    new Table()
                            .addNumbers("priority")
                            .addText("product_a")
                            .addNumbers("ratio_a")
                            .addText("product_b")
                            .addNumbers("ratio_b", "credit_rate"));
        }
    }
}
