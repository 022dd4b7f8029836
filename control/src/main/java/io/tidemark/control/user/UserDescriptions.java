package io.tidemark.control.user;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.MemberScoped;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Describes the commands that concern users and the members' own kill switches. Their names may be any text. */
public final class UserDescriptions {
    private static final int MAX_LISTED_ACCOUNTS = 40;

    private UserDescriptions() {}

    /** Returns the text for the history, or null if {@code command} is of another kind. */
    public static @Nullable String describeCommand(Command command) {
        if (command instanceof Command.AddUser addition) {
            return "Add " + describeUser(addition.member(), addition.user()) + " as " + Codes.getCode(addition.role())
                    + (addition.member() == null ? "" : " of " + describeAccounts(addition.accounts()));
        } else if (command instanceof Command.ChangeUser change) {
            var rights = new StringJoiner(" and ");
            if (change.role() != null) {
                rights.add("the role " + Codes.getCode(change.role()));
            }
            if (change.accounts() != null || change.allAccounts() != null) {
                rights.add(describeAccounts(change.accounts()));
            }
            return "Change " + describeUser(change.member(), change.user())
                    + (rights.length() == 0 ? "" : " to " + rights);
        } else if (command instanceof Command.SetUserToken token) {
            return "Replace the token of " + describeUser(token.member(), token.user());
        } else if (command instanceof Command.RemoveUser removal) {
            return "Remove " + describeUser(removal.member(), removal.user());
        } else if (command instanceof Command.ImportUsers file) {
            return file.users().isEmpty()
                    ? "Revoke " + file.revokedHashes().size() + " tokens again after a restore"
                    : "Import the users of revision " + file.fileRevision() + " of the credentials file";
        } else if (command instanceof Command.SetMemberKillSwitch killSwitch) {
            return (killSwitch.engaged() ? "Engage the " : "Release the ") + describeKillSwitch(killSwitch);
        }
        return null;
    }

    /** Returns the member whose users or kill switches the valid {@code command} changes, or null. A group can span members. */
    public static @Nullable String findMember(Command command, ReferenceData referenceData) {
        if (command instanceof Command.SetKillSwitch killSwitch) {
            return switch (killSwitch.scope()) {
                case MEMBER -> killSwitch.id();
                case ACCOUNT ->
                    referenceData
                            .getMember(referenceData.getAccountMember(referenceData.requireAccount(killSwitch.id())))
                            .name();
                case GROUP -> null;
            };
        }
        return command instanceof MemberScoped scoped ? scoped.member() : null;
    }

    /** Lists the settings that {@code command} overwrites, by which a delayed command is detected. */
    public static List<String> listSettings(Command command) {
        if (command instanceof Command.AddUser addition) {
            return listUserSettings(addition.member(), addition.user());
        } else if (command instanceof Command.RemoveUser removal) {
            return listUserSettings(removal.member(), removal.user());
        } else if (command instanceof Command.ChangeUser change) {
            return List.of(describeRights(change.member(), change.user()));
        } else if (command instanceof Command.SetUserToken token) {
            return List.of(describeToken(token.member(), token.user()));
        } else if (command instanceof Command.SetMemberKillSwitch killSwitch) {
            return List.of(describeKillSwitch(killSwitch));
        }
        return List.of();
    }

    private static List<String> listUserSettings(@Nullable String member, String user) {
        return List.of(describeRights(member, user), describeToken(member, user));
    }

    private static String describeRights(@Nullable String member, String user) {
        return "rights of " + describeUser(member, user);
    }

    private static String describeToken(@Nullable String member, String user) {
        return "token of " + describeUser(member, user);
    }

    private static String describeKillSwitch(Command.SetMemberKillSwitch command) {
        return "own kill switch of member " + Bounds.formatName(command.member())
                + (command.account() == null ? "" : " for account " + Bounds.formatName(command.account()));
    }

    private static String describeUser(@Nullable String member, String user) {
        return "user " + (member == null ? "" : Bounds.formatName(member) + "/") + Bounds.formatName(user);
    }

    private static String describeAccounts(@Nullable List<String> accounts) {
        if (accounts == null) {
            return "all accounts";
        }
        return accounts.stream()
                        .limit(MAX_LISTED_ACCOUNTS)
                        .map(Bounds::formatName)
                        .collect(Collectors.joining(", ", accounts.size() == 1 ? "account " : "accounts ", ""))
                + (accounts.size() > MAX_LISTED_ACCOUNTS
                        ? " and " + (accounts.size() - MAX_LISTED_ACCOUNTS) + " more"
                        : "");
    }
}
