package io.tidemark.gateway.prefetch;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.tidemark.gateway.check.LoadShedder;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.CancelOrderDecoder;
import io.tidemark.protocol.wire.NewOrderDecoder;
import io.tidemark.protocol.wire.OrderAmendedDecoder;
import io.tidemark.protocol.wire.OrderFilledDecoder;
import io.tidemark.protocol.wire.OrderRemovedDecoder;
import io.tidemark.protocol.wire.ReplaceOrderDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.Side;
import io.tidemark.replication.entry.InputCursor;
import io.tidemark.replication.entry.WindowPrefetcher;
import org.agrona.DirectBuffer;

/**
 * Finds the orders and accounts that the next requests and engine reports will need, for {@link StateLoader}. It changes no state, and reads its few fields without decoders.
 * {@code journal/gateway-speed.md} has the gain.
 */
public final class Prefetcher extends WindowPrefetcher {
    private final StateLoader loader;
    private final LoadShedder shedder;

    // The rest of the batch at the cursor.
    private int requestOffset;
    private int batchEndOffset;

    public Prefetcher(StateLoader loader, LoadShedder shedder) {
        this.loader = loader;
        this.shedder = shedder;
    }

    @Override
    public void setInput(InputCursor input) {
        super.setInput(input);
        requestOffset = batchEndOffset;
    }

    /** Each request of a batch counts as an input. */
    @Override
    protected void fillWindow(InputCursor input) {
        DirectBuffer buffer = input.getBuffer();
        int inputCount = 0;
        while (inputCount < WINDOW_LENGTH) {
            if (requestOffset < batchEndOffset) {
                addRequest(buffer, requestOffset);
                requestOffset += Messages.getFixedLength(buffer, requestOffset);
                inputCount++;
            } else if (!input.moveToNext()) {
                return;
            } else if (!input.isCommand()) {
                addMessage(buffer, input.getOffset());
                inputCount++;
            } else if (Messages.getTemplateId(buffer, input.getOffset()) == RequestBatchDecoder.TEMPLATE_ID) {
                requestOffset = input.getOffset() + Messages.getFixedLength(buffer, input.getOffset());
                batchEndOffset = input.getEndOffset();
            }
        }
    }

    @Override
    protected void loadWindow() {
        loadedValues += loader.loadWindow();
    }

    private void addMessage(DirectBuffer buffer, int offset) {
        int body = offset + Messages.HEADER_LENGTH;
        int keyOffset = switch (Messages.getTemplateId(buffer, offset)) {
            case OrderRemovedDecoder.TEMPLATE_ID -> OrderRemovedDecoder.orderKeyEncodingOffset();
            case OrderFilledDecoder.TEMPLATE_ID -> OrderFilledDecoder.orderKeyEncodingOffset();
            case OrderAmendedDecoder.TEMPLATE_ID -> OrderAmendedDecoder.orderKeyEncodingOffset();
            default -> -1;
        };
        if (keyOffset >= 0) {
            loader.addReport(buffer.getLong(body + keyOffset, LITTLE_ENDIAN));
        }
    }

    private void addRequest(DirectBuffer buffer, int offset) {
        int body = offset + Messages.HEADER_LENGTH;
        switch (Messages.getTemplateId(buffer, offset)) {
            case NewOrderDecoder.TEMPLATE_ID -> {
                if (!shedder.isSheddingAll()) {
                    loader.addNewOrder(
                            buffer.getInt(body + NewOrderDecoder.accountEncodingOffset(), LITTLE_ENDIAN),
                            buffer.getLong(body + NewOrderDecoder.orderIdEncodingOffset(), LITTLE_ENDIAN),
                            buffer.getInt(body + NewOrderDecoder.contractEncodingOffset(), LITTLE_ENDIAN),
                            buffer.getByte(body + NewOrderDecoder.sideEncodingOffset()) == Side.BUY.value());
                }
            }
            case CancelOrderDecoder.TEMPLATE_ID ->
                loader.addCancel(
                        buffer.getInt(body + CancelOrderDecoder.accountEncodingOffset(), LITTLE_ENDIAN),
                        buffer.getLong(body + CancelOrderDecoder.orderIdEncodingOffset(), LITTLE_ENDIAN));
            case ReplaceOrderDecoder.TEMPLATE_ID ->
                loader.addReplace(
                        buffer.getInt(body + ReplaceOrderDecoder.accountEncodingOffset(), LITTLE_ENDIAN),
                        buffer.getLong(body + ReplaceOrderDecoder.orderIdEncodingOffset(), LITTLE_ENDIAN));
            default -> {}
        }
    }
}
