package io.tidemark.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.gateway.fix.FixTestConnection;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.BeginRecoveryEncoder;
import io.tidemark.protocol.wire.ReleaseAccountEncoder;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.model.Handover;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** B1000: a recovered gateway issues no id that its predecessor may have issued after the checkpoint. */
class RecoveredIdTest extends GatewayFixture {
    private static final long SKIPPED_COUNT = 1L << 32;

    @BeforeEach
    void beginRecovery() {
        skippedSequenceCount = SKIPPED_COUNT;
        applyCommand(Messages.encode(new BeginRecoveryEncoder(), command -> command.skippedNumberCount(SKIPPED_COUNT)));
    }

    @Test
    void fixOrderIdsAndLocalExecIdsSkipTheLostInterval() {
        FixTestConnection trader = new FixTestConnection(this, MEMBER, "TRADER").logOn("");

        trader.sendOrder("a", 5, "110");
        trader.sendOrder("a", 5, "110");

        trader.expectMessages("150=0|37=ACCOUNT:-268435457|17=ACCOUNT:4294967297", "150=8|17=#0:4294967297");
    }

    @Test
    void accountThatIsAddedAgainSkipsTheLostInterval() {
        int account = gateway.getReferenceData().getAccountCount();
        String member = gateway.getReferenceData().getMember(MEMBER).name();
        applyUpdates(new ReferenceUpdate.AddAccount("ADDED", member, 0, ""));

        sendOrder(account, 1, 1, 100);

        assertThat(getLastEvent().sequence()).isEqualTo(SKIPPED_COUNT + 1);
    }

    @Test
    void accountFromALostGatewaySkipsTheLostInterval() {
        Handover handover = Handover.createLost(/* range= */ 1, /* lastOrderId= */ 0);
        sendFromShard(
                new ReleaseAccountEncoder(), request -> request.moveNumber(1).account(REMOTE_ACCOUNT));
        applyUpdates(new ReferenceUpdate.SetAccountGateway(REMOTE_ACCOUNT, 0, handover));

        assertThat(view.getLastSequence(REMOTE_ACCOUNT)).isEqualTo(handover.lastSequence() + SKIPPED_COUNT);
    }
}
