package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Role;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.simulated.SimulatedNode;
import io.tidemark.simulation.check.RandomSetting;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Fences and operators' changes while a whole group is stopped or cut off. */
class LostGroupTest extends ScriptedTest {

    private static final String TOKEN_HASH = "0123456789abcdef".repeat(4);
    private static final String OTHER_TOKEN_HASH = "fedcba9876543210".repeat(4);

    /** Belongs to member M1 and gateway 2. Shard 1 owns the member, so its credit does not depend on shard 0. */
    private static final int SHARD_1_ACCOUNT = COUNTERPARTY;

    enum Partition {
        TOTAL,
        CANNOT_SEND,
        CANNOT_RECEIVE,
        FROM_GATEWAYS_ONLY
    }

    @Test
    void gatewayWithoutLoanIsFencedAndSettlementCompletes() {
        assertSucceeds(createBuy(0, 2, "100"), createSell(COUNTERPARTY, 2, "100"));
        stopGroup(0);
        runForMs(12_000);
        healFaults();
        runForMs(1000);
        assertSucceeds(createClosingSell(0, 2, "110"));

        stopGroup(0);
        runForMs(11_000);
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();

        assertCompletesAtOnce(createSettlement());
        assertCompletesAtOnce(new Command.SetMark("C0", createBuy(0, 1, "101").price()));
    }

    @Test
    void gatewayRestsNoOrderInAnEpochThatNoShardKnows() {
        assertSucceeds(createBuy(0, 2, "100"), createSell(COUNTERPARTY, 2, "100"));
        exchange.getLayout().listGroups(Role.LEDGER).forEach(shard -> blockLinks(0, shard));
        exchange.waitUntil("gateway 0 is fenced", () -> exchange.getGateway(0).getEpoch() == 1);

        assertResponse(createClosingSell(0, 2, "110"), Reason.CREDIT_UNAVAILABLE);

        healFaults();
        runForMs(100);
        assertResponse(createClosingSell(0, 2, "110"), Reason.NONE);
    }

    @ParameterizedTest
    @EnumSource(names = {"ENGINE", "LEDGER"})
    void stoppedGroupDelaysNoSettingAtTheOthers(Role role) {
        stopGroup(exchange.getLayout().listGroups(role).max().orElseThrow());
        List<Call> changes = sendCommands(
                new Command.AddAccounts(List.of(new Command.NewAccount("NEW", "M0", 0, null))),
                new Command.SetPositionLimit(Scope.MEMBER, "M0", "P", 40),
                new Command.SetMemberToken("M0", TOKEN_HASH),
                new Command.SetMaxOrderQuantity("P", 2),
                new Command.SetMarginRate("P", 2000));
        runForMs(100);

        assertThat(RandomSetting.findTokenHash(exchange.getGateway(0).getView(), exchange.getReferenceData(), "M0"))
                .isEqualTo(TOKEN_HASH);
        assertResponse(createBuy(0, 3, "100"), Reason.MAX_ORDER_SIZE);
        assertResponse(createBuy(0, 1, "100"), Reason.NONE);
        assertFunds("200", "0");
        assertThat(changes).noneMatch(Call::isAnswered);

        healFaults();
        assertThat(changes).extracting(Call::getReason).containsOnly(Reason.NONE);
    }

    @Test
    void replacedTokenDoesNotOvertakeTheAdditionOfItsMember() {
        stopGroup(getEngineGroup(1));
        sendCommands(new Command.AddMember("NEW", TOKEN_HASH), new Command.SetMemberToken("NEW", OTHER_TOKEN_HASH));
        runForMs(100);
        healFaults();

        assertThat(RandomSetting.findTokenHash(exchange.getGateway(0).getView(), exchange.getReferenceData(), "NEW"))
                .isEqualTo(OTHER_TOKEN_HASH);
    }

