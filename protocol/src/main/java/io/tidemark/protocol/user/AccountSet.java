package io.tidemark.protocol.user;

import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;

/** The indexes of a user's accounts. Immutable. */
public final class AccountSet {
    static final AccountSet EMPTY = new AccountSet(IntStream.empty());

    private final int[] sortedAccounts;
    private final IntHashSet accounts;

    public AccountSet(IntStream indexes) {
        sortedAccounts = indexes.sorted().distinct().toArray();
        accounts = new IntHashSet(2 * sortedAccounts.length);
        streamAccounts().forEach(accounts::add);
    }

    /** Takes constant time, and does not allocate. */
    public boolean containsAccount(int account) {
        return accounts.contains(account);
    }

    public int size() {
        return sortedAccounts.length;
    }

    /** Returns the indexes in ascending order. */
    public IntStream streamAccounts() {
        return IntStream.of(sortedAccounts);
    }
}
