import io.tidemark.client.MemberClient;
import io.tidemark.client.Order;
import io.tidemark.client.OrderEvent;
import io.tidemark.client.core.ClientConfig;
import io.tidemark.protocol.net.Tls;
import io.tidemark.protocol.wire.Side;
import java.math.BigDecimal;
import java.nio.file.Path;

/**
 * Places an order, raises its quantity and cancels it. The arguments are {@code HOST:PORT ACCOUNT CONTRACT PRICE}. The
 * environment has the member's token in {@code TIDEMARK_TOKEN} and, for TLS, the path of {@code ca.pem} in {@code
 * TIDEMARK_CA_FILE}.
 */
public final class TradingExample {
    public static void main(String[] arguments) throws Exception {
        String token = System.getenv("TIDEMARK_TOKEN");
        if (arguments.length != 4 || token == null) {
            System.err.println("Set TIDEMARK_TOKEN, and pass HOST:PORT ACCOUNT CONTRACT PRICE.");
            System.exit(2);
        }
        ClientConfig config = ClientConfig.create(arguments[0], token);
        String authorityFile = System.getenv("TIDEMARK_CA_FILE");
        if (authorityFile != null) {
            config = config.withTls(Tls.createClientContext(Path.of(authorityFile)));
        }
        String account = arguments[1];
        BigDecimal price = new BigDecimal(arguments[3]);
        long orderId = System.currentTimeMillis(); // Order ids increase for each account.

        try (MemberClient client = MemberClient.connect(config, TradingExample::printEvent)) {
            Order order = Order.createLimit(account, orderId, arguments[2], Side.BUY, 1, price);
            OrderEvent response = client.placeOrder(order).get();
            if (response.isRejection()) {
                System.out.println("rejected: " + response.reason());
                return;
            }
            client.replaceOrder(account, orderId, 2, price).get();
            String member = client.getDirectory().findAccount(account).member().name();
            System.out.println("open orders: " + client.getQueries().listOrders(member, account).size());
            client.cancelOrder(account, orderId).get();
        }
    }

    private static void printEvent(OrderEvent event) {
        System.out.printf(
                "%d %s %d lots, margin %s%n", event.sequence(), event.type(), event.quantity(), event.amount());
    }
}
