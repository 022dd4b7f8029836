package io.tidemark.ledger.change;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the recorded commands of members' users. When they are too many, the member with the most loses its oldest, so no member can
 * evict an operator's record, or that of a member with fewer.
 */
final class MemberCommandKeys {
    private final Map<String, Deque<String>> keysByMember = new TreeMap<>();
    private int keyCount;

    /** Returns the key that is evicted, or null. */
    @Nullable
    String addKey(String member, String key) {
        keysByMember.computeIfAbsent(member, unused -> new ArrayDeque<>()).addLast(key);
        if (keyCount < ChangeLog.MAX_RECORD_COUNT) {
            keyCount++;
            return null;
        }
        return Collections.max(keysByMember.values(), Comparator.comparingInt(Deque::size))
                .removeFirst();
    }

    Stream<String> streamKeys(String member) {
        return Stream.ofNullable(keysByMember.get(member)).flatMap(Deque::stream);
    }
}
