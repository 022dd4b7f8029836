package io.tidemark.server.session;

import static io.tidemark.server.session.SimulatedServers.ALPHA_ACCOUNT;
import static io.tidemark.server.session.SimulatedServers.GATEWAY;
import static io.tidemark.server.session.SimulatedServers.LEDGER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.tidemark.protocol.admin.Change;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.ExchangeInfo.KillSwitchInfo;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.admin.Page;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.admin.UserInfo;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.protocol.wire.ErrorCode;
import io.tidemark.protocol.wire.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The risk users rita of ALPHA and boris of BETA. */
class RiskUserTest {
    private SimulatedServers servers;
    private TestClient trader;
    private int keyCount;

    @BeforeEach
    void addUsers(@TempDir Path directory) throws IOException {
        servers = new SimulatedServers(directory, Map.of("max_connections_per_member", "2"));
        servers.addUser("ALPHA", "rita", AccessRole.RISK);
        servers.addUser("BETA", "boris", AccessRole.RISK);
        trader = servers.openSession(GATEWAY, "ALPHA");
    }

    @ParameterizedTest
    @EnumSource(
            value = Scope.class,
            names = {"MEMBER", "ACCOUNT"})
    void eachLevelReleasesOnlyItsOwnBlock(Scope scope) {
        String account = scope == Scope.ACCOUNT ? "A1" : null;
        String id = scope == Scope.ACCOUNT ? "A1" : "ALPHA";
        assertThat(placeOrder()).isEqualTo(Reason.NONE);

        executeAs("rita", new Command.SetMemberKillSwitch("ALPHA", account, true));
        assertThat(trader.awaitEvents(2).get(1).reason()).isEqualTo(Reason.KILL_SWITCH);
        executeAs("admin", new Command.SetKillSwitch(scope, id, true));
        assertThat(listKillSwitches("rita"))
                .containsExactly(new KillSwitchInfo(scope, id, null), new KillSwitchInfo(scope, id, "ALPHA"));

        assertThat(executeAs("rita", new Command.SetMemberKillSwitch("ALPHA", account, false))
                        .detail())
                .isEqualTo("still blocked by the exchange's kill switch");
        assertThatThrownBy(() -> executeAs("rita", new Command.SetKillSwitch(scope, id, false)))
                .hasMessageContaining("role operator");
        assertThat(placeOrder()).isEqualTo(Reason.KILL_SWITCH);

        executeAs("rita", new Command.SetMemberKillSwitch("ALPHA", account, true));
        assertThat(executeAs("admin", new Command.SetKillSwitch(scope, id, false))
                        .detail())
                .isEqualTo("still blocked by the member's own kill switch");
        assertThat(placeOrder()).isEqualTo(Reason.KILL_SWITCH);

        assertThat(executeAs("admin", new Command.SetMemberKillSwitch("ALPHA", account, false))
                        .detail())
                .isEmpty();
        assertThat(placeOrder()).isEqualTo(Reason.NONE);
    }

    @Test
    void riskUserSeesOnlyTheSwitchesThatBlockItsMember() {
        executeAs(
                "admin",
                new Command.AddAccounts(List.of(
                        new Command.NewAccount("A3", "ALPHA", 0, "GA"),
                        new Command.NewAccount("B2", "BETA", 0, "GB"))));
        for (String party : List.of("GROUP GA", "GROUP GB", "MEMBER BETA", "ACCOUNT B1")) {
            executeAs(
                    "admin",
                    new Command.SetKillSwitch(Scope.valueOf(party.split(" ", 2)[0]), party.split(" ", 2)[1], true));
        }
        executeAs("boris", new Command.SetMemberKillSwitch("BETA", "B2", true));

        assertThat(listKillSwitches("rita")).containsExactly(new KillSwitchInfo(Scope.GROUP, "GA", null));
        assertThat(listKillSwitches("boris")).extracting(KillSwitchInfo::id).containsExactly("BETA", "GB", "B1", "B2");
    }

