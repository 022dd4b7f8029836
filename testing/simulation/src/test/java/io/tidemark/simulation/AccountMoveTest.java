package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.audit.promise.AuditedEvent;
import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Account 0 is on gateway 0, and starts with 4 long lots of contract 0, whose margin is $400 of its member's $1,000. */
class AccountMoveTest extends ScriptedTest {
    private static final int ACCOUNT = 0;
    private static final long FIRST_SEQUENCE_AFTER_LOSS = (1L << 46) + 1;

    @BeforeEach
    void openPosition() {
        exchange.enableSnapshotChecks();
        assertSucceeds(createSell(COUNTERPARTY, 4, "100"), createBuy(ACCOUNT, 4, "100"));
    }

    @Test
    void accountContinuesAtEachNextGateway() {
        var close = createClosingSell(ACCOUNT, 1, "104");
        assertSucceeds(close, createMove("A0", 1));

        assertThat(describeEvents(close)).containsExactly("accepted 1", "cancelled 1 account_moved");
        assertThat(exchange.getGateway(0).getView().listAccounts(MEMBER)).isEmpty();
        assertResponse(close, Reason.DUPLICATE_ORDER_ID);
        assertSucceeds(createBuy(COUNTERPARTY, 4, "100"), createClosingSell(ACCOUNT, 3, "100"), createMove("A0", 0));
        assertResponse(createClosingSell(ACCOUNT, 2, "100"), Reason.INSUFFICIENT_POSITION);
        assertSucceeds(createClosingSell(ACCOUNT, 1, "100"));

        assertThat(listSequences()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L);
        assertWithdrawable("1000");
    }

    @Test
    void hedgeKeepsItsCredit() {
        assertSucceeds(
                createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 4, "100"),
                createOrder(ACCOUNT, 1, Side.SELL, Effect.OPEN, 4, "100"),
                createClosingSell(ACCOUNT, 2, "104"));
        assertFunds("200", "0");

        assertSucceeds(createMove("A0", 2));

