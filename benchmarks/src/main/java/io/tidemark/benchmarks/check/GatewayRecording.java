package io.tidemark.benchmarks.check;

import io.tidemark.margin.Exchange;
import io.tidemark.margin.ReferenceData;
import io.tidemark.simulation.Request;
import io.tidemark.simulation.TapeRequests;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * All that the busiest gateway of a workload applies: requests, engine reports, marks and allocations.
 *
 * @param firstSegmentEnd the offset in {@code entries} behind the first {@code segmentOrderCount} or more new orders
 * @param lastSegmentStart the offset before the last {@code segmentOrderCount} or more new orders
 */
record GatewayRecording(Exchange exchange, int gateway, InputLog entries, int firstSegmentEnd, int lastSegmentStart) {
    private static final long STEP_US = 1_000;

    /** Lets the gateways obtain their leases before the first order. */
    private static final long TAPE_START_US = 5 * STEP_US;

    private static final String EXCHANGE_FILE_NAME = "exchange.bin";
    private static final String ENTRIES_FILE_NAME = "entries.bin";

    /** Plays the workload through a whole exchange, and prints what the recording holds. */
    static GatewayRecording recordWorkload(Workload workload, int segmentOrderCount, PrintWriter output) {
        Tape tape = workload.tape();
        ReferenceData referenceData = workload.exchange().referenceData();
        int gateway = findBusiestGateway(tape, referenceData);
        LockstepExchange exchange = new LockstepExchange(workload.exchange(), gateway);
        NavigableMap<Integer, Integer> offsetsByOrderCount = new TreeMap<>();
        int orderCount = 0;
        int requestCount = 0;
        int row = 0;
        for (long nowUs = 0; row < tape.getRowCount(); nowUs += STEP_US) {
            for (; row < tape.getRowCount() && TAPE_START_US + tape.getTimeUs(row) <= nowUs; row++) {
                if (TapeRequests.createRequest(tape, row, referenceData) instanceof Request.OrderRequest request) {
                    int homeGateway = referenceData.getAccountGateway(request.account());
                    exchange.addRequest(homeGateway, request);
                    requestCount += homeGateway == gateway ? 1 : 0;
                    orderCount += homeGateway == gateway && request instanceof Request.NewOrder ? 1 : 0;
                }
            }
            exchange.runStep(TimeUnit.MICROSECONDS.toNanos(nowUs));
            offsetsByOrderCount.put(orderCount, exchange.getRecordedEntries().getLength());
        }
        output.printf(
                "Recorded %d requests of gateway %d: %s%n",
                requestCount, gateway, exchange.getRecordedGateway().getView().getCounters());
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