    @ParameterizedTest
    @EnumSource(names = {"OPEN", "CLOSE"})
    void returningGatewayAcceptsNoOrderUntilItHasTheCompletedChanges(Effect effect) {
        assertSucceeds(createBuy(0, 5, "100"), createSell(SHARD_1_ACCOUNT, 5, "100"));
        stopGroup(2);
        assertResponse(createCommand(new Command.SetMaxOrderQuantity("P", 2)), Reason.NONE);
        exchange.getCluster().getGroupNodes(getMemberShardGroup()).forEach(SimulatedNode::pauseProcess);
        exchange.getCluster().startStoppedNodes();
        runForMs(3000);

        assertResponse(createOrder(SHARD_1_ACCOUNT, 0, Side.BUY, effect, 5, "90"), Reason.CREDIT_UNAVAILABLE);

        healFaults();
        runForMs(100);
        assertResponse(createOrder(SHARD_1_ACCOUNT, 0, Side.BUY, effect, 5, "90"), Reason.MAX_ORDER_SIZE);
        assertResponse(createOrder(SHARD_1_ACCOUNT, 0, Side.BUY, effect, 2, "90"), Reason.NONE);
    }

    @Test
    void orderSentWithReplacedTokenDoesNotWaitForTheLeaseAndPass() {
        stopGroup(2);
        Call change = exchange.sendRequest(createCommand(new Command.SetMemberToken("M1", TOKEN_HASH)));
        runForMs(12_000);
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 2);
        exchange.getCluster().startStoppedNodes();
        exchange.waitUntil("gateway 2 is fenced", () -> exchange.getGateway(2).getEpoch() == 1);
        Call order = exchange.sendRequest(createBuy(SHARD_1_ACCOUNT, 1, "90"));
        runForMs(10);
        healFaults();

