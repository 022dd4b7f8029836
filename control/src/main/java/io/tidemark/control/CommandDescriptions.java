package io.tidemark.control;

import static io.tidemark.reference.model.Bounds.formatName;

import io.tidemark.control.limits.AccountLimitDescriptions;
import io.tidemark.control.limits.ProtectionChange;
import io.tidemark.control.user.UserDescriptions;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Money;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import io.tidemark.reference.model.Bounds;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Describes commands for the change log. A rejected command is described too, so names may be any text. */
public final class CommandDescriptions {
    private static final int MAX_LISTED_ACCOUNTS = 3;
    private static final int MAX_LISTED_ROWS = 40;
    private static final String ALLOWS_OUTSIDE_LIMITS = ", allowing prices outside the limits";

    /** Keeps a description within a string of a snapshot. It has room for about 1,000 prices. */
    private static final int MAX_PRICE_LIST_LENGTH = 20_000;

    private CommandDescriptions() {}

    public static String describeMark(Command.SetMark mark) {
        return "Set the mark of " + formatName(mark.contract()) + " to " + Prices.format(mark.price())
                + (mark.allowOutsideLimits() == null ? "" : ALLOWS_OUTSIDE_LIMITS);
    }

    static String describeCommand(Command command, int currentDay) {
        if (command instanceof Command.SetMark mark) {
            return describeMark(mark);
        } else if (command instanceof Command.SetProductMark mark) {
            return describeMark(new Command.SetMark(mark.contract(), mark.price())) + ", and move its whole product";
        } else if (command instanceof Command.SetLead lead) {
            return "Make " + formatName(lead.contract()) + " the lead of its product";
        } else if (command instanceof Command.SetMarkVolume volume) {
            return "Set the mark volume of " + formatName(volume.product()) + " to " + volume.lots();
        } else if (command instanceof Command.SetMarkSource source) {
            return "Set the mark source of " + formatName(source.product()) + " to " + Codes.getCode(source.source());
        } else if (command instanceof Command.ConfirmMarks confirmation) {
            return "Confirm the marks of "
                    + (confirmation.product() == null
                            ? "all products"
                            : "product " + formatName(confirmation.product()));
        } else if (command instanceof Command.SetMarginRate rate) {
            return "Set the margin rate of " + formatName(rate.product()) + " to "
                    + Decimals.format(rate.marginRate(), Bounds.RATE_SCALE);
        } else if (command instanceof Command.SetPositionLimit limit) {
            String scope = Codes.getCode(limit.scope());
            String subject = limit.id() == null
                    ? "default " + scope + " position limit"
                    : "position limit of " + scope + " " + formatName(limit.id());
            return "Set the " + subject + " in " + formatName(limit.product()) + " to " + limit.limit();
        } else if (command instanceof Command.SetMaxOrderQuantity size) {
            return "Set the maximum order quantity of " + formatName(size.product()) + " to " + size.quantity();
        } else if (command instanceof Command.SetHalt halt) {
            return (halt.halted() ? "Halt " : "Resume ")
                    + (halt.product() == null ? "the whole market" : "product " + formatName(halt.product()));
        } else if (command instanceof Command.SetPriceLimits limits) {
            return "Set the price limits of "
                    + describeRows(
                            limits.limits(),
                            row -> formatName(row.contract()) + " from " + Prices.format(row.lowerLimit()) + " to "
                                    + Prices.format(row.upperLimit()));
        } else if (command instanceof Command.AddListings listings) {
            return describeListings(listings);
        } else if (command instanceof Command.HedgeCommand change) {
            return HedgeUpdates.describeCommand(change);
        } else if (command instanceof Command.PositionCommand correction) {
            return PositionPlanner.describeCommand(correction);
        } else if (command instanceof Command.SetGroup change) {
            return "Move account " + formatName(change.account()) + " to "
                    + (change.group() == null || change.group().isEmpty()
                            ? "no group"
                            : "group " + formatName(change.group()));
        } else if (command instanceof Command.MoveAccount move) {
            return "Move account " + formatName(move.account()) + " to gateway " + move.gateway();
        } else if (command instanceof Command.MoveAllAccounts move) {
            return "Move all accounts of gateway " + move.sourceGateway() + " to gateway " + move.gateway();
        } else if (command instanceof Command.AddMember addition) {
            return "Add member " + formatName(addition.member());
        } else if (command instanceof Command.SetMemberToken token) {
            return "Replace the token of member " + formatName(token.member());
        } else if (command instanceof Command.AddAccounts addition) {
            return describeAccounts(addition.accounts());
        } else if (command instanceof Command.ProtectionCommand protection) {
            return ProtectionChange.fromCommand(protection).describeChange();
        } else if (command instanceof Command.SetAccountLimits limits) {
            return AccountLimitDescriptions.describeCommand(limits);
        } else if (command instanceof Command.SetCloseExemption exemption) {
            return (exemption.exempt() ? "Allow" : "Stop") + " the unfunded closes of member "
                    + formatName(exemption.member());
        } else if (command instanceof Command.ReleaseGains release) {
            return "Release the held settlement gains of member " + formatName(release.member());
        } else if (command instanceof Command.SetKillSwitch killSwitch) {
            return (killSwitch.engaged() ? "Engage" : "Release") + " the kill switch of "
                    + Codes.getCode(killSwitch.scope()) + " " + formatName(killSwitch.id());
        }
        String userDescription = UserDescriptions.describeCommand(command);
        return userDescription != null ? userDescription : describeSettlement((Command.Settle) command, currentDay);
    }

