package io.tidemark.control.user;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.AccountSet;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserMessages;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates the commands that change users, and returns their {@link UserMessages}. It changes no state. */
public final class UserPlanner {
    // Every replica holds all users, so one member must not be able to fill the heaps.
    static final int MAX_USERS_PER_MEMBER = 2_000;
    static final int MAX_LISTED_ACCOUNTS_PER_MEMBER = 100_000;

    /** Keeps a {@code UserUpdate} within a channel message. */
    static final int MAX_ACCOUNTS_PER_USER = 10_000;

    private final ReferenceData referenceData;
    private final UserStore users;

    public UserPlanner(ReferenceData referenceData, UserStore users) {
        this.referenceData = referenceData;
        this.users = users;
    }

    /** Returns null if {@code command} is of another kind. Throws an {@link InvalidInputException} that names a bad field. */
    public @Nullable List<byte[]> planMessages(Command command) {
        if (command instanceof Command.AddUser addition) {
            return List.of(planAddition(addition));
        } else if (command instanceof Command.ChangeUser change) {
            return List.of(planChange(change));
        } else if (command instanceof Command.SetUserToken token) {
            User user = requireUser(token.member(), token.user());
            return List.of(
                    UserMessages.encodeUpdate(user.withTokenHash(checkHash(token.tokenHash())), /* isNew= */ false));
        } else if (command instanceof Command.RemoveUser removal) {
            User user = requireUser(removal.member(), removal.user());
            checkAnotherOperatorRemains(user);
            return List.of(UserMessages.encodeRemoval(user.id()));
        } else if (command instanceof Command.SetMemberToken token) {
            return List.of(planMemberToken(referenceData.requireMember(token.member()), token.tokenHash()));
        } else if (command instanceof Command.ImportUsers file) {
            return new FileImport(referenceData, users).planMessages(file);
        }
        return null;
    }

    public byte[] planMemberToken(int member, String tokenHash) {
        return UserMessages.encodeMemberToken(member, checkHash(tokenHash));
    }

    /** Returns the index of an account of {@code member}. Another member's account gives the same error as an unknown one. */
    public static int requireOwnAccount(ReferenceData referenceData, String member, String name) {
        int account = referenceData.findAccount(name);
        if (account == ReferenceData.NOT_FOUND
                || referenceData.getAccountMember(account) != referenceData.requireMember(member)) {
            throw new InvalidInputException(
                    "member " + Decimals.quote(member) + " has no account " + Decimals.quote(name));
        }
        return account;
    }

    private byte[] planAddition(Command.AddUser command) {
        String member = command.member();
        List<User> memberUsers = listUsers(member);
        Bounds.checkIdentifier("user", command.user());
        if (command.user().equals(member)
                || memberUsers.stream().anyMatch(user -> user.name().equals(command.user()))) {
            throw new InvalidInputException(
                    describeOwner(member) + " already has a user " + Decimals.quote(command.user()));
        }
        if (memberUsers.size() >= MAX_USERS_PER_MEMBER) {
            throw new InvalidInputException(
                    describeOwner(member) + " has " + MAX_USERS_PER_MEMBER + " users, which is the maximum");
        }
        var user = new User(
                users.streamFreeIds(getMemberIndex(member)).findFirst().orElseThrow(),
                member,
                command.user(),
                command.role(),
                resolveAccounts(member, command.accounts()),
                checkHash(command.tokenHash()));
        checkRights(user);
        return UserMessages.encodeUpdate(user, /* isNew= */ true);
    }

    private byte[] planChange(Command.ChangeUser command) {
        User previous = requireUser(command.member(), command.user());
        if (command.accounts() != null && command.allAccounts() != null) {
            throw new InvalidInputException("accounts and all_accounts exclude each other");
        }
        boolean changesAccounts = command.accounts() != null || command.allAccounts() != null;
        if (!changesAccounts && command.role() == null) {
            throw new InvalidInputException("one of role, accounts and all_accounts is required");
        }
        var user = new User(
                previous.id(),
                previous.member(),
                previous.name(),
                Objects.requireNonNullElse(command.role(), previous.role()),
                changesAccounts ? resolveAccounts(command.member(), command.accounts()) : previous.accounts(),
                previous.tokenHash());
        checkRights(user);
        if (user.role() != previous.role()) {
            checkAnotherOperatorRemains(previous);
        }
        return UserMessages.encodeUpdate(user, /* isNew= */ false);
    }

