package io.tidemark.verifier;

import io.tidemark.verifier.input.CsvRow;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Pairs each request with its one response. They have the same owner, order id and {@code scheduled_us}. */
final class RequestCheck {
    /** Requests with one key can be answered in any order. A response belongs to the oldest that agrees in most of these. */
    private static final List<String> TERM_COLUMNS =
            List.of("contract", "side", "effect", "quantity", "price", "time_in_force", "amount");

    private record RequestKey(String action, String owner, long orderId, long scheduledUs) {
        RequestKey(String action, CsvRow row) {
            this(
                    action,
                    row.getText(row.hasText("account", "") ? "member" : "account"),
                    row.getLong("order_id"),
                    row.getLong("scheduled_us"));
        }
    }

    private final Map<RequestKey, Deque<CsvRow>> unansweredRequests = new HashMap<>();
    private final Findings findings;

    RequestCheck(Findings findings) {
        this.findings = findings;
    }

    void addRequest(CsvRow request) {
        unansweredRequests
                .computeIfAbsent(new RequestKey(request.getText("type"), request), key -> new ArrayDeque<>(1))
                .add(request);
    }

    /** Returns whether the received {@code row} must answer a request. */
    static boolean isResponse(CsvRow row) {
        return switch (row.getText("type")) {
            case "filled", "expired" -> false;
            case "cancelled" -> !row.hasText("scheduled_us", "");
            default -> true;
        };
    }

    /** Returns the request of {@code response}, or nothing after reporting that there is none. */
    Optional<CsvRow> takeRequest(CsvRow response) {
        var key = new RequestKey(getAction(response.getText("type")), response);
        Deque<CsvRow> requests = unansweredRequests.get(key);
        findings.checkRule(Promise.EXACTLY_ONCE, requests != null, "a response has an unanswered request", response);
        if (requests == null) {
            return Optional.empty();
        }
        if (requests.size() == 1) {
            unansweredRequests.remove(key);
        }
        CsvRow request = Collections.max(requests, Comparator.comparingLong(other -> countEqualTerms(other, response)));
        requests.remove(request);
        return Optional.of(request);
    }

    private static long countEqualTerms(CsvRow request, CsvRow response) {
        return TERM_COLUMNS.stream()
                .filter(column -> request.hasText(column, response.getText(column)))
                .count();
    }

    void checkAllAnswered() {
        List<CsvRow> requests =
                unansweredRequests.values().stream().flatMap(Deque::stream).toList();
        findings.checkRule(
                Promise.EVERY_REQUEST_ANSWERED,
                requests.isEmpty(),
                "no request is left at the end",
                requests.size() + " unanswered, such as "
                        + requests.stream().limit(1).toList());
    }

    private static String getAction(String responseType) {
        return switch (responseType) {
            case "accepted", "rejected" -> "new";
            case "replaced", "replace_rejected" -> "replace";
            case "cancelled", "cancel_rejected" -> "cancel";
            case "deposited", "deposit_rejected" -> "deposit";
            case "withdrawn", "withdraw_rejected" -> "withdraw";
            default -> throw new IllegalArgumentException("type '" + responseType + "' is not a response");
        };
    }
}
