package io.tidemark.cli.desk;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command.NewContract;
import io.tidemark.protocol.admin.Command.NewProduct;
import io.tidemark.protocol.admin.Command.NewSpread;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.reference.model.Bounds;
import io.tidemark.server.api.ListingRoutes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands that list products and contracts. */
final class AddListingCommands {
    private AddListingCommands() {}

    @Command(name = "add-listings", description = "List all products, contracts and spreads of CSV files, or none.")
    static final class AddListings extends ChangeCommand {
        @Option(names = "--products", paramLabel = "FILE", description = "With the columns of products.csv.")
        @Nullable
        Path productsFile;

        @Option(names = "--contracts", paramLabel = "FILE", description = "With the columns of contracts.csv.")
        @Nullable
        Path contractsFile;

        @Option(names = "--spreads", paramLabel = "FILE", description = "With the columns of spreads.csv.")
        @Nullable
        Path spreadsFile;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            if (productsFile == null && contractsFile == null && spreadsFile == null) {
                throw new InvalidInputException("one of --products, --contracts and --spreads is required");
            }
            List<NewProduct> products = productsFile == null ? null : ListingFiles.readProducts(productsFile);
            List<NewContract> contracts = contractsFile == null ? null : ListingFiles.readContracts(contractsFile);
            List<NewSpread> spreads = spreadsFile == null ? null : ListingFiles.readSpreads(spreadsFile);
            sendChange(client, "POST", "/listings", new ListingRoutes.ListingsBody(products, contracts, spreads));
        }
    }

    @Command(name = "add-product", description = "List a product, without contracts.")
    static final class AddProduct extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The new product's name.")
        String product;

        @Option(
                names = "--margin-rate",
                required = true,
                paramLabel = "RATE",
                description = "A fraction, such as 0.075.")
        String marginRate;

        @Option(
                names = "--calendar-charge",
                required = true,
                paramLabel = "AMOUNT",
                description = "Per weighted lot that another month offsets.")
        String calendarCharge;

        @Option(
                names = "--member-limit",
                required = true,
                paramLabel = "LOTS",
                description = "The default position limit of a member.")
        Long memberLimit;

        @Option(
                names = "--group-limit",
                required = true,
                paramLabel = "LOTS",
                description = "The default position limit of a group.")
        Long groupLimit;

        @Option(names = "--max-order-size", paramLabel = "LOTS", description = "The largest quantity of an order.")
        @Nullable
        Long maxOrderQuantity;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            var row = new NewProduct(
                    product,
                    Arguments.parseDecimal("--margin-rate", marginRate, Bounds.RATE_SCALE),
                    Arguments.parseDecimal("--calendar-charge", calendarCharge, Money.SCALE),
                    memberLimit,
                    groupLimit,
                    maxOrderQuantity);
            sendChange(client, "POST", "/listings", new ListingRoutes.ListingsBody(List.of(row), null, null));
        }
    }

    @Command(name = "add-contract", description = "List a contract, such as the next month of a product.")
    static final class AddContract extends ChangeCommand {
        @Parameters(index = "0", paramLabel = "CONTRACT", description = "The new contract's name.")
        String contract;

        @Parameters(index = "1", paramLabel = "PRICE", description = "Its price as of the last settlement.")
        String price;

        @Parameters(index = "2", paramLabel = "LOWER", description = "Today's lower limit.")
        String lowerLimit;

        @Parameters(index = "3", paramLabel = "UPPER", description = "Today's upper limit.")
        String upperLimit;

        @Option(
                names = "--like",
                paramLabel = "CONTRACT",
                description = "Take the omitted options from this contract. Without it, all are required.")
        @Nullable
        String template;

        @Option(names = "--product", paramLabel = "PRODUCT", description = "Its product.")
        @Nullable
        String product;

        @Option(names = "--engine", paramLabel = "N", description = "Its engine.")
        @Nullable
        String engine;

        @Option(names = "--multiplier", paramLabel = "N", description = "The value of one lot per unit of price.")
        @Nullable
        String multiplier;

        @Option(names = "--tick-size", paramLabel = "PRICE", description = "The price increment.")
        @Nullable
        String tickSize;

        @Option(names = "--min-margin", paramLabel = "AMOUNT", description = "The least margin of one lot.")
        @Nullable
        String minMargin;

        @Option(names = "--weight", paramLabel = "N", description = "What one lot counts toward limits and spreads.")
        @Nullable
        String weight;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            JsonNode defaults = template == null ? null : readContract(client, template);
            var row = new NewContract(
                    contract,
                    getOption("--product", product, defaults),
                    parseCount("--engine", engine, defaults),
                    parseOption("--multiplier", multiplier, defaults, Prices.SCALE),
                    parseOption("--tick-size", tickSize, defaults, Prices.SCALE),
                    Arguments.parseDecimal("PRICE", price, Prices.SCALE),
                    Arguments.parseDecimal("LOWER", lowerLimit, Prices.SCALE),
                    Arguments.parseDecimal("UPPER", upperLimit, Prices.SCALE),
                    parseOption("--min-margin", minMargin, defaults, Money.SCALE),
                    parseCount("--weight", weight, defaults));
            sendChange(client, "POST", "/listings", new ListingRoutes.ListingsBody(null, List.of(row), null));
        }

        private static JsonNode readContract(ApiClient client, String name) throws IOException {
            return client.readJson("/exchange")
                    .get("contracts")
                    .valueStream()
                    .filter(row -> row.get("contract").asString().equals(name))
                    .findFirst()
                    .orElseThrow(() -> new InvalidInputException("--like: unknown contract " + Decimals.quote(name)));
        }

        private static int parseCount(String option, @Nullable String value, @Nullable JsonNode defaults) {
            long count = parseOption(option, value, defaults, /* scale= */ 0);
            Bounds.checkRange(option, count, 0, Integer.MAX_VALUE);
            return (int) count;
        }

        private static long parseOption(String option, @Nullable String value, @Nullable JsonNode defaults, int scale) {
            return Arguments.parseDecimal(option, getOption(option, value, defaults), scale);
        }

        private static String getOption(String option, @Nullable String value, @Nullable JsonNode defaults) {
            if (value != null) {
                return value;
            } else if (defaults == null) {
                throw new InvalidInputException("one of " + option + " and --like is required");
            }
            return defaults.get(option.substring(2).replace('-', '_')).asString();
        }
    }
}
