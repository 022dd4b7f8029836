package io.tidemark.server.access;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.AccountSet;
import io.tidemark.protocol.user.User;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One user of each kind, and the names by which the tables of the authorization tests list them. */
public final class TestUsers {
    public static final String MEMBER = "M";

    /** A {@code limited} user has a list of accounts. */
    public static final Map<String, User> USERS_BY_NAME = Map.of(
            "operator",
            createUser(null, AccessRole.OPERATOR, null),
            "read_only",
            createUser(null, AccessRole.READ_ONLY, null),
            "price_feed",
            createUser(null, AccessRole.PRICE_FEED, null),
            "member",
            createUser(MEMBER, AccessRole.MEMBER, null),
            "trader",
            createUser(MEMBER, AccessRole.TRADER, null),
            "limited_trader",
            createUser(MEMBER, AccessRole.TRADER, new AccountSet(IntStream.of(0))),
            "risk",
            createUser(MEMBER, AccessRole.RISK, null),
            "viewer",
            createUser(MEMBER, AccessRole.VIEWER, null),
            "limited_viewer",
            createUser(MEMBER, AccessRole.VIEWER, new AccountSet(IntStream.of(0))));

    private TestUsers() {}

    /** Parses lines of the form {@code USERS | SUBJECT, SUBJECT}, and returns the users by subject. {@code all} stands for every user, and {@code readers} for all but the price feed. */
    public static Map<String, Set<String>> parseTable(String table) {
        Map<String, Set<String>> usersBySubject = new TreeMap<>();
        table.lines().forEach(line -> {
            String[] cells = line.split("\\|", 2);
            Set<String> users = switch (cells[0].strip()) {
                case "all" -> USERS_BY_NAME.keySet();
                case "readers" -> selectNames(user -> user.role() != AccessRole.PRICE_FEED);
                case "nobody" -> Set.of();
                default -> Set.of(cells[0].strip().split(" ", 0));
            };
            for (String subject : cells[1].split(",", 0)) {
                assertThat(usersBySubject.put(subject.strip(), users))
                        .as("an earlier row of %s", subject)
                        .isNull();
            }
        });
        return usersBySubject;
    }

    public static Set<String> selectNames(Predicate<User> filter) {
        return USERS_BY_NAME.keySet().stream()
                .filter(name -> filter.test(USERS_BY_NAME.get(name)))
                .collect(Collectors.toSet());
    }

    /** Returns those of {@code names} that belong to the exchange, which alone may reach another member. */
    public static Set<String> selectExchangeUsers(Set<String> names) {
        return names.stream()
                .filter(name -> USERS_BY_NAME.get(name).member() == null)
                .collect(Collectors.toSet());
    }

    private static User createUser(@Nullable String member, AccessRole role, @Nullable AccountSet accounts) {
        return new User(member == null ? UserIds.NO_MEMBER : 0, member, "caller", role, accounts, "hash");
    }
}
