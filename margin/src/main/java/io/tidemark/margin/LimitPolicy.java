package io.tidemark.margin;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * The constants by which position limits are divided among gateways and engines. A cluster stores them with its opening
 * data, so a change of {@link #DEFAULT} leaves the meaning of existing logs as it is. The <em>room</em> of a limit is the
 * part that no position holds.
 *
 * @param openingEnginePercent the part of the room that a product's engines start with. The gateways share the rest. With
 *     0, three quarters go to the gateways and one stays at the ledger
 * @param minEnginePercent the part of the room below which the engines' reserve never falls
 * @param reserveFactor an engine's reserve is at least this multiple of its recent peak use
 * @param firstReportMissCount the misses after which an engine first reports the demand for a limit
 * @param maxReportMissCount that number doubles with each report, up to this one
 * @param reportIntervalMs the least time between two reports that misses cause
 * @param priorMissCount the weight of a gateway's present share against its reported misses
 * @param tolerancePercent a slice that is this close to its target is left alone
 */
public record LimitPolicy(
        int openingEnginePercent,
        int minEnginePercent,
        int reserveFactor,
        int firstReportMissCount,
        int maxReportMissCount,
        int reportIntervalMs,
        int priorMissCount,
        int tolerancePercent) {
    public static final LimitPolicy DEFAULT = new LimitPolicy(50, 25, 2, 16, 1024, 100, 2, 20);

    /** For a cluster that release 0.1.0 created, which stored none. These values must never change. */
    public static final LimitPolicy FIRST_RELEASE = new LimitPolicy(0, 25, 2, 16, 1_024, 100, 2, 20);

    void writeTo(DataOutput output) throws IOException {
        output.writeInt(openingEnginePercent);
        output.writeInt(minEnginePercent);
        output.writeInt(reserveFactor);
        output.writeInt(firstReportMissCount);
        output.writeInt(maxReportMissCount);
        output.writeInt(reportIntervalMs);
        output.writeInt(priorMissCount);
        output.writeInt(tolerancePercent);
    }

    static LimitPolicy readFrom(DataInput input) throws IOException {
        return new LimitPolicy(
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt(),
                input.readInt());
    }
}
