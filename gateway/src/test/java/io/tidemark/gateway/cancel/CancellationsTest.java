package io.tidemark.gateway.cancel;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.Gateway;
import io.tidemark.gateway.GatewayFixture;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.ClientConnectedEncoder;
import io.tidemark.protocol.wire.ClientDisconnectedEncoder;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.KillSwitchEncoder;
import io.tidemark.protocol.wire.PartyType;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.ReduceFrozenEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.reference.ReferenceUpdate;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CancellationsTest extends GatewayFixture {
    private static final Duration GRACE_PERIOD = Duration.ofNanos(CancelOnDisconnect.GRACE_PERIOD_NS);

    @Test
    void shortfallCancelsOpeningOrdersNewestFirstUntilTheRestFits() {
        placeOrder(ACCOUNT, 1, 1, 100);
        placeOrder(GROUP_ACCOUNT, 2, 2, 100);
        placeOrder(ACCOUNT, 3, 3, 100);
        placeOrder(ACCOUNT, 4, 1, 100);
        sendSell(5, 1, Effect.CLOSE);
        placeOrder(OTHER_ACCOUNT, 6, 1, 100);

        reduceFrozen(30_00);
        reduceFrozen(30_00);
        runEngine();

        expectEvents("cancelled 4 x1 10.00 shortfall", "cancelled 3 x3 30.00 shortfall");
    }

    @Test
    void shortfallDoesNotCountAnOrderThatIsBeingCancelled() {
        placeOrder(ACCOUNT, 1, 5, 100);
        placeOrder(ACCOUNT, 2, 2, 100);
        sendCancel(ACCOUNT, 1);

        reduceFrozen(20_00);
        runEngine();

        expectEvents("cancelled 1 x5 50.00 cancel_requested");
    }

    @Test
    void massCancelSelectsByAccountContractAndSide() {
        sendOrder(ACCOUNT, 1, 1, 100);
        sendOrder(ACCOUNT, 2, 1, 100, order -> order.contract(LIMITED));
        sendSell(3, 1, Effect.CLOSE);
        sendOrder(GROUP_ACCOUNT, 4, 1, 100);
        placeOrder(OTHER_ACCOUNT, 5, 1, 100);

        sendMassCancel(MEMBER, -1, LIMITED, Side.NULL_VAL);
        sendMassCancel(MEMBER, ACCOUNT, -1, Side.NULL_VAL);
        sendMassCancel(MEMBER, -1, -1, Side.SELL);
        sendMassCancel(MEMBER, -1, -1, Side.NULL_VAL);
        runEngine();
        runEngine();

        expectEvents(
                "cancelled 2 x1 1.00 cancel_requested",
                "cancelled 1 x1 10.00 cancel_requested",
                "cancelled 3 x1 0.00 cancel_requested",
                "cancelled 4 x1 10.00 cancel_requested");
        assertThat(results.values()).hasSize(4).containsOnly(Reason.NONE);
    }

    @Test
    void massCancelIsConfirmedOnlyOnceTheEngineHasItsRemovals() {
        placeOrder(ACCOUNT, 1, 1, 100);
        sendCancel(ACCOUNT, 1);

        long selectingRequestId = sendMassCancel(MEMBER, -1, -1, Side.BUY);
        long emptyRequestId = sendMassCancel(MEMBER, -1, -1, Side.SELL);
        applyEntry(Gateway::onLeaderChange);

        assertThat(results).containsOnlyKeys(emptyRequestId);
        runEngine();
        assertThat(results).containsEntry(selectingRequestId, Reason.NONE);
    }

    @Test
    void invalidMassCancelCancelsNothing() {
        placeOrder(OTHER_ACCOUNT, 1, 1, 100);

        long foreignAccountRequestId = sendMassCancel(MEMBER, OTHER_ACCOUNT, -1, Side.NULL_VAL);
        long unknownContractRequestId = sendMassCancel(OTHER_MEMBER, -1, 7, Side.NULL_VAL);
        runEngine();

        expectEvents();
        assertThat(results)
                .isEqualTo(Map.of(
                        foreignAccountRequestId,
                        Reason.UNKNOWN_ACCOUNT,
                        unknownContractRequestId,
                        Reason.UNKNOWN_CONTRACT));
    }

    @Test
    void killSwitchCancelsLiveAndParkedOrdersAndBlocksUntilReleased() {
        placeOrder(OTHER_ACCOUNT, 1, 1, 100);
        placeOrder(ACCOUNT, 2, 1, 100);
        sendReplace(ACCOUNT, 2, 80, 100);
        sendOrder(ACCOUNT, 3, 1, 100);

        setKillSwitch(PartyType.MEMBER, MEMBER, Flag.TRUE);
        sendSell(4, 1, Effect.CLOSE);
        runEngine();
        setKillSwitch(PartyType.MEMBER, MEMBER, Flag.FALSE);
        sendSell(5, 1, Effect.CLOSE);

        expectEvents(
                "replace_rejected 2 kill_switch",
                "rejected 3 kill_switch",
                "rejected 4 kill_switch",
                "cancelled 2 x1 10.00 kill_switch",
                "accepted 5 x1 0.00");
    }

    @Test
    void killSwitchOfAGroupSpansMembersAndCoversAccountsAddedLater() {
        setKillSwitch(PartyType.GROUP, 0, Flag.TRUE);
        applyUpdates(new ReferenceUpdate.AddAccount("NEW", "MEMBER", 0, "GROUP"));

        sendOrder(OTHER_ACCOUNT, 1, 1, 100);
        sendOrder(gateway.getReferenceData().requireAccount("NEW"), 2, 1, 100);
        sendOrder(ACCOUNT, 3, 1, 100);

        expectEvents("rejected 1 kill_switch", "rejected 2 kill_switch", "accepted 3 x1 10.00");
    }

    @Test
    void disconnectCancelsTheOrdersOfThatClientOnly() {
        connectClient();
        placeOrder(ACCOUNT, 1, 1, 100);
        sendOrder(GROUP_ACCOUNT, 2, 80, 100);
        clientId = 2 * CLIENT_ID;
        sendOrder(ACCOUNT, 3, 1, 100);

        disconnectClient();
        runEngine();

        expectEvents("accepted 3 x1 10.00", "rejected 2 disconnected", "cancelled 1 x1 10.00 disconnected");
    }

    @Test
    void clientThatDoesNotReturnAfterAFailoverLosesItsOrders() {
        connectClient();
        placeOrder(ACCOUNT, 1, 1, 100);

        applyEntry(Gateway::onLeaderChange);
        advanceTime(GRACE_PERIOD.minusNanos(1));
        assertThat(engine.listUnreadTemplateIds()).isEmpty();
        advanceTime(Duration.ofNanos(1));
        runEngine();

        expectEvents("cancelled 1 x1 10.00 disconnected");
    }

    @Test
    void gracePeriodContinuesAcrossElectionsAndExcludesTheTimeWithoutALeader() {
        connectClient();
        placeOrder(ACCOUNT, 1, 1, 100);

        for (int count = 0; count < 4; count++) {
            nowNs += Duration.ofSeconds(2).toNanos();
            applyEntry(Gateway::onLeaderChange);
            advanceTime(GRACE_PERIOD.dividedBy(4).minusNanos(1));
            applyEntry(replica -> {});
        }
        assertThat(engine.listUnreadTemplateIds()).isEmpty();
        advanceTime(Duration.ofNanos(4));
        runEngine();

        expectEvents("cancelled 1 x1 10.00 disconnected");
    }

    @Test
    void clientThatReturnsBetweenElectionsGetsAFullGracePeriod() {
        connectClient();
        placeOrder(ACCOUNT, 1, 1, 100);

        for (int count = 0; count < 2; count++) {
            applyEntry(Gateway::onLeaderChange);
            advanceTime(GRACE_PERIOD.minusNanos(1));
            connectClient();
        }
        runEngine();

        expectEvents();
    }

    @Test
    void clientThatReturnsAfterAFailoverKeepsItsOrders() {
        connectClient();
        placeOrder(ACCOUNT, 1, 1, 100);

        applyEntry(Gateway::onLeaderChange);
        connectClient();
        advanceTime(GRACE_PERIOD);
        runEngine();

        expectEvents();
    }

    @Test
    void disconnectRightAfterAScanWaitsAndSparesTheOrdersOfTheNextConnection() {
        connectClient();
        placeOrder(ACCOUNT, 1, 1, 100);
        disconnectClient();
        connectClient();
        placeOrder(ACCOUNT, 2, 1, 100);
        disconnectClient();
        connectClient();
        placeOrder(ACCOUNT, 3, 1, 100);
        assertThat(engine.listUnreadTemplateIds()).hasSize(1);

        advanceTime(Duration.ofNanos(CancelOnDisconnect.SCAN_PAUSE_PER_ORDER_NS));
        runEngine();

        expectEvents("cancelled 1 x1 10.00 disconnected", "cancelled 2 x1 10.00 disconnected");
    }

    private void disconnectClient() {
        applyCommand(Messages.encode(new ClientDisconnectedEncoder(), command -> command.clientId(CLIENT_ID)));
    }

    private void connectClient() {
        applyCommand(Messages.encode(new ClientConnectedEncoder(), command -> command.clientId(CLIENT_ID)));
    }

    private void reduceFrozen(long maxFrozen) {
        sendFromShard(new ReduceFrozenEncoder(), target -> target.member(MEMBER).maxFrozen(maxFrozen));
    }

    private void setKillSwitch(PartyType partyType, int party, Flag engaged) {
        sendFromShard(
                new KillSwitchEncoder(),
                message -> message.partyType(partyType).party(party).engaged(engaged));
    }
}
