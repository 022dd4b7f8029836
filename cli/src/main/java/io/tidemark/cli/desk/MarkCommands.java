package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.io.Table;
import io.tidemark.server.api.MarkRoutes;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Parameters;

/** The commands for leads and mark volumes, and the confirmation of marks. */
final class MarkCommands {
    private MarkCommands() {}

    @Command(name = "lead", description = "Make a contract the lead, which its product's other marks follow.")
    static final class SetLead extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "CONTRACT", description = "The product's most liquid contract.")
        String contract;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/leads", new MarkRoutes.LeadBody(contract));
        }
    }

    @Command(name = "mark-volume", description = "Set the lots that trades or quotes need to move a product's marks.")
    static final class SetMarkVolume extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(
                index = "1",
                paramLabel = "LOTS",
                showDefaultValue = Visibility.NEVER,
                description = "Full-size lots, from 1 to 2000.")
        long lots;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(
                    client, "PUT", formatPath("products", product, "mark-volume"), new MarkRoutes.MarkVolumeBody(lots));
        }
    }

    @Command(name = "confirm-marks", description = "Let withdrawals count on the current marks, without moving them.")
    static final class ConfirmMarks extends ChangeCommand {
        @Parameters(index = "0", arity = "0..1", paramLabel = "PRODUCT", description = "Default: all products.")
        @Nullable
        String product;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/mark-confirmations", new MarkRoutes.ConfirmationBody(product));
        }
    }

    @Command(name = "leads", description = "Print each product's lead, and whether it is idle.")
    static final class ListLeads extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            printRows(
                    client.readRows("/leads", Integer.MAX_VALUE),
                    new Table().addText("product", "lead", "designated", "idle").addNumbers("mark_volume"));
        }
    }
}
