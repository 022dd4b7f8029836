package io.tidemark.cli.desk;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command.PriceLimits;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.server.api.ListingRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that halt contracts and change their limits. */
final class ListingCommands {
    private ListingCommands() {}

    abstract static class HaltCommand extends ChangeCommand {
        @Parameters(index = "0", arity = "0..1", paramLabel = "PRODUCT", description = "The product's name.")
        @Nullable
        String product;

        @Option(names = "--market", description = "The whole market instead.")
        boolean selectsMarket;

        final void setHalt(ApiClient client, boolean isHalted) throws IOException {
            if (selectsMarket == (product != null)) {
                throw new InvalidInputException("exactly one of PRODUCT and --market is required");
            }
            String path = product == null ? "/market/halt" : formatPath("products", product, "halt");
            sendChange(client, "PUT", path, new ListingRoutes.HaltBody(isHalted));
        }
    }

    @Command(name = "halt", description = "Stop the trading of a product or the whole market. Cancels still work.")
    static final class Halt extends HaltCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            setHalt(client, /* isHalted= */ true);
        }
    }

    @Command(name = "resume", description = "End the halt of a product, or that of the whole market.")
    static final class Resume extends HaltCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            setHalt(client, /* isHalted= */ false);
        }
    }

    @Command(name = "price-limits", description = "Set today's price limits of a contract, or of all in a CSV file.")
    static final class SetPriceLimits extends ChangeCommand {
        @Parameters(index = "0", arity = "0..1", paramLabel = "CONTRACT", description = "The contract's name.")
        @Nullable
        String contract;

        @Parameters(index = "1", arity = "0..1", paramLabel = "LOWER", description = "The lower limit.")
        @Nullable
        String lowerLimit;

        @Parameters(index = "2", arity = "0..1", paramLabel = "UPPER", description = "The upper limit.")
        @Nullable
        String upperLimit;

        @Option(
                names = "--file",
                paramLabel = "FILE",
                description = "CSV with contract, lower_limit and upper_limit. All rows apply, or none.")
        @Nullable
        Path file;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendChange(client, "POST", "/price-limits", new ListingRoutes.PriceLimitsBody(listLimits()));
        }

        private List<PriceLimits> listLimits() {
            if (file != null && contract == null) {
                return DeskFiles.readPriceLimits(file);
            }
            if (file != null || contract == null || lowerLimit == null || upperLimit == null) {
                throw new InvalidInputException("exactly one of CONTRACT LOWER UPPER and --file is required");
            }
            return List.of(new PriceLimits(
                    contract,
                    Arguments.parseDecimal("LOWER", lowerLimit, Prices.SCALE),
                    Arguments.parseDecimal("UPPER", upperLimit, Prices.SCALE)));
        }
    }
}
