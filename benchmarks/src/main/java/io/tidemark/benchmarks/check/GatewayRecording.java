package io.tidemark.benchmarks.check;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.workload.generate.Workload;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * All that the busiest gateway of a workload applies: requests, engine reports, marks and allocations.
 *
 * @param firstSegmentEnd the offset in {@code entries} behind the first {@code segmentOrderCount} or more new orders
 * @param lastSegmentStart the offset before the last {@code segmentOrderCount} or more new orders
 */
record GatewayRecording(Exchange exchange, int gateway, InputLog entries, int firstSegmentEnd, int lastSegmentStart) {
    private static final long STEP_US = 1_000;

    private static final String EXCHANGE_FILE_NAME = "exchange.bin";
    private static final String ENTRIES_FILE_NAME = "entries.bin";

    /** Plays the workload through a whole exchange, and prints what the recording holds. */
    static GatewayRecording recordWorkload(Workload workload, int segmentOrderCount, PrintWriter output) {
        int gateway = findBusiestGateway(workload.tape(), workload.exchange().referenceData());
        var exchange = new LockstepExchange(new StateMachineFactory(workload.exchange()), gateway);
        NavigableMap<Integer, Integer> offsetsByOrderCount = new TreeMap<>();
        exchange.playWorkload(
                workload,
                STEP_US,
                count -> offsetsByOrderCount.put(
                        count, exchange.getRecordedEntries().getLength()));
        int orderCount = offsetsByOrderCount.lastKey();
        output.printf(
                "Recorded gateway %d: %s%n",
                gateway, exchange.getRecordedGateway().getView().getCounters());
        return new GatewayRecording(
                workload.exchange(),
                gateway,
                exchange.getRecordedEntries(),
                offsetsByOrderCount.ceilingEntry(segmentOrderCount).getValue(),
                offsetsByOrderCount.floorEntry(orderCount - segmentOrderCount).getValue());
    }

    void writeTo(Path directory) throws IOException {
        Files.createDirectories(directory);
        exchange.writeBinaryFile(directory.resolve(EXCHANGE_FILE_NAME));
        try (var output = new DataOutputStream(Files.newOutputStream(directory.resolve(ENTRIES_FILE_NAME)))) {
            output.writeInt(gateway);
            output.writeInt(firstSegmentEnd);
            output.writeInt(lastSegmentStart);
            output.write(entries.toByteArray());
        }
    }

    static GatewayRecording readFrom(Path directory) throws IOException {
        Exchange exchange = Exchange.readBinaryFile(directory.resolve(EXCHANGE_FILE_NAME));
        try (var input = new DataInputStream(Files.newInputStream(directory.resolve(ENTRIES_FILE_NAME)))) {
            int gateway = input.readInt();
            int firstSegmentEnd = input.readInt();
            int lastSegmentStart = input.readInt();
            return new GatewayRecording(
                    exchange, gateway, new InputLog(input.readAllBytes()), firstSegmentEnd, lastSegmentStart);
        }
    }

    private static int findBusiestGateway(Tape tape, ReferenceData referenceData) {
        int[] orderCounts = new int[referenceData.getGatewayCount()];
        for (int row = 0; row < tape.getRowCount(); row++) {
            if (tape.getAction(row) == Action.NEW) {
                orderCounts[referenceData.getAccountGateway(tape.getAccount(row))]++;
            }
        }
        return IntStream.range(0, orderCounts.length)
                .boxed()
                .max(Comparator.comparingInt(gateway -> orderCounts[gateway]))
                .orElseThrow();
    }
}
