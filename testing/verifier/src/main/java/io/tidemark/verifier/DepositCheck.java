package io.tidemark.verifier;

import io.tidemark.verifier.input.CsvRow;
import io.tidemark.verifier.input.ExchangeFiles;
import io.tidemark.verifier.input.OpeningFreeze;
import io.tidemark.verifier.report.Findings;
import io.tidemark.verifier.report.Promise;
import io.tidemark.verifier.state.HeadroomCurve;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Checks that money is usable one second after its deposit was sent. That takes a lower bound on the available funds,
 * which a history gives only for a member without positions, fills and replaces, such as {@code PROBE} in the scenario
 * {@code transfers}. Each of its orders counts from its sending until one second after its end.
 */
final class DepositCheck {
    private static final long USABLE_AFTER_US = 1_000_000;
    private static final Set<String> FUNDS_REASONS = Set.of("insufficient_funds", "margin_call", "credit_unavailable");

    /** An acceptance, or a rejection for lack of funds. */
    private record Decision(long sentUs, CsvRow event) {}

    private static final class MemberState {
        final HeadroomCurve minAvailable;
        final List<Decision> decisions = new ArrayList<>();
        boolean hasDeposit;

        MemberState(long equity) {
            minAvailable = new HeadroomCurve(equity);
        }
    }

    private final ExchangeFiles exchange;
    private final Map<String, MemberState> members = new HashMap<>();

    DepositCheck(ExchangeFiles exchange) {
        this.exchange = exchange;
        exchange.equities.forEach((member, equity) -> members.put(member, new MemberState(equity)));
        exchange.carriedLots
                .keySet()
                .forEach(position -> members.remove(position.account().member()));
    }

    void addReceivedRow(CsvRow row, CsvRow request) {
        MemberState member = members.get(row.getText("member"));
        if (member == null) {
            return;
        }
        long sentUs = request.getLong("time_us");
        long releasedUs = row.getLong("time_us") + USABLE_AFTER_US;
        switch (row.getText("type")) {
            case "filled", "replaced" -> members.remove(row.getText("member"));
            case "deposited" -> {
                member.hasDeposit = true;
                member.minAvailable.addChange(sentUs + USABLE_AFTER_US, row.getCents("amount"));
            }
            case "withdrawn" -> member.minAvailable.addChange(sentUs, -row.getCents("amount"));
            case "accepted" -> {
                member.minAvailable.addChange(sentUs, -row.getCents("amount"));
                member.decisions.add(new Decision(sentUs, row));
            }
            case "withdraw_rejected" ->
                member.minAvailable.addUse(sentUs, releasedUs, Math.abs(row.getCents("amount")));
            case "cancelled" -> member.minAvailable.addChange(releasedUs, row.getCents("amount"));
            case "rejected" -> addRejection(member, row, sentUs);
            default -> {}
        }
    }

    /** Only an order that certainly fitted counts as a check. */
    void checkDecisions(Findings findings) {
        for (MemberState member : members.values()) {
            HeadroomCurve.Steps steps = member.minAvailable.computeSteps();
            for (Decision decision : member.decisions) {
                boolean mayHaveLackedFunds = steps.streamAmounts(
                                decision.sentUs(), decision.event().getLong("time_us"))
                        .anyMatch(free -> free < 0);
                if (member.hasDeposit && !mayHaveLackedFunds) {
                    findings.checkRule(
                            Promise.DEPOSIT_USABLE,
                            decision.event().hasText("type", "accepted"),
                            "an order that deposits older than 1 s cover is accepted",
                            decision.event());
                }
            }
        }
    }

    private void addRejection(MemberState member, CsvRow event, long sentUs) {
        Optional<BigDecimal> freezePrice = event.findDecimal("freeze_price");
        if (FUNDS_REASONS.contains(event.getText("reason")) && freezePrice.isPresent()) {
            long lotFreeze = OpeningFreeze.fromEvent(event, event.resolveName("contract", exchange.contracts))
                    .minCents();
            member.minAvailable.addUse(
                    sentUs, event.getLong("time_us"), Math.multiplyExact(event.getLong("quantity"), lotFreeze));
            member.decisions.add(new Decision(sentUs, event));
        }
    }
}
