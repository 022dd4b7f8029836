package io.tidemark.protocol.admin;

import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.AccountSet;
import io.tidemark.protocol.user.User;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A user, without its token.
 *
 * @param member null for an operator or a read-only user
 * @param accounts null for all of the member's accounts
 * @param hasToken false if a restore has brought back a user whose token was revoked
 */
public record UserInfo(
        String name,
        AccessRole role,
        @Nullable String member,
        @Nullable List<String> accounts,
        boolean hasToken) {
    /** Omits the accounts from {@code accountCount} on, whose addition has not reached the group yet. */
    public static UserInfo create(User user, int accountCount, IntFunction<String> accountNames) {
        AccountSet accounts = user.accounts();
        return new UserInfo(
                user.name(),
                user.role(),
                user.member(),
                accounts == null
                        ? null
                        : accounts.streamAccounts()
                                .filter(account -> account < accountCount)
                                .mapToObj(accountNames)
                                .toList(),
                user.hasToken());
    }
}
