package io.tidemark.protocol.user;

import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.wire.UserNameDecoder;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The names of the users in a client's events. */
public final class UserNames {
    private final Int2ObjectHashMap<String> namesById = new Int2ObjectHashMap<>();

    public void addName(UserNameDecoder message) {
        namesById.put(UserIds.createId(message.member(), message.userNumber()), message.name());
    }

    /** Returns null for an event without a user, and {@code _N} for the user number N if the gateway no longer has its name. */
    public @Nullable String findName(int member, String memberName, short userNumber) {
        if (userNumber <= 0) {
            return userNumber == 0 ? memberName : null;
        }
        String name = namesById.get(UserIds.createId(member, userNumber));
        return name == null ? "_" + userNumber : name;
    }
}
