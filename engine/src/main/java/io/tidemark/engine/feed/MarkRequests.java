package io.tidemark.engine.feed;

import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.request.RequestDeduplicator;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.LoggedActorDecoder;
import io.tidemark.protocol.wire.MarkChangeEncoder;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.protocol.wire.SetMarkDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Contract;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies the marks that operators send to the engine, once each, and reports them to the change history. */
public final class MarkRequests {
    private final RequestDeduplicator deduplicator = new RequestDeduplicator();
    private final int engineIndex;
    private final int historyGroup;
    private final Supplier<ReferenceData> referenceData;
    private final EngineMarks marks;
    private final MessageWriter writer;
    private final EngineListener listener;

    /** The sender of the next batch. */
    private String actor = "";

    public MarkRequests(
            int engineIndex,
            GroupLayout layout,
            Supplier<ReferenceData> referenceData,
            EngineMarks marks,
            MessageWriter writer,
            EngineListener listener) {
        this.engineIndex = engineIndex;
        this.referenceData = referenceData;
        this.marks = marks;
        this.writer = writer;
        this.listener = listener;
        historyGroup = layout.getShardGroup(LedgerRequest.AUTHORITY_SHARD);
    }

    public long getNextRequestId(long clientId) {
        return deduplicator.getNextRequestId(clientId);
    }

    public @Nullable Reason findResult(long clientId, long requestId) {
        return deduplicator.findResult(clientId, requestId);
    }

    public long getClientEvictionCount() {
        return deduplicator.getEvictionCount();
    }

    /** Applies a {@code LoggedActor} or a {@code RequestBatch}. */
    public void onCommand(DirectBuffer buffer, int offset, int length) {
        if (Messages.getTemplateId(buffer, offset) == LoggedActorDecoder.TEMPLATE_ID) {
            actor = Messages.wrapDecoder(new LoggedActorDecoder(), buffer, offset)
                    .actor();
            return;
        }
        long clientId =
                Messages.wrapDecoder(new RequestBatchDecoder(), buffer, offset).clientId();
        deduplicator.applyBatch(buffer, offset, length, (requestId, batch, requestOffset) -> {
            SetMarkDecoder request = Messages.wrapDecoder(new SetMarkDecoder(), batch, requestOffset);
            Reason reason = setMark(request);
            deduplicator.recordResult(clientId, requestId, reason);
            listener.onRequestResult(clientId, requestId, reason);
        });
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        deduplicator.writeSnapshot(output);
        output.writeUTF(actor);
    }

    public void readSnapshot(DataInput input) throws IOException {
        deduplicator.readSnapshot(input);
        actor = input.readUTF();
    }

    private Reason setMark(SetMarkDecoder request) {
        int contract = request.contract();
        long price = request.price();
        List<Contract> contracts = referenceData.get().getContracts();
        if (contract < 0
                || contract >= contracts.size()
                || contracts.get(contract).engine() != engineIndex) {
            return Reason.UNKNOWN_CONTRACT;
        }
        if (referenceData.get().isExpired(contract)) {
            return Reason.EXPIRED;
        }
        if (!contracts.get(contract).isValidMark(price)) {
            return Reason.INVALID_PRICE;
        }
        // The raw value, because the request is not validated and an unknown enum value would throw.
        if (request.allowOutsideLimitsRaw() != Flag.TRUE.value()
                && !contracts.get(contract).isWithinDailyLimits(price)) {
            return Reason.PRICE_LIMIT;
        }
        marks.submitMark(contract, price);
        writer.send(
                historyGroup,
                writer.begin(new MarkChangeEncoder())
                        .price(price)
                        .contract(contract)
                        .actor(actor));
        return Reason.NONE;
    }
}
