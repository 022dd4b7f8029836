package io.tidemark.verifier;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Writes a correct history, one row a millisecond. A lot costs 10.00 of margin at the price 100. An account's first letter
 * is its member: {@code A} has 100.00, {@code B} and {@code C} have 1,000.00, and {@code P} has nothing. A member may hold 30
 * lots, and the group of {@code B2} and {@code C2} 15. The two contracts are on different engines.
 */
final class HistoryBuilder {
    private static final List<String> COLUMNS =
            List.of(("time_us,direction,type,account,member,sequence,order_id,trade_id,"
                            + "contract,side,effect,quantity,price,amount,reason,time_in_force,scheduled_us,freeze_price")
                    .split(",", -1));

    private static final Map<String, String> EXCHANGE_FILES = Map.of(
            "products.csv", "product,margin_rate,calendar_charge,member_limit,group_limit\nX,0.1,1,30,15\n",
            "contracts.csv", """
            contract,product,engine,multiplier,tick_size,settlement_price,lower_limit,upper_limit,min_margin,weight
            X1,X,0,1,1,100,50,150,1,1
            X2,X,1,1,1,100,50,150,1,1
            """,
            "members.csv", "member,equity\nA,100\nB,1000\nC,1000\nP,0\n",
            "accounts.csv", "account,member,gateway,group\nA1,A,0,\nA2,A,1,\nB1,B,0,\nB2,B,1,G\nC2,C,0,G\nP1,P,0,\n");

    /** The contents of the exchange directory, by file name. */
    final Map<String, String> exchangeFiles = new HashMap<>(EXCHANGE_FILES);

    private final List<Map<String, String>> rows = new ArrayList<>();
    private final Map<String, Long> lastSequences = new HashMap<>();
    private final List<String> changes =
            new ArrayList<>(List.of("sent_us,completed_us,action,name,value,lower_limit,upper_limit"));
    private long nowUs;
    private long lastId;

    /** Sends a request. {@code fields} is a list of {@code column=value}, separated by spaces. */
    Map<String, String> sendRequest(Map<String, String> base, String fields) {
        return addRow(base, "direction=sent sequence= scheduled_us=" + (nowUs + 1) + " " + fields);
    }

    Map<String, String> receiveRow(Map<String, String> base, String fields) {
        String account = base.get("account");
        String sequence = account == null
                ? ""
                : lastSequences.merge(account, 1L, Long::sum).toString();
        return addRow(base, "direction=received sequence=" + sequence + " " + fields);
    }

    /** Sends an order that by default opens a long position in {@code X1}. */
    Map<String, String> sendOrder(String account, int quantity, String fields) {
        return sendRequest(
                Map.of(),
                "type=new account=%s member=%c order_id=%d quantity=%d contract=X1 side=buy effect=open price=100 time_in_force=day %s"
                        .formatted(account, account.charAt(0), ++lastId, quantity, fields));
    }

    Map<String, String> acceptOrder(Map<String, String> order) {
        return receiveRow(
                order,
                "type=accepted freeze_price=100 amount="
                        + computeMargin(order, Integer.parseInt(order.get("quantity"))));
    }

    Map<String, String> placeOrder(String account, int quantity, String fields) {
        return acceptOrder(sendOrder(account, quantity, fields));
    }

    Map<String, String> fillOrder(Map<String, String> order, int tradeId, int lots) {
        return receiveRow(
                order,
                "type=filled scheduled_us= trade_id=%d quantity=%d amount=%d"
                        .formatted(tradeId, lots, computeMargin(order, lots)));
    }

    Map<String, String> confirmCancel(Map<String, String> cancel) {
        return receiveRow(cancel, "type=cancelled reason=cancel_requested");
    }

    /** Trades {@code lots} between a new order of {@code account} and one of {@code B1}. */
    void buyLots(String account, int lots) {
        buyLots(account, lots, /* tradeId= */ 1);
    }

    void buyLots(String account, int lots, int tradeId) {
        Map<String, String> sell = placeOrder("B1", lots, "side=sell");
        fillOrder(placeOrder(account, lots, ""), tradeId, lots);
        fillOrder(sell, tradeId, lots);
    }

    /** Deposits a positive {@code amount}, and withdraws a negative one. */
    void transferFunds(String member, int transferId, int amount) {
        Map<String, String> request = sendRequest(
                Map.of(),
                "type=%s member=%s order_id=%d amount=%d"
                        .formatted(amount > 0 ? "deposit" : "withdraw", member, transferId, Math.abs(amount)));
        receiveRow(request, amount > 0 ? "type=deposited" : "type=withdrawn");
    }

    /** Records a change that takes 1 ms. {@code fields} are those from {@code action} on. */
    void applyChange(String fields) {
        advanceTimeMs(2);
        changes.add((nowUs - 1_000) + "," + nowUs + "," + fields);
    }

    void advanceTimeMs(long durationMs) {
        nowUs += durationMs * 1_000;
    }

    Verifier createVerifier(Path directory, Duration clockSkew) throws IOException {
        for (Map.Entry<String, String> file : exchangeFiles.entrySet()) {
            Files.writeString(directory.resolve(file.getKey()), file.getValue());
        }
        List<String> lines = new ArrayList<>(List.of(String.join(",", COLUMNS)));
        rows.forEach(row -> lines.add(
                COLUMNS.stream().map(column -> row.getOrDefault(column, "")).collect(Collectors.joining(","))));
        var verifier = new Verifier(directory, clockSkew);
        verifier.readChanges(Files.write(directory.resolve("changes.csv"), changes));
        verifier.readHistory(Files.write(directory.resolve("history.csv"), lines));
        return verifier;
    }

    private static int computeMargin(Map<String, String> order, int lots) {
        return order.get("effect").equals("open") ? 10 * lots : 0;
    }

    private Map<String, String> addRow(Map<String, String> base, String fields) {
        advanceTimeMs(1);
        Map<String, String> row = new HashMap<>(base);
        row.put("time_us", Long.toString(nowUs));
        for (String field : fields.split(" ", 0)) {
            row.put(field.substring(0, field.indexOf('=')), field.substring(field.indexOf('=') + 1));
        }
        rows.add(row);
        return row;
    }
}