        assertThat(order.getReason()).isEqualTo(Reason.CREDIT_UNAVAILABLE);
        assertThat(change.getReason()).isEqualTo(Reason.NONE);
    }

    @Test
    void replacementOfATokenAwaitsAFencedGatewayAndDelaysNoOtherCommand() {
        stopGroup(2);
        Call change = exchange.sendRequest(createCommand(new Command.SetMemberToken("M1", TOKEN_HASH)));
        runForMs(12_000);
        assertCompletesAtOnce(new Command.AddMember("NEW", OTHER_TOKEN_HASH));

        assertThat(RandomSetting.findTokenHash(exchange.getGateway(0).getView(), exchange.getReferenceData(), "M1"))
                .isEqualTo(TOKEN_HASH);
        assertThat(change.isAnswered()).isFalse();

        healFaults();
        assertThat(change.getReason()).isEqualTo(Reason.NONE);
    }

    @ParameterizedTest
    @EnumSource
    void shardThatWasCutOffFencesNoGateway(Partition partition) {
        assertSucceeds(createBuy(0, 1, "90"), createBuy(1, 1, "90"), createBuy(2, 1, "90"));
        int shard = getMemberShardGroup();
        IntStream others =
                IntStream.range(0, exchange.getLayout().getGroupCount()).filter(group -> group != shard);
        switch (partition) {
            case TOTAL -> others.forEach(group -> blockLinks(shard, group));
            case CANNOT_SEND -> others.forEach(group -> exchange.getCluster().blockGroupLink(shard, group));
            case CANNOT_RECEIVE -> others.forEach(group -> exchange.getCluster().blockGroupLink(group, shard));
            case FROM_GATEWAYS_ONLY ->
                exchange.getLayout().listGroups(Role.GATEWAY).forEach(gateway -> blockLinks(shard, gateway));
        }
        runForMs(75_000);
        healFaults();
        runForMs(20_000);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isEqualTo(3);
    }

    @Test
    void shardForwardsFenceToEngineThatItsSenderCannotReach() {
        assertSucceeds(createOrder(0, 1, Side.BUY, Effect.OPEN, 5, "100"));
        int otherShard = getMemberShardGroup() + 1;
        blockLinks(otherShard, getEngineGroup(1));
        blockLinks(otherShard, 0);
        runForMs(5000);
        stopGroup(0);
        runForMs(12_000);

        assertThat(exchange.getEngine(1).getLiveOrderCount()).isZero();
        assertWithdrawable("1000");
    }

    @Test
    void shardReclaimsEpochThatWasFencedByShardWithoutEngines() {
        assertSucceeds(createBuy(0, 5, "100"));
        int otherShard = getMemberShardGroup() + 1;
        exchange.getLayout().listGroups(Role.ENGINE).forEach(engine -> blockLinks(otherShard, engine));
        exchange.getCluster().blockGroupLink(0, otherShard);
        runForMs(15_000);
        exchange.getCluster().healFaults();
        exchange.getLayout().listGroups(Role.ENGINE).forEach(engine -> blockLinks(otherShard, engine));
        runForMs(15_000);

        assertThat(exchange.getGateway(0).getEpoch()).isOne();
        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
        assertWithdrawable("1000");
    }

    @Test
    void resumedShardsFenceNoGatewayThatReturnedDuringTheirPause() {
        assertSucceeds(createBuy(0, 1, "90"));
        stopGroup(0);
        runForMs(7900);
        exchange.getLayout()
                .listGroups(Role.LEDGER)
                .forEach(shard -> exchange.getCluster().getGroupNodes(shard).forEach(SimulatedNode::pauseProcess));
        startGroup(0);
        exchange.getLayout().listGroups(Role.LEDGER).forEach(shard -> blockLinks(0, shard));
        runForMs(8000);
        exchange.getCluster().getNodes().forEach(SimulatedNode::resumeProcess);
        runForMs(500);
        healFaults();
        runForMs(5000);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isOne();
    }

    @Test
    void shardsFenceWhenEveryGatewayIsLost() {
        assertSucceeds(createBuy(0, 1, "90"), createBuy(1, 1, "90"), createBuy(2, 1, "90"));
        exchange.getLayout().listGroups(Role.GATEWAY).forEach(this::stopGroup);
        runForMs(11_000);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void creditIsReclaimedTenSecondsAfterAnOutageOfTheShards(int lostGatewayCount) {
        assertSucceeds(createBuy(0, 5, "100"));
        IntStream.range(0, lostGatewayCount).forEach(this::stopGroup);
        exchange.getLayout().listGroups(Role.LEDGER).forEach(this::stopGroup);
        runForMs(12_000);
        exchange.getLayout().listGroups(Role.LEDGER).forEach(this::startGroup);

        Call withdrawal = exchange.sendRequest(createWithdrawal("1000"));
        runForMs(12_000);
        assertThat(withdrawal.getReason()).isEqualTo(Reason.NONE);
    }

    @Test
    void gatewayMayStartAMinuteAfterTheRestOfTheCluster() {
        assertSucceeds(createBuy(0, 5, "100"));
        exchange.runFor(Duration.ofMinutes(1));
        exchange.getCluster().getNodes().forEach(SimulatedNode::crashProcess);
        runForMs(12_000);
        exchange.getLayout().listGroups(Role.ENGINE).forEach(this::startGroup);
        runForMs(15_000);
        IntStream.range(1, exchange.getLayout().getGroupCount()).forEach(this::startGroup);
        exchange.runFor(Duration.ofMinutes(1));
        healFaults();
        runForMs(20_000);

        assertThat(exchange.getEngine(0).getLiveOrderCount()).isOne();
    }

    private static Command createSettlement() {
        return Command.Settle.createAtMarks();
    }

    private void assertCompletesAtOnce(Command command) {
        Call call = exchange.sendRequest(createCommand(command));
        runForMs(1000);
        assertThat(call.getReason()).isEqualTo(Reason.NONE);
    }

    private List<Call> sendCommands(Command... commands) {
        return List.of(commands).stream()
                .map(command -> exchange.sendRequest(createCommand(command)))
                .toList();
    }

    private void stopGroup(int group) {
        exchange.getCluster().getGroupNodes(group).forEach(SimulatedNode::crashProcess);
    }

    private void startGroup(int group) {
        exchange.getCluster().getGroupNodes(group).stream()
                .filter(node -> !node.isRunning())
                .forEach(SimulatedNode::startProcess);
    }

    private void blockLinks(int group, int otherGroup) {
        exchange.getCluster().blockGroupLink(group, otherGroup);
        exchange.getCluster().blockGroupLink(otherGroup, group);
    }
}
