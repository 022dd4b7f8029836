package io.tidemark.ledger;

import io.tidemark.margin.Bounds;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.admin.Command;
import java.util.List;
import java.util.stream.Collectors;

/** Describes commands for the change log. A rejected command is described too, so names may be any text. */
final class CommandDescriptions {
    private static final int MAX_LISTED_ACCOUNTS = 3;

    private CommandDescriptions() {}

    static String describeCommand(Command command) {
        if (command instanceof Command.SetMark mark) {
            return "Set the mark of " + formatName(mark.contract()) + " to " + Prices.format(mark.price());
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
        } else if (command instanceof Command.AddMember addition) {
            return "Add member " + formatName(addition.member());
        } else if (command instanceof Command.SetMemberToken token) {
            return "Replace the token of member " + formatName(token.member());
        } else if (command instanceof Command.AddAccounts addition) {
            return describeAccounts(addition.accounts());
        } else if (command instanceof Command.SetCloseExemption exemption) {
            return (exemption.exempt() ? "Allow" : "Stop") + " the unfunded closes of member "
                    + formatName(exemption.member());
        } else if (command instanceof Command.SetKillSwitch killSwitch) {
            return (killSwitch.engaged() ? "Engage" : "Release") + " the kill switch of "
                    + Codes.getCode(killSwitch.scope()) + " " + formatName(killSwitch.id());
        }
        return "Settle the trading day, with prices given for "
                + ((Command.Settle) command).prices().size() + " contracts";
    }

    private static String describeAccounts(List<Command.NewAccount> accounts) {
        String listed = accounts.stream()
                .limit(MAX_LISTED_ACCOUNTS)
                .map(account -> formatName(account.account()) + " of member " + formatName(account.member())
                        + " on gateway " + account.gateway())
                .collect(Collectors.joining(", "));
        int unlistedCount = accounts.size() - MAX_LISTED_ACCOUNTS;
        return (accounts.size() == 1 ? "Add account " : "Add accounts ")
                + listed
                + (unlistedCount > 0 ? " and " + unlistedCount + " more" : "");
    }

    private static String formatName(String name) {
        return Bounds.isIdentifier(name) ? name : Decimals.quote(name);
    }
}
