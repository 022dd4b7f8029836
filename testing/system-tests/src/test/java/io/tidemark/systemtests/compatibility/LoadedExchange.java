package io.tidemark.systemtests.compatibility;

import io.tidemark.client.OrderEvent;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.exchange.Exchange;
import java.util.List;
import java.util.stream.IntStream;

/** The exchange of the fixtures that were recorded under load, and the facts that recorder and test share. */
final class LoadedExchange {
    static final int GATEWAY_COUNT = 3;
    static final List<String> MEMBERS = List.of("M0", "M1", "M2", "M3");
    static final List<String> CONTRACTS = List.of("X1", "Y1");
    static final long OPENING_CASH = 1_000_000_00;

    /** Every account has this order, which is far from the market. */
    static final long RESTING_ORDER_ID = 1;

    static final String FIX_MEMBER = "M2";
    static final String FIX_SENDER = "RECORDED";
    static final String REPLACED_TOKEN = "placeholder-replaced-token-of-M3";
    static final String PENDING_CHANGE = "pending-limit";

    /** One line for each event that a client received before the cluster stopped. */
    static final String EVENTS_FILE = "received-events.txt";

    /** The next MsgSeqNum of the FIX client and of the gateway, on one line each. */
    static final String FIX_NUMBERS_FILE = "fix-sequence-numbers.txt";

    private LoadedExchange() {}

    static Exchange createExchange() {
        var builder = ReferenceData.builder()
                .addProduct("X", "0.1", "0", 400, 300)
                .addProduct("Y", "0.1", "0", 400, 300)
                .addContract("X1", "X", 0, "10", "1", "100", "50", "150", "0", 1)
                .addContract("Y1", "Y", 1, "10", "1", "100", "50", "150", "0", 1);
        MEMBERS.forEach(member -> builder.addMember(member, Long.toString(OPENING_CASH / 100)));
        for (String member : MEMBERS) {
            for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
                builder.addAccount(listAccounts(member).get(gateway), member, gateway, gateway == 1 ? "GROUP" : "");
            }
        }
        return new Exchange(builder.addAccount("FIX", FIX_MEMBER, 0, "").build());
    }

    static List<String> listAccounts(String member) {
        return IntStream.range(0, GATEWAY_COUNT)
                .mapToObj(gateway -> member + "-" + gateway)
                .toList();
    }

    static String formatEvent(OrderEvent event) {
        return "%s %d %s %d %s %s %d %s %s %d %s"
                .formatted(
                        event.account(),
                        event.sequence(),
                        event.type(),
                        event.orderId(),
                        event.contract(),
                        event.side(),
                        event.quantity(),
                        event.price(),
                        event.amount(),
                        event.tradeId(),
                        event.reason());
    }
}
