package io.tidemark.trail.file;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;

/** The events of {@code gateway} that it no longer retained when the recorder asked for them. Their times lie within the two Unix times. */
public record Gap(int gateway, long firstPosition, long eventCount, long fromTimeUs, long toTimeUs) {
    static final String HEADER = "gateway,first_position,event_count,from_time_us,to_time_us\n";

    /** Returns a sentence for a log or a warning. */
    public String describeLoss() {
        if (firstPosition == 0) {
            return "the trail lacks events of gateway %d before %s, which the gateway no longer retained at the recorder's first start"
                    .formatted(gateway, toInstant(toTimeUs));
        }
        return "the trail lacks %d events of gateway %d between %s and %s, which the gateway no longer retained"
                .formatted(eventCount, gateway, toInstant(fromTimeUs), toInstant(toTimeUs));
    }

    String formatLine() {
        return gateway + "," + firstPosition + "," + eventCount + "," + fromTimeUs + "," + toTimeUs + "\n";
    }

    static Gap parseLine(String line) {
        long[] fields = Stream.of(line.split(",")).mapToLong(Long::parseLong).toArray();
        return new Gap((int) fields[0], fields[1], fields[2], fields[3], fields[4]);
    }

    private static Instant toInstant(long timeUs) {
        return Instant.EPOCH.plus(timeUs, ChronoUnit.MICROS);
    }
}