    @Test
    void anotherMembersAccountIsUnknown() {
        for (Command command : List.of(
                new Command.SetMemberKillSwitch("ALPHA", "B1", true),
                new Command.AddUser(
                        "ALPHA", "alice", AccessRole.TRADER, List.of("A1", "B1"), Tokens.hashToken("alice")))) {
            assertThat(executeAs("rita", command))
                    .extracting(Change::status, Change::detail)
                    .containsExactly(Change.Status.REJECTED, "member 'ALPHA' has no account 'B1'");
        }
    }

    @Test
    void eachMemberHasItsOwnKeysNamesAndHistory() {
        servers.executeCommand("admin", "same", new Command.SetHalt(null, false));
        executeAs("admin", new Command.SetKillSwitch(Scope.ACCOUNT, "A1", true));
        executeAs("admin", new Command.SetKillSwitch(Scope.ACCOUNT, "B1", true));
        executeAs("admin", new Command.RemoveUser("ALPHA", "unknown"));
        servers.executeCommand(
                "rita", "same", new Command.AddUser("ALPHA", "alice", AccessRole.VIEWER, null, Tokens.hashToken("a")));
        servers.executeCommand(
                "boris",
                "same",
                new Command.AddUser("BETA", "alice", AccessRole.TRADER, List.of("B1"), Tokens.hashToken("b")));

        assertThat(listChanges("rita"))
                .extracting(Change::actor, Change::key, Change::description, Change::status)
                .containsExactly(
                        tuple(
                                "ALPHA/rita",
                                "same",
                                "Add user ALPHA/alice as viewer of all accounts",
                                Change.Status.COMPLETED),
                        tuple("admin", "", "Engage the kill switch of account A1", Change.Status.COMPLETED),
                        tuple("admin", "", "Add user ALPHA/rita as risk of all accounts", Change.Status.COMPLETED));
        assertThat(listChanges("monitor"))
                .extracting(Change::actor, Change::key)
                .startsWith(tuple("BETA/boris", "BETA same"), tuple("ALPHA/rita", "ALPHA same"))
                .contains(tuple("admin", "same"));
        assertThat(servers.callGroup(LEDGER, "boris", new LedgerRequest.ListUsers("BETA", Page.Cursor.START))
                        .rows())
                .containsExactly(
                        new UserInfo("BETA", AccessRole.MEMBER, "BETA", null, true),
                        new UserInfo("boris", AccessRole.RISK, "BETA", null, true),
                        new UserInfo("alice", AccessRole.TRADER, "BETA", List.of("B1"), true));
        for (String user : List.of("rita", "admin")) {
            assertThatThrownBy(() -> servers.executeCommand(
                            user, "BETA same", new Command.SetMemberKillSwitch("ALPHA", null, true)))
                    .hasMessageContaining("key 'BETA same' must have");
        }
        assertThatThrownBy(() -> servers.callGroup(LEDGER, "rita", new LedgerRequest.GetChange("BETA same")))
                .hasMessageContaining("must have");
    }

    @Test
    void tradersCannotTakeTheRiskUsersConnections() {
        servers.addUser("ALPHA", "alice", AccessRole.TRADER);
        servers.openSession(GATEWAY, "alice");

        servers.logOn(servers.awaitLeader(GATEWAY), "alice")
                .assertClosedWith(ErrorCode.LIMIT_EXCEEDED, "max_connections_per_member");
        assertThat(servers.openSession(GATEWAY, "rita").connection.isLoggedOn()).isTrue();
    }

    private Change executeAs(String user, Command command) {
        return servers.executeCommand(user, "command-" + ++keyCount, command);
    }

    private Reason placeOrder() {
        int eventCount = trader.events.size();
        trader.sendOrders(ALPHA_ACCOUNT, 1);
        return trader.awaitEvents(eventCount + 1).get(eventCount).reason();
    }

    private List<KillSwitchInfo> listKillSwitches(String user) {
        return servers.callGroup(LEDGER, user, new LedgerRequest.ListKillSwitches());
    }

    private List<Change> listChanges(String user) {
        return servers.callGroup(LEDGER, user, new LedgerRequest.ListChanges(Long.MAX_VALUE, 100));
    }
}
