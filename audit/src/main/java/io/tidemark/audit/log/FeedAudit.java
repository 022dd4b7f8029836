package io.tidemark.audit.log;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.engine.Engine;
import io.tidemark.marks.MarkTable;
import io.tidemark.protocol.Messages;
import io.tidemark.protocol.Prices;
import io.tidemark.protocol.wire.CloseDayDecoder;
import io.tidemark.protocol.wire.DayClosedDecoder;
import io.tidemark.protocol.wire.LoggedFeedMarksDecoder;
import io.tidemark.protocol.wire.OperatorMarkDecoder;
import io.tidemark.protocol.wire.PriceBoundDecoder;
import io.tidemark.protocol.wire.ReferenceChangeDecoder;
import io.tidemark.protocol.wire.RequestBatchDecoder;
import io.tidemark.reference.ReferenceData;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;

/** Checks that the marks of a product with an outside feed move only in an entry with a batch, an operator's change or a settlement. */
final class FeedAudit {
    private final Engine engine;

    /** By owned contract with a feed, as of the previous entry. */
    private final Map<Integer, Long> marks = new TreeMap<>();

    private boolean hasCause;

    FeedAudit(Engine engine) {
        this.engine = engine;
    }

    /** Receives the engine's commands, and the messages that it sends and receives. */
    void observeMessage(DirectBuffer buffer, int offset) {
        hasCause |= switch (Messages.getTemplateId(buffer, offset)) {
            case LoggedFeedMarksDecoder.TEMPLATE_ID,
                    RequestBatchDecoder.TEMPLATE_ID,
                    OperatorMarkDecoder.TEMPLATE_ID,
                    PriceBoundDecoder.TEMPLATE_ID,
                    ReferenceChangeDecoder.TEMPLATE_ID,
                    CloseDayDecoder.TEMPLATE_ID,
                    DayClosedDecoder.TEMPLATE_ID -> true;
            default -> false;
        };
    }

    void endEntry() {
        ReferenceData data = engine.getReferenceData();
        MarkTable table = engine.getMarkTable();
        if (hasCause) {
            hasCause = false;
            marks.clear();
            IntStream.of(table.getOwnedContracts())
                    .filter(contract -> data.getProduct(
                                    data.getContract(contract).product())
                            .hasFeed())
                    .forEach(contract -> marks.put(contract, table.getPrices(contract).mark));
        }
        marks.forEach((contract, mark) -> {
            if (table.getPrices(contract).mark != mark) {
                throw new Violation(
                        AuditedPromise.FEED_MARKS,
                        "the mark of %s has moved from %s to %s"
                                .formatted(
                                        data.getContract(contract).name(),
                                        Prices.format(mark),
                                        Prices.format(table.getPrices(contract).mark)));
            }
        });
    }
}
