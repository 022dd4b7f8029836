package io.tidemark.protocol.admin;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Gives each member idempotency keys of its own, so that it can neither read nor take another's. A node logs the key {@code K} of a member's
 * user as {@code MEMBER K}, and no client's key has a space.
 */
public final class CommandKeys {
    private static final Pattern FORMAT = Pattern.compile("([A-Za-z0-9_.-]{1,32} )?[!-~]{1,128}");

    private CommandKeys() {}

    /** Returns the logged form of {@code key}, as a user of {@code member}, or of the exchange if that is null, has sent it. */
    public static String qualifyKey(@Nullable String member, String key) {
        if (findMember(key) != null) {
            throw createError(key);
        }
        return member == null ? key : member + " " + key;
    }

    /** Returns the member whose user has sent {@code loggedKey}, or null. */
    public static @Nullable String findMember(String loggedKey) {
        int separator = loggedKey.indexOf(' ');
        return separator < 0 ? null : loggedKey.substring(0, separator);
    }

    /** Returns {@code loggedKey} as a member's user sees it. That is empty for an operator's key. */
    public static String removeMember(String loggedKey) {
        int separator = loggedKey.indexOf(' ');
        return separator < 0 ? "" : loggedKey.substring(separator + 1);
    }

    static void checkLoggedKey(String loggedKey) {
        if (!FORMAT.matcher(loggedKey).matches()) {
            throw createError(loggedKey);
        }
    }

    private static InvalidInputException createError(String key) {
        return new InvalidInputException(
                "key " + Decimals.quote(key) + " must have 1 to 128 printable ASCII characters");
    }
}