    private void checkRights(User user) {
        if (user.role() == AccessRole.MEMBER || user.role().hasMember() != (user.member() != null)) {
            throw new InvalidInputException("role " + Codes.getCode(user.role()) + " is not valid "
                    + (user.member() == null
                            ? "without a member; expected operator, read_only or price_feed"
                            : "for a member's user; expected trader, risk or viewer"));
        }
        if (user.role() == AccessRole.RISK && user.accounts() != null) {
            throw new InvalidInputException(
                    "a risk user has all accounts of its member, so it cannot have a list of accounts");
        }
        int listedCount = countAccounts(user)
                + listUsers(user.member()).stream()
                        .filter(other -> other.id() != user.id())
                        .mapToInt(UserPlanner::countAccounts)
                        .sum();
        if (listedCount > MAX_LISTED_ACCOUNTS_PER_MEMBER) {
            throw new InvalidInputException("the users of " + describeOwner(user.member()) + " would list "
                    + listedCount + " accounts, and the maximum is " + MAX_LISTED_ACCOUNTS_PER_MEMBER);
        }
    }

    private @Nullable AccountSet resolveAccounts(@Nullable String member, @Nullable List<String> names) {
        if (names == null) {
            return null;
        }
        if (member == null) {
            throw new InvalidInputException("accounts requires a member");
        }
        Bounds.checkRange("the number of accounts", names.size(), 1, MAX_ACCOUNTS_PER_USER);
        return new AccountSet(names.stream().mapToInt(name -> requireOwnAccount(referenceData, member, name)));
    }

    private String checkHash(String tokenHash) {
        if (!tokenHash.matches("[0-9a-f]{64}")) {
            throw new InvalidInputException("token_hash must have 64 lower-case hexadecimal digits");
        }
        if (tokenHash.equals(Tokens.EMPTY_TOKEN_HASH)) {
            throw new InvalidInputException("token_hash is the hash of an empty token");
        }
        if (users.isKnown(tokenHash)) {
            throw new InvalidInputException("token_hash is in use or revoked; generate a new token");
        }
        return tokenHash;
    }

    private void checkAnotherOperatorRemains(User user) {
        if (user.role() == AccessRole.OPERATOR
                && listUsers(null).stream()
                        .noneMatch(other ->
                                other.id() != user.id() && other.role() == AccessRole.OPERATOR && other.hasToken())) {
            throw new InvalidInputException(
                    "user " + Decimals.quote(user.name()) + " is the last operator; add another first");
        }
    }

    private User requireUser(@Nullable String member, String name) {
        List<User> memberUsers = listUsers(member);
        if (name.equals(member)) {
            throw new InvalidInputException("user " + Decimals.quote(name)
                    + " is the member's own token, which can only be replaced, as the token of the member");
        }
        return memberUsers.stream()
                .filter(user -> user.name().equals(name))
                .findAny()
                .orElseThrow(() ->
                        new InvalidInputException(describeOwner(member) + " has no user " + Decimals.quote(name)));
    }

    private List<User> listUsers(@Nullable String member) {
        int memberIndex = getMemberIndex(member);
        return users.listUsers(user -> user.getMemberIndex() == memberIndex);
    }

    private int getMemberIndex(@Nullable String member) {
        return member == null ? UserIds.NO_MEMBER : referenceData.requireMember(member);
    }

    private static int countAccounts(User user) {
        return user.accounts() == null ? 0 : user.accounts().size();
    }

    private static String describeOwner(@Nullable String member) {
        return member == null ? "the exchange" : "member " + Decimals.quote(member);
    }
}
