package io.tidemark.server.monitoring;

import static java.net.HttpURLConnection.HTTP_OK;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.Release;
import io.tidemark.protocol.admin.Counters;
import io.tidemark.protocol.wire.Reason;
import io.tidemark.server.http.Response;
import io.tidemark.server.loop.LatencyHistogram;
import io.tidemark.server.monitoring.NodeMetrics.Sample;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

/** Writes a node's metrics, and those of its JVM, in the Prometheus text format. */
public final class PrometheusFormat {
    private static final String PREFIX = "tidemark_";
    private static final String COUNTER_SUFFIX = "_total";
    private static final String MICROSECONDS_SUFFIX = "_microseconds";

    private PrometheusFormat() {}

    public static Response formatMetrics(NodeMetrics metrics) throws IOException {
        MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
        snapshots.metricSnapshot(InfoSnapshot.builder()
                .name(PREFIX + "build")
                .help("The release that the node runs")
                .dataPoint(InfoDataPointSnapshot.builder()
                        .labels(Labels.of("version", Release.VERSION))
                        .build())
                .build());
        metrics.samples().forEach(sample -> snapshots.metricSnapshot(convertSample(sample)));
        readJvmSamples().forEach(sample -> snapshots.metricSnapshot(convertSample(sample)));
        Counters counters = metrics.groupCounters();
        if (counters != null) {
            counters.values()
                    .forEach((name, value) -> snapshots.metricSnapshot(convertSample(createGroupSample(name, value))));
            if (metrics.acceptLatency() != null) {
                snapshots.metricSnapshot(convertRejects(counters.rejectsByReason()));
            }
        }
        if (metrics.acceptLatency() != null) {
            snapshots.metricSnapshot(HistogramSnapshot.builder()
                    .name(PREFIX + "accept_latency_seconds")
                    .help("From submitting an order to the log to sending its accepted event")
                    .dataPoint(convertLatency(metrics.acceptLatency(), Labels.EMPTY))
                    .build());
        }
        var stages =
                HistogramSnapshot.builder().name(PREFIX + "stage_seconds").help("Duration of each stage of a commit");
        metrics.stages().forEach((name, times) -> stages.dataPoint(convertLatency(times, Labels.of("stage", name))));
        snapshots.metricSnapshot(stages.build());
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(body, snapshots.build());
        return Response.create(HTTP_OK, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
    }

    private static List<Sample> readJvmSamples() {
        long collectionTimeMs = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        Runtime runtime = Runtime.getRuntime();
        return List.of(
                new Sample("heap_used_bytes", runtime.totalMemory() - runtime.freeMemory(), "Java heap in use"),
                new Sample("heap_max_bytes", runtime.maxMemory(), "Limit of the Java heap"),
                new Sample("gc_seconds_total", Unit.millisToSeconds(collectionTimeMs), "Time in garbage collection"));
    }

    /** A group counts in integers, and Prometheus expects base units. */
    private static Sample createGroupSample(String name, long value) {
        String help = "Replicated state of the node's group";
        return name.contains(MICROSECONDS_SUFFIX)
                ? new Sample(name.replace(MICROSECONDS_SUFFIX, "_seconds"), value / 1e6, help)
                : new Sample(name, value, help);
    }

    private static MetricSnapshot convertSample(Sample sample) {
        String name = PREFIX + sample.name();
        double value = sample.value().doubleValue();
        if (name.endsWith(COUNTER_SUFFIX)) {
            return CounterSnapshot.builder()
                    .name(name.substring(0, name.length() - COUNTER_SUFFIX.length()))
                    .help(sample.help())
                    .dataPoint(CounterDataPointSnapshot.builder().value(value).build())
                    .build();
        }
        return GaugeSnapshot.builder()
                .name(name)
                .help(sample.help())
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    /** Includes the reasons with a count of 0, because {@code rate} ignores the first value of a new series. */
    private static MetricSnapshot convertRejects(Map<String, Long> countsByReason) {
        var counter = CounterSnapshot.builder().name(PREFIX + "rejects").help("Rejected new orders by reason");
        EnumSet.complementOf(EnumSet.of(Reason.NONE, Reason.NULL_VAL)).stream()
                .map(Codes::getCode)
                .forEach(reason -> counter.dataPoint(CounterDataPointSnapshot.builder()
                        .labels(Labels.of("reason", reason))
                        .value(countsByReason.getOrDefault(reason, 0L).doubleValue())
                        .build()));
        return counter.build();
    }

    private static HistogramDataPointSnapshot convertLatency(LatencyHistogram.Snapshot latency, Labels labels) {
        var buckets = ClassicHistogramBuckets.builder();
        int boundCount = latency.upperBoundsNs().size();
        for (int i = 0; i < boundCount; i++) {
            buckets.bucket(
                    Unit.nanosToSeconds(latency.upperBoundsNs().get(i)),
                    latency.counts().get(i));
        }
        buckets.bucket(Double.POSITIVE_INFINITY, latency.counts().get(boundCount));
        return HistogramDataPointSnapshot.builder()
                .labels(labels)
                .classicHistogramBuckets(buckets.build())
                .sum(latency.sumNs() / 1e9)
                .build();
    }
}
