package io.tidemark.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.simulated.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The member's $20,000 equal its requirement, of which the new spread frees $16,000. */
class NewSpreadTest extends HedgedAccountTest {
    NewSpreadTest() {
        super("20000", positions -> positions.add(0, X1, 100, 0).add(0, Y, 0, 1));
    }

    @Test
    void creditIsNotLentBeforeTheGatewayOfItsAccountHasTheSpread() {
        exchange.enableSnapshotChecks();
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), 0);
        Call addition = exchange.sendRequest(createSpreadAddition());
        runForMs(300);

        assertResponse(createBuy(1, 50, "100"), Reason.INSUFFICIENT_FUNDS);
        healFaults();

        assertThat(addition.getReason()).isEqualTo(Reason.NONE);
        assertWithdrawable("16000");
    }

    @Test
    void closeUnderTheOldTermsStaysFundedWhileTheSpreadAwaitsAnEngine() {
        exchange.getCluster().blockGroupLink(getMemberShardGroup(), getEngineGroup(1));
        exchange.sendRequest(createSpreadAddition());
        runForMs(300);
        var close = createClose(X1, Side.SELL, 100, "101");

        assertResponse(createBuy(1, 150, "100"), Reason.INSUFFICIENT_FUNDS);
        assertResponse(close, Reason.NONE);
        healFaults();

        assertThat(describeEvents(close)).containsExactly("accepted 100");
        // A fill of one lot would break the whole spread.
        assertFunds("16000", "4000");
    }

    @Test
    void lostGatewayKeepsNoCreditOnceTheCommandIsComplete() {
        exchange.getCluster().getGroupNodes(0).forEach(SimulatedNode::crashProcess);
        Call addition = exchange.sendRequest(createSpreadAddition());
        runForMs(15_000);

        assertThat(addition.getReason()).isEqualTo(Reason.NONE);
        assertWithdrawable("16000");
    }

    private SimulatedRequest createSpreadAddition() {
        return createCommand(
                new Command.AddListings(List.of(), List.of(), List.of(new Command.NewSpread("P", 100, "Q", 1, 8_000))));
    }
}
