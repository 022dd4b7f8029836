package io.tidemark.control.limits;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.admin.AccountLimit;
import io.tidemark.protocol.admin.AccountLimit.Kind;
import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import io.tidemark.reference.settings.ExchangeSettings;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a {@code SetAccountLimits}, whose names may be any text. */
public final class AccountLimitDescriptions {
    private static final int MAX_LISTED_UPDATES = 20;
    private static final int MAX_LISTED_PRODUCTS = 10;

    /** A longer command counts as one decision, so that it does not evict the record of all others. */
    private static final int MAX_SEPARATE_DECISIONS = 100;

    private AccountLimitDescriptions() {}

    public static String describeCommand(Command.SetAccountLimits command) {
        return "Set " + describeLevel(command) + ": "
                + joinFirst(command.updates(), MAX_LISTED_UPDATES, "; ", AccountLimitDescriptions::describeUpdate);
    }

    /** Lists the settings that {@code command} records as changed, by which a delayed command is detected. */
    public static List<String> listSettings(Command.SetAccountLimits command) {
        return command.updates().size() > MAX_SEPARATE_DECISIONS
                ? List.of(describeBulkSetting(command))
                : streamAccountSettings(command).toList();
    }

    /** Lists the further settings whose later change {@code command} must not reverse. */
    public static List<String> listOverlappedSettings(Command.SetAccountLimits command) {
        return command.updates().size() > MAX_SEPARATE_DECISIONS
                ? streamAccountSettings(command).toList()
                : List.of(describeBulkSetting(command));
    }

    /** Returns the member of all accounts of the valid {@code command}, or null if they have several. */
    public static @Nullable String findMember(Command.SetAccountLimits command, ReferenceData data) {
        int[] members = command.updates().stream()
                .mapToInt(update -> data.getAccountMember(data.requireAccount(update.account())))
                .distinct()
                .limit(2)
                .toArray();
        return members.length == 1 ? data.getMember(members[0]).name() : null;
    }

    /** Returns a remark if the other level limits an account of the valid {@code command} too, or else an empty string. */
    public static String describeOtherLevel(Command.SetAccountLimits command, ExchangeSettings settings) {
        boolean isOfMember = command.member() == null;
        boolean hasLimits = command.updates().stream()
                .map(update -> settings.getAccountLimits()
                        .getLevels(settings.getReferenceData().requireAccount(update.account())))
                .anyMatch(levels -> !levels.getLevel(isOfMember).isEmpty());
        return hasLimits ? "the " + (isOfMember ? "member's own" : "exchange's") + " limits apply too" : "";
    }

    private static Stream<String> streamAccountSettings(Command.SetAccountLimits command) {
        String prefix = (command.member() == null ? "exchange's" : "member's own") + " limits of account ";
        return command.updates().stream().map(update -> prefix + update.account());
    }

    private static String describeBulkSetting(Command.SetAccountLimits command) {
        return "limits of many accounts at the level of "
                + (command.member() == null ? "the exchange" : "member " + command.member());
    }

    private static String describeLevel(Command.SetAccountLimits command) {
        return command.member() == null
                ? "the exchange's account limits"
                : "the own account limits of member " + Bounds.formatName(command.member());
    }

    private static String describeUpdate(AccountLimit.Update update) {
        AccountLimit.Values values = Objects.requireNonNullElse(update.set(), AccountLimit.Values.NONE);
        var text = new StringJoiner(", ", Bounds.formatName(update.account()) + " ", "");
        String suffix = update.product() == null ? "" : " in " + Bounds.formatName(update.product());
        for (Kind kind : Kind.values()) {
            String value =
                    update.remove() != null && update.remove().contains(kind) ? "none" : formatValue(values, kind);
            if (value != null) {
                text.add(Codes.getCode(kind) + " " + value + (kind.isPerProduct() ? suffix : ""));
            }
        }
        return text.toString();
    }

    private static @Nullable String formatValue(AccountLimit.Values values, Kind kind) {
        Long number = values.findNumber(kind);
        if (number == null) {
            return kind == Kind.PRODUCTS && values.products() != null
                    ? "[" + joinFirst(values.products(), MAX_LISTED_PRODUCTS, " ", Bounds::formatName) + "]"
                    : null;
        }
        if (kind == Kind.CLOSE_ONLY) {
            return Boolean.toString(number == 0);
        }
        return kind.getScale() == 0 ? number.toString() : Money.format(number);
    }

    private static <T> String joinFirst(
            List<T> elements, int maxCount, String separator, Function<T, String> formatter) {
        return elements.stream().limit(maxCount).map(formatter).collect(Collectors.joining(separator))
                + (elements.size() > maxCount ? " and " + (elements.size() - maxCount) + " more" : "");
    }
}
