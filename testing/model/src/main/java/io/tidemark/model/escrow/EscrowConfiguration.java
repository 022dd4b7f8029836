package io.tidemark.model.escrow;

import static io.tidemark.model.escrow.EscrowEvent.CANCEL;
import static io.tidemark.model.escrow.EscrowEvent.CLAIM;
import static io.tidemark.model.escrow.EscrowEvent.CLOSE;
import static io.tidemark.model.escrow.EscrowEvent.DECREASE;
import static io.tidemark.model.escrow.EscrowEvent.FENCE;
import static io.tidemark.model.escrow.EscrowEvent.FILL;
import static io.tidemark.model.escrow.EscrowEvent.HIGHER_MARGIN;
import static io.tidemark.model.escrow.EscrowEvent.INCREASE;
import static io.tidemark.model.escrow.EscrowEvent.RESERVE;
import static io.tidemark.model.escrow.EscrowEvent.TIMEOUT;
import static io.tidemark.model.escrow.EscrowEvent.WITHDRAWAL;

import io.tidemark.model.check.Check;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The choices in one search of the production code. It tries every sequence of up to {@code quickEventCount} or
 * {@code largeEventCount} of {@code events}, each with every one of {@code amounts}.
 *
 * @param holderCount 2 for the gateways, or 3 to add the engine
 */
public record EscrowConfiguration(
        String name,
        boolean isFunds,
        int capacity,
        int holderCount,
        List<Integer> amounts,
        Set<EscrowEvent> events,
        int quickEventCount,
        int largeEventCount) {

    private static final EscrowConfiguration WITHDRAWALS = new EscrowConfiguration(
            "withdrawals",
            true,
            5,
            2,
            List.of(1, 4),
            Set.of(CLAIM, CANCEL, FILL, WITHDRAWAL, INCREASE, DECREASE, FENCE),
            3,
            5);
    private static final EscrowConfiguration LIMITS = new EscrowConfiguration(
            "limits", false, 5, 3, List.of(1, 4), Set.of(CLAIM, CANCEL, FILL, CLOSE, INCREASE, DECREASE, FENCE), 3, 4);
    private static final EscrowConfiguration RESERVATIONS = new EscrowConfiguration(
            "reservations", false, 5, 3, List.of(1, 4), Set.of(CLAIM, RESERVE, CANCEL, DECREASE, TIMEOUT), 3, 4);
    private static final List<EscrowConfiguration> ALL = List.of(
            WITHDRAWALS,
            LIMITS,
            RESERVATIONS,
            new EscrowConfiguration(
                    "denials", true, 5, 2, List.of(1, 3, 5), Set.of(CLAIM, CANCEL, INCREASE, TIMEOUT), 3, 5),
            new EscrowConfiguration(
                    "losses",
                    true,
                    5,
                    2,
                    List.of(1, 3),
                    Set.of(CLAIM, CANCEL, FILL, CLOSE, DECREASE, HIGHER_MARGIN, INCREASE),
                    3,
                    5),
            new EscrowConfiguration(
                    "last-lot", false, 2, 2, List.of(1, 2), Set.of(CLAIM, CANCEL, FILL, CLOSE, TIMEOUT), 4, 6),
            new EscrowConfiguration("refills", true, 18, 2, List.of(3, 9), Set.of(CLAIM, CANCEL, TIMEOUT), 3, 5),
            new EscrowConfiguration("engine", true, 66, 3, List.of(1, 64), Set.of(CLAIM, FILL, WITHDRAWAL), 2, 4));

    /** Returns each configuration in both sizes, and one check for each removed rule. */
    public static List<Check> createChecks() {
        List<Check> checks = new ArrayList<>();
        for (EscrowConfiguration configuration : ALL) {
            String name = "escrow/" + configuration.name;
            checks.add(new Check(
                    name,
                    true,
                    () -> EscrowModel.createModel(configuration, configuration.quickEventCount, null),
                    null));
            checks.add(new Check(
                    name + "-large",
                    false,
                    () -> EscrowModel.createModel(configuration, configuration.largeEventCount, null),
                    null));
        }
        for (EscrowRule rule : EscrowRule.values()) {
            EscrowConfiguration configuration = switch (rule) {
                case AWAIT_RECALL_FOR_LIMIT -> LIMITS;
                case REPORT_RESERVED_LOTS -> RESERVATIONS;
                default -> WITHDRAWALS;
            };
            checks.add(new Check(
                    Check.formatName("escrow/without-", rule),
                    true,
                    () -> EscrowModel.createModel(configuration, configuration.quickEventCount, rule),
                    rule.guardedProperty));
        }
        return checks;
    }
}