    private static String describeSettlement(Command.Settle command, int currentDay) {
        StringJoiner prices = new StringJoiner(", ", ", at ", "").setEmptyValue(", at the marks");
        int listedCount = 0;
        for (; listedCount < command.prices().size() && prices.length() < MAX_PRICE_LIST_LENGTH; listedCount++) {
            Command.ContractPrices row = command.prices().get(listedCount);
            prices.add(formatName(row.contract()) + " " + Prices.format(row.settlementPrice())
                    + (row.minMargin() == null ? "" : " (min_margin " + Money.format(row.minMargin()) + ")"));
        }
        return "Settle trading day " + Objects.requireNonNullElse(command.tradingDay(), currentDay)
                + (command.allowOutsideLimits() == null ? "" : ALLOWS_OUTSIDE_LIMITS)
                + (command.allowMissingPrices() == null ? "" : ", allowing missing prices")
                + (command.expiries() == null
                        ? ""
                        : ", expiring "
                                + describeRows(
                                        command.expiries(),
                                        row -> formatName(row.contract()) + " at " + Prices.format(row.finalPrice())))
                + prices + describeUnlisted(command.prices().size() - listedCount);
    }

    public static String describeUnlisted(int count) {
        return count > 0 ? " and " + count + " more" : "";
    }

    private static String describeListings(Command.AddListings command) {
        List<String> rows = new ArrayList<>();
        command.products().forEach(row -> rows.add("product " + formatName(row.product())));
        command.contracts()
                .forEach(row -> rows.add(
                        "contract " + formatName(row.contract()) + " at " + Prices.format(row.settlementPrice())));
        command.spreads()
                .forEach(row ->
                        rows.add("spread of " + formatName(row.productA()) + " and " + formatName(row.productB())));
        return "List " + describeRows(rows, row -> row);
    }

    private static <T> String describeRows(List<T> rows, Function<T, String> describer) {
        return rows.stream().limit(MAX_LISTED_ROWS).map(describer).collect(Collectors.joining(", "))
                + describeUnlisted(rows.size() - MAX_LISTED_ROWS);
    }

    private static String describeAccounts(List<Command.NewAccount> accounts) {
        String listed = accounts.stream()
                .limit(MAX_LISTED_ACCOUNTS)
                .map(account -> formatName(account.account()) + " of member " + formatName(account.member())
                        + " on gateway " + account.gateway()
                        + (account.group() == null || account.group().isEmpty()
                                ? ""
                                : " in group " + formatName(account.group())))
                .collect(Collectors.joining(", "));

        return (accounts.size() == 1 ? "Add account " : "Add accounts ")
                + listed
                + describeUnlisted(accounts.size() - MAX_LISTED_ACCOUNTS);
    }
}
