package io.tidemark.engine.book;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.engine.EngineFixture;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.OrderCapacityEncoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import java.io.IOException;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class BookCapacityTest {
    @Test
    void loggedCapacitySurvivesASnapshotAndCancelsTheExcess() throws IOException {
        var fixture = new EngineFixture();
        byte[] command = Messages.encode(new OrderCapacityEncoder(), capacity -> capacity.maxOrderCount(3));
        fixture.engine.beginEntry(0, 0);
        fixture.engine.onCommand(new UnsafeBuffer(command), 0, command.length);
        fixture.engine.endEntry();
        fixture.restartFromSnapshot();

        for (int key = 1; key <= 3; key++) {
            fixture.placeOrder(key, EngineFixture.FUNDED_ACCOUNT, Side.BUY, 1, 100, TimeInForce.DAY);
        }

        assertThat(fixture.gatewayOutput).containsExactly("removed 3 overloaded");
    }
}
