package io.tidemark.cli.desk.limits;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.cli.desk.api.ApiCommand;
import io.tidemark.cli.desk.api.Arguments;
import io.tidemark.cli.desk.api.ChangeCommand;
import io.tidemark.cli.io.Table;
import io.tidemark.protocol.Money;
import io.tidemark.server.api.LimitRoutes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The commands that set and list the order protections. */
public final class ProtectionCommands {
    private ProtectionCommands() {}

    abstract static class SetProtection extends ChangeCommand {
        /** Removes the protection at {@code path} if {@code text} says so. */
        final void sendLimit(ApiClient client, String path, String text, Supplier<Object> bodyFactory)
                throws IOException {
            boolean isRemoval = LimitTexts.isRemoval(text);
            sendChange(client, isRemoval ? "DELETE" : "PUT", path, isRemoval ? Map.of() : bodyFactory.get());
        }
    }

    @Command(name = "price-band", description = "Reject orders that buy too far above the mark, or sell too far below.")
    public static final class SetPriceBand extends SetProtection {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(index = "1", paramLabel = "TICKS", description = "The largest distance from the mark, or none.")
        String ticks;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendLimit(
                    client,
                    formatPath("products", product, "price-band"),
                    ticks,
                    () -> new LimitRoutes.BandBody(Arguments.parseDecimal("TICKS", ticks, 0)));
        }
    }

    @Command(name = "max-order-value", description = "Set the largest value of an order in a product.")
    public static final class SetMaxOrderValue extends SetProtection {
        @Parameters(index = "0", paramLabel = "PRODUCT", description = "The product's name.")
        String product;

        @Parameters(index = "1", paramLabel = "AMOUNT", description = "Lots times price times multiplier, or none.")
        String amount;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendLimit(
                    client,
                    formatPath("products", product, "max-order-value"),
                    amount,
                    () -> new LimitRoutes.ValueBody(Arguments.parseDecimal("AMOUNT", amount, Money.SCALE)));
        }
    }

    @Command(name = "rate-limit", description = "Limit a member's new orders and replaces at each gateway.")
    public static final class SetRateLimit extends SetProtection {
        @Parameters(index = "0", paramLabel = "MEMBER", description = "The member's name.")
        String member;

        @Parameters(index = "1", paramLabel = "RATE", description = "Requests a second, or none.")
        String rate;

        @Override
        public void runCommand(ApiClient client) throws IOException {
            sendLimit(
                    client,
                    formatPath("members", member, "rate-limit"),
                    rate,
                    () -> new LimitRoutes.RateBody(Arguments.parseDecimal("RATE", rate, 0)));
        }
    }

    @Command(name = "protections", description = "Print the price bands, maximum order values and rate limits.")
    public static final class ListProtections extends ApiCommand {
        @Override
        public void runCommand(ApiClient client) throws IOException {
            var table = new Table();
            for (String field :
                    List.of("product", "price_band_ticks", "max_order_value", "member", "requests_per_second")) {
                table.addComputed(field, row -> row.path(field).asString(""));
            }
            String member = client.findMember(null);
            printRows(
                    client.readRows(
                            member == null ? "/protections" : formatPath("members", member, "protections"),
                            Integer.MAX_VALUE),
                    table);
        }
    }
}