        assertFunds("0", "0");
        assertSucceeds(createClosingSell(ACCOUNT, 3, "104"));
        assertFunds("300", "0");
    }

    @Test
    void fillInTransitMovesWithTheAccount() {
        assertSucceeds(createBuy(ACCOUNT, 2, "100"));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);
        assertResponse(createSell(COUNTERPARTY, 2, "100"), Reason.NONE);

        Call move = exchange.sendRequest(createMove("A0", 1));
        runForMs(500);
        Call repetition = exchange.sendRequest(createMove("A0", 1));

        assertResponse(createBuy(ACCOUNT, 1, "90"), Reason.ACCOUNT_MOVED);
        assertRejected(new Command.MoveAccount("A0", 2), "account 'A0' is moving to gateway 1");
        assertRejected(new Command.SetGroup("A0", "G"), "account 'A0' is moving to gateway 1");
        assertRejected(new Command.Liquidate("A0", "C0", Side.SELL, 1, null), "account 'A0' is moving to gateway 1");
        assertRejected(Command.Settle.createAtMarks(), "a move of accounts is in progress");
        assertThat(List.of(move, repetition)).noneMatch(Call::isAnswered);
        healFaults();
        assertThat(List.of(move, repetition)).extracting(Call::getReason).containsOnly(Reason.NONE);
        assertThat(getLongLots(1)).isEqualTo(6);
    }

    @Test
    void accountsLeaveALostGatewayWithTheFillsThatItLacks() {
        var order = createBuy(ACCOUNT, 2, "100");
        assertSucceeds(order);
        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::crashProcess);
        assertResponse(createSell(COUNTERPARTY, 1, "100"), Reason.NONE);

        assertResponse(new SimulatedRequest.OperatorCommand("move", new Command.MoveAllAccounts(0, 1)), Reason.NONE);

        assertThat(exchange.getLedger(0).getChange("move").detail()).startsWith("3 accounts from the lost gateway-0");
        assertThat(getLongLots(1)).isEqualTo(5);
        assertResponse(order, Reason.DUPLICATE_ORDER_ID);
        assertResponse(createBuy(COUNTERPARTY, 5, "100"), Reason.NONE);
        assertResponse(createClosingSell(ACCOUNT, 5, "100"), Reason.NONE);
        assertThat(listSequences()).contains(FIRST_SEQUENCE_AFTER_LOSS);

        exchange.getCluster().startStoppedNodes();
        assertResponse(createMove("A0", 0), Reason.NONE);
        exchange.waitUntilQuiescent();
        assertThat(getLongLots(0)).isZero();
        assertWithdrawable("1000");
    }

    @Test
    void accountTradesUntilItsOwnBatchMoves() {
        assertSucceeds(createCommand(new Command.AddAccounts(IntStream.range(0, 500)
                .mapToObj(index -> new Command.NewAccount("N" + index, "M1", 0, null))
                .toList())));
        int last = exchange.getReferenceData().requireAccount("N499");
        assertSucceeds(createBuy(ACCOUNT, 1, "90"));
        exchange.getCluster().blockGroupLink(getEngineGroup(0), 0);

        Call move =
                exchange.sendRequest(new SimulatedRequest.OperatorCommand("move", new Command.MoveAllAccounts(0, 1)));
        runForMs(500);

        assertResponse(createBuy(ACCOUNT, 1, "90"), Reason.ACCOUNT_MOVED);
        assertResponse(createClosingSell(last, 1, "100"), Reason.INSUFFICIENT_POSITION);
        assertRejected(new Command.MoveAccount("N499", 2), "account 'N499' is moving to gateway 1");
        healFaults();
        assertThat(move.getReason()).isEqualTo(Reason.NONE);
        assertThat(exchange.getLedger(0).getChange("move").detail()).startsWith("503 accounts from gateway-0");
        assertThat(exchange.getReferenceData().getAccountGateway(last)).isOne();
    }

    @Test
    void returningGatewayConfirmsNoOutdatedHedge() {
        assertSucceeds(createCommand(new Command.AddAccounts(List.of(new Command.NewAccount("H", "M1", 0, null)))));
        int account = exchange.getReferenceData().requireAccount("H");
        assertSucceeds(
                createSell(ACCOUNT + 1, 2, "100"),
                createBuy(account, 2, "100"),
                createOrder(ACCOUNT + 1, 1, Side.BUY, Effect.OPEN, 2, "100"),
                createOrder(account, 1, Side.SELL, Effect.OPEN, 2, "100"));
        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::crashProcess);
        assertResponse(createMove("H", 1), Reason.NONE);
        assertResponse(createBuy(COUNTERPARTY, 2, "100"), Reason.NONE);
        assertResponse(createClosingSell(account, 2, "100"), Reason.NONE);
        runForMs(500);
        long collected = exchange.getLedgerFunds(1).collected();

        // The gateway starts its next epoch with shard 1, and learns of the move only from shard 0.
        exchange.getCluster().blockGroupLink(exchange.getLayout().getShardGroup(0), 0);
        exchange.getCluster().startStoppedNodes();
        exchange.waitUntil(
                "the gateway is in its next epoch", () -> exchange.getGateway(0).getEpoch() == 1);
        runForMs(500);

        assertThat(exchange.getLedgerFunds(1).collected()).isEqualTo(collected);
        healFaults();
    }

    /** B950, B981. The move is the only confirmation of the hedge, and the audit compares the figures after each entry. */
    @Test
    void moveEntryPublishesTheCreditOfAnUnconfirmedHedge() {
        assertSucceeds(createOrder(ACCOUNT, 1, Side.SELL, Effect.OPEN, 4, "100"));
        int engine = getEngineGroup(1);
        int shard = exchange.getLayout().getShardGroup(0);
        exchange.getCluster().blockGroupLink(0, engine);
        Call move = exchange.sendRequest(createMove("A0", 1));
        runForMs(500);
        exchange.getCluster().blockGroupLink(engine, 0);
        exchange.getCluster().blockGroupLink(engine, shard);
        assertResponse(createOrder(COUNTERPARTY, 1, Side.BUY, Effect.OPEN, 4, "100"), Reason.NONE);
        exchange.getCluster().blockGroupLink(shard, 0);

        // The reclaim of epoch 0 then confirms none of the account's fills.
        exchange.waitUntil(
                "the account is in epoch 1", () -> exchange.getLedger(0).getAccountEpoch(ACCOUNT) == 1);
        exchange.getCluster().healFaults();
        exchange.getCluster().blockGroupLink(0, shard);
        exchange.getCluster().blockGroupLink(shard, 0);
        exchange.waitUntil(
                "the account is at gateway 1",
                () -> exchange.getLedger(0).getReferenceData().getAccountGateway(ACCOUNT) == 1);

        assertThat(exchange.getLedgerFunds(MEMBER).collected()).isZero();
        healFaults();
        assertThat(move.getReason()).isEqualTo(Reason.NONE);
    }

    @Test
    void unreachableTargetDisturbsNoOrder() {
        var close = createClosingSell(ACCOUNT, 1, "104");
        assertSucceeds(close);
        exchange.getCluster().getGroupNodes(1).forEach(SimulatedNode::crashProcess);

        assertRejected(new Command.MoveAccount("A0", 1), "timed out waiting for gateway-1; no account has moved");

        assertThat(describeEvents(close)).containsExactly("accepted 1");
        exchange.getCluster().startStoppedNodes();
        assertSucceeds(createMove("A0", 1));
    }

    @Test
    void killSwitchFollowsTheAccount() {
        assertSucceeds(createCommand(new Command.SetKillSwitch(Scope.MEMBER, "M2", true)), createMove("A6", 0));

        assertResponse(createBuy(FIRST_GROUP_ACCOUNT + 1, 1, "90"), Reason.KILL_SWITCH);
    }

    @Test
    void repetitionCompletesAndBadInputNamesItsCause() {
        assertSucceeds(createCommand(new Command.MoveAllAccounts(0, 1)));
        assertSucceeds(createCommand(new Command.MoveAllAccounts(0, 1)), createMove("A0", 1));

        assertThat(exchange.getReferenceData().getMoveCount(ACCOUNT)).isEqualTo(1);
        assertRejected(new Command.MoveAccount("A9", 1), "unknown account 'A9'");
        assertRejected(new Command.MoveAccount("A0", 3), "gateway");
        assertRejected(new Command.MoveAllAccounts(-1, 1), "source_gateway");
        assertRejected(new Command.MoveAllAccounts(1, 1), "source_gateway and gateway are both 1");
    }

    private SimulatedRequest createMove(String account, int gateway) {
        return createCommand(new Command.MoveAccount(account, gateway));
    }

    private long getLongLots(int gateway) {
        return exchange.getGateway(gateway).getView().getPositions().getLots(ACCOUNT, 0, /* longSide= */ true);
    }

    private List<Long> listSequences() {
        return exchange.getEvents().stream()
                .filter(event -> event.account() == ACCOUNT)
                .map(AuditedEvent::sequence)
                .toList();
    }
}
