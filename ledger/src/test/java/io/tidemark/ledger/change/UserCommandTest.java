package io.tidemark.ledger.change;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tidemark.ledger.TestCluster;
import io.tidemark.ledger.TestExchange;
import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.CommandKeys;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Permission;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserStore;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class UserCommandTest {
    private static final String NEW_HASH = Tokens.hashToken("new");

    private final TestExchange exchange = TestExchange.createDefault();
    private final TestCluster cluster = exchange.cluster;

    @BeforeEach
    void addUsers() {
        exchange.executeCommand(createAddition(null, "admin", AccessRole.OPERATOR, null));
        exchange.executeCommand(createAddition("SMALL", "alice", AccessRole.TRADER, List.of("S0")));
    }

    static Stream<Arguments> listInvalidCommands() {
        return Stream.of(
                Arguments.of(createAddition("NONE", "bob", AccessRole.TRADER, null), "unknown member 'NONE'"),
                Arguments.of(createAddition("SMALL", "a/b", AccessRole.TRADER, null), "user 'a/b' must have"),
                Arguments.of(createAddition("SMALL", "alice", AccessRole.VIEWER, null), "already has a user 'alice'"),
                Arguments.of(createAddition("SMALL", "SMALL", AccessRole.VIEWER, null), "already has a user 'SMALL'"),
                Arguments.of(createAddition("SMALL", "bob", AccessRole.MEMBER, null), "role member is not valid"),
                Arguments.of(createAddition("SMALL", "bob", AccessRole.OPERATOR, null), "role operator is not valid"),
                Arguments.of(createAddition(null, "bob", AccessRole.TRADER, null), "not valid without a member"),
                Arguments.of(
                        createAddition(null, "bob", AccessRole.READ_ONLY, List.of("S0")), "accounts requires a member"),
                Arguments.of(createAddition("SMALL", "bob", AccessRole.TRADER, List.of()), "the number of accounts"),
                Arguments.of(createAddition("SMALL", "bob", AccessRole.TRADER, List.of("S0", "L")), "no account 'L'"),
                Arguments.of(createAddition("LARGE", "alice", AccessRole.TRADER, null), "token_hash is in use"),
                Arguments.of(
                        new Command.ChangeUser("SMALL", "alice", null, null, null),
                        "one of role, accounts and all_accounts"),
                Arguments.of(new Command.ChangeUser("SMALL", "alice", null, List.of("S1"), true), "exclude each other"),
                Arguments.of(
                        new Command.ChangeUser("SMALL", "alice", AccessRole.RISK, null, null), "cannot have a list"),
                Arguments.of(
                        new Command.ChangeUser("SMALL", "alice", AccessRole.OPERATOR, null, true),
                        "role operator is not valid"),
                Arguments.of(
                        new Command.ChangeUser(null, "admin", AccessRole.READ_ONLY, null, null), "the last operator"),
                Arguments.of(new Command.RemoveUser(null, "admin"), "the last operator"),
                Arguments.of(new Command.RemoveUser("LARGE", "alice"), "member 'LARGE' has no user 'alice'"),
                Arguments.of(new Command.RemoveUser("SMALL", "SMALL"), "the member's own token"),
                Arguments.of(new Command.SetUserToken("SMALL", "alice", Tokens.EMPTY_TOKEN_HASH), "an empty token"),
                Arguments.of(new Command.SetUserToken("SMALL", "alice", "xyz"), "64 lower-case"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidCommands")
    void invalidCommandNamesItsCauseAndChangesNothing(Command command, String expectedCause) {
        long changeCount = cluster.getLedger(0).getUsers().getChangeCount();

        Change change = exchange.executeCommand(command);

        assertThat(change.status()).isEqualTo(Change.Status.REJECTED);
        assertThat(change.detail()).contains(expectedCause);
        assertThat(cluster.getLedger(0).getUsers().getChangeCount()).isEqualTo(changeCount);
    }

    @Test
    void changeKeepsWhatItOmits() {
        exchange.executeCommand(new Command.ChangeUser("SMALL", "alice", AccessRole.VIEWER, null, null));
        assertThat(listUsers("SMALL"))
                .containsExactly(new UserInfo("alice", AccessRole.VIEWER, "SMALL", List.of("S0"), true));

        exchange.executeCommand(new Command.ChangeUser("SMALL", "alice", null, null, true));
        assertThat(listUsers("SMALL")).containsExactly(new UserInfo("alice", AccessRole.VIEWER, "SMALL", null, true));
    }

    @Test
    void onlyAnAdditionCompletesWithoutAFencedGateway() {
        cluster.isolateGroup(2);
        cluster.runFor(Duration.ofSeconds(15));

        assertThat(exchange.executeCommand(createAddition("SMALL", "bob", AccessRole.TRADER, null))
                        .status())
                .isEqualTo(Change.Status.COMPLETED);
        List<Change> changes = Stream.<Command>of(
                        new Command.ChangeUser("SMALL", "bob", AccessRole.VIEWER, null, null),
                        new Command.SetUserToken("SMALL", "bob", NEW_HASH),
                        new Command.RemoveUser("SMALL", "alice"))
                .map(exchange::executeCommand)
                .toList();
        assertThat(changes).extracting(Change::detail).containsOnly("waiting for gateway-2");

        cluster.restoreSecondReplicas();
        cluster.healChannels();
        cluster.runFor(TestExchange.QUIESCENCE_DELAY);
        assertThat(changes)
                .extracting(change -> exchange.getChange(change.key()).status())
                .containsOnly(Change.Status.COMPLETED);
        assertThat(cluster.getGateway(2).getView().getUsers().listUsers(user -> user.member() != null))
                .singleElement()
                .returns(NEW_HASH, User::tokenHash)
                .returns(AccessRole.VIEWER, User::role);
    }

    @Test
    void stalledCommandsOfOneMemberBlockNoOtherKillSwitch() {
        cluster.isolateGroup(cluster.layout.getEngineGroup(0));
        for (int index = 0; index <= ChangeAuthority.MAX_MEMBER_ROLLOUT_COUNT; index++) {
            sendAsMember("SMALL", index, new Command.SetMemberKillSwitch("SMALL", "S0", true));
        }
        sendAsMember("LARGE", 0, new Command.SetMemberKillSwitch("LARGE", null, true));

        assertThat(exchange.getChange("SMALL " + ChangeAuthority.MAX_MEMBER_ROLLOUT_COUNT)
                        .detail())
                .contains("100 changes are in progress");
        assertThat(exchange.getChange("LARGE 0").status()).isEqualTo(Change.Status.IN_PROGRESS);
        assertThat(exchange.executeCommand(new Command.SetKillSwitch(Scope.MEMBER, "SMALL", true))
                        .status())
                .isEqualTo(Change.Status.IN_PROGRESS);
    }

    @Test
    void membersCommandsEvictOnlyItsOwnRecords() {
        sendAsMember("LARGE", 0, new Command.RemoveUser("LARGE", "none"));
        for (int index = 0; index <= ChangeLog.MAX_RECORD_COUNT; index++) {
            if (index == ChangeLog.MAX_RECORD_COUNT / 2) {
                cluster.restoreSecondReplicas();
            }
            sendAsMember("SMALL", index, new Command.RemoveUser("SMALL", "none"));
        }
        cluster.restoreSecondReplicas();

        assertThat(Stream.of("command-1", "LARGE 0", "SMALL 1", "SMALL 2")
                        .filter(key -> cluster.getLedger(0).findChange(key) != null))
                .containsExactly("command-1", "LARGE 0", "SMALL 2");
    }

    @Test
    void memberHasAMaximumOfUsersWhichAreListedInPages() {
        for (int index = 0; index < 2_000; index++) {
            exchange.sendCommand(createAddition("LARGE", "u" + index, AccessRole.VIEWER, null));
            cluster.runStep();
        }

        assertThat(exchange.executeCommand(createAddition("LARGE", "last", AccessRole.VIEWER, null))
                        .detail())
                .contains("2000 users");
        assertThat(listUsers("LARGE"))
                .extracting(UserInfo::name)
                .isEqualTo(
                        IntStream.range(0, 2_000).mapToObj(index -> "u" + index).toList());
        assertThat(listUsers(null)).hasSize(2_002);
    }

    @Test
    void checksOfAnOrderAllocateNothing() {
        UserStore users = cluster.getGateway(0).getView().getUsers();
        User alice = Objects.requireNonNull(users.findByTokenHash(Tokens.hashToken("alice")));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        int permittedCount = 0;
        long startByteCount = threads.getCurrentThreadAllocatedBytes();

        for (int account = 0; account < 100_000; account++) {
            permittedCount += Permission.TRADE.isGrantedTo(alice) && alice.hasAccount(account) ? 1 : 0;
            permittedCount += users.hasAccount(alice.id(), account) ? 1 : 0;
        }

        assertThat(threads.getCurrentThreadAllocatedBytes() - startByteCount).isLessThan(100_000);
        assertThat(permittedCount).isEqualTo(2);
    }

    private void sendAsMember(String member, int key, Command command) {
        exchange.sendCommand(new LedgerRequest.Submit(CommandKeys.qualifyKey(member, Integer.toString(key)), command));
    }

    private List<UserInfo> listUsers(@Nullable String member) {
        List<UserInfo> users = new ArrayList<>();
        for (Page.Cursor start = Page.Cursor.START; start != null; ) {
            Page<UserInfo> page = cluster.getLedger(0).listUsers(new LedgerRequest.ListUsers(member, start));
            users.addAll(page.rows());
            start = page.next();
        }
        return users;
    }

    private static Command createAddition(
            @Nullable String member, String name, AccessRole role, @Nullable List<String> accounts) {
        return new Command.AddUser(member, name, role, accounts, Tokens.hashToken(name));
    }
}
