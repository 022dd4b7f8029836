package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.escrow.policy.ResourceIds;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.simulated.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Account 4 is in no group, and starts with 12 long lots. Accounts 5 to 7 form group G, whose limit is 20 lots. */
class RegroupingTest extends ScriptedTest {
    private static final int ACCOUNT = COUNTERPARTY_ON_GATEWAY_0;
    private static final int PEER = FIRST_GROUP_ACCOUNT + 1;

    @BeforeEach
    void openPosition() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createSell(COUNTERPARTY, 12, "100"), createBuy(ACCOUNT, 12, "100"));
    }

    @Test
    void heldLotsMoveInAndOut() {
        var close = createClosingSell(ACCOUNT, 2, "120");
        assertSucceeds(close, createCommand(new Command.SetGroup("A4", "G")));

        assertThat(describeEvents(close)).containsExactly("accepted 2", "cancelled 2 account_regrouped");
        assertResponse(createBuy(PEER, 9, "90"), Reason.GROUP_POSITION_LIMIT);
        assertSucceeds(createBuy(PEER, 8, "90"));
        assertResponse(createBuy(ACCOUNT, 1, "90"), Reason.GROUP_POSITION_LIMIT);

        assertSucceeds(
                createCommand(new Command.SetGroup("A4", "H")), createBuy(PEER, 12, "90"), createBuy(ACCOUNT, 8, "90"));
        assertResponse(createBuy(ACCOUNT, 1, "90"), Reason.GROUP_POSITION_LIMIT);

        assertSucceeds(createCommand(new Command.SetGroup("A4", null)), createBuy(ACCOUNT, 30, "90"));
        assertThat(getHeldLots("G") + getHeldLots("H")).isZero();
    }

    @Test
    void lotsBeyondTheLimitCancelOpeningOrdersAndLetClosesPass() {
        assertSucceeds(createSell(COUNTERPARTY, 10, "100"), createBuy(PEER, 10, "100"));
        var order = createBuy(PEER, 5, "90");
        assertSucceeds(order);

        assertResponse(new SimulatedRequest.OperatorCommand("move", new Command.SetGroup("A4", "G")), Reason.NONE);
        exchange.waitUntilQuiescent();

        assertThat(exchange.getLedger(0).getChange("move").detail()).startsWith("positions exceed the limit on 1 side");
        assertThat(describeEvents(order)).containsExactly("accepted 5", "cancelled 5 group_position_limit");
        assertResponse(createBuy(PEER, 1, "90"), Reason.GROUP_POSITION_LIMIT);
        assertSucceeds(createBuy(0, 3, "100"), createClosingSell(ACCOUNT, 3, "100"), createBuy(PEER, 1, "90"));
        assertThat(getHeldLots("G")).isEqualTo(19);
    }

    @Test
    void fillInTransitCountsTowardTheNewGroup() {
        assertSucceeds(createBuy(ACCOUNT, 3, "99"));
        int shardGroup = exchange.getLayout().getShardGroup(1);
        exchange.getCluster().blockGroupLink(getEngineGroup(0), shardGroup);
        assertResponse(createSell(0, 3, "99"), Reason.NONE);

        Call move = exchange.sendRequest(createCommand(new Command.SetGroup("A4", "G")));
        runForMs(500);
        assertThat(move.isAnswered()).isFalse();
        assertResponse(createClosingSell(ACCOUNT, 1, "120"), Reason.ACCOUNT_REGROUPED);
        assertRejected(new Command.SetGroup("A4", "H"), "the group of account 'A4' is changing");
        assertRejected(new Command.Liquidate("A4", "C0", Side.SELL, 1, null), "the group of account 'A4' is changing");
        healFaults();

        assertThat(move.getReason()).isEqualTo(Reason.NONE);
        assertThat(getHeldLots("G")).isEqualTo(15);
    }

    @Test
    void lostGatewayIsNotAwaited() {
        assertSucceeds(createCommand(new Command.SetGroup("A4", "H")), createBuy(ACCOUNT, 2, "90"));
        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::crashProcess);

        assertResponse(createCommand(new Command.SetGroup("A4", "G")), Reason.NONE);
        exchange.getCluster().startStoppedNodes();
        runForMs(3_000);

        assertResponse(createBuy(ACCOUNT, 9, "90"), Reason.GROUP_POSITION_LIMIT);
        assertSucceeds(createBuy(ACCOUNT, 8, "90"));
    }

    @Test
    void killSwitchOfTheNewGroupApplies() {
        assertSucceeds(
                createCommand(new Command.SetKillSwitch(Scope.GROUP, "G", true)),
                createCommand(new Command.SetGroup("A4", "G")));

        assertResponse(createClosingSell(ACCOUNT, 1, "120"), Reason.KILL_SWITCH);
    }

    @Test
    void badInputNamesItsCause() {
        assertRejected(new Command.SetGroup("A9", "G"), "unknown account 'A9'");
        assertRejected(new Command.SetGroup("A4", "g"), "group 'g' differs from group 'G' only in letter case");
        assertRejected(new Command.SetGroup("A4", "a b"), "group");
        assertRejected(new Command.SetGroup("A4", null), "account 'A4' is already in no group");
        assertRejected(new Command.SetGroup("A5", "G"), "account 'A5' is already in group 'G'");
    }

    private long getHeldLots(String group) {
        int index = exchange.getReferenceData().requireGroup(group);
        return exchange.getPool(ResourceIds.getGroupLimit(index, 0, /* isLong= */ true))
                .getSettled();
    }
}
