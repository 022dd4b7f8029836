package io.tidemark.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.net.FrameSink;
import io.tidemark.protocol.wire.AccountEventDecoder;
import io.tidemark.protocol.wire.AccountEventEncoder;
import io.tidemark.protocol.wire.EventBatchEncoder;
import io.tidemark.protocol.wire.EventType;
import io.tidemark.protocol.wire.Reason;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class EarlierClientSinkTest {
    private static final int EARLIER_EVENT_LENGTH = 85;

    @Test
    void eventsHaveTheLengthAndTheReasonsOfTheEarlierSchema() {
        var batch = new ExpandableArrayBuffer();
        Messages.wrapEncoder(new EventBatchEncoder(), batch, 0).nextPosition(2);
        int length = EventBatchWriter.HEADER_LENGTH;
        for (Reason reason : List.of(Reason.PRICE_BAND, Reason.HALTED)) {
            Messages.wrapEncoder(new AccountEventEncoder(), batch, length)
                    .eventType(EventType.REJECTED)
                    .reason(reason)
                    .timeUs(1);
            length += EventRing.EVENT_LENGTH;
        }
        List<Reason> reasons = new ArrayList<>();

        new EarlierClientSink(new FrameSink() {
                    @Override
                    public boolean canSend() {
                        return true;
                    }

                    @Override
                    public boolean send(DirectBuffer buffer, int offset, int frameLength) {
                        for (int start = EventBatchWriter.HEADER_LENGTH;
                                start < frameLength;
                                start += EARLIER_EVENT_LENGTH) {
                            assertThat(Messages.getFixedLength(buffer, offset + start))
                                    .isEqualTo(EARLIER_EVENT_LENGTH);
                            reasons.add(Messages.wrapDecoder(new AccountEventDecoder(), buffer, offset + start)
                                    .reason());
                        }
                        return true;
                    }
                })
                .send(batch, 0, length);

        assertThat(reasons).containsExactly(Reason.PRICE_LIMIT, Reason.HALTED);
    }
}
