package io.tidemark.benchmarks.load;

import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Sums the histograms {@code tidemark_stage_seconds} of some replicas by role and stage. */
final class StageTimes {
    private static final Pattern SAMPLE =
            Pattern.compile("tidemark_stage_seconds_(?:bucket|sum)\\{stage=\"(\\w+)\"(?:,le=\"(.+)\")?} (.+)");

    private static final class Histogram {
        final TreeMap<Double, Double> cumulativeCounts = new TreeMap<>();
        double sumSeconds;

        String formatTimes() {
            double count = cumulativeCounts.lastEntry().getValue();
            double p99Seconds = cumulativeCounts.entrySet().stream()
                    .filter(bucket -> bucket.getValue() >= 0.99 * count)
                    .findFirst()
                    .orElseThrow()
                    .getKey();
            return String.format(Locale.ROOT, "%.2f/%.1f", 1e3 * sumSeconds / Math.max(1, count), 1e3 * p99Seconds);
        }
    }

    private final Map<String, Histogram> histograms = new TreeMap<>();
    private final List<String> unreachableNames = new ArrayList<>();
    private final Topology topology;
    private final HttpClient client;

    StageTimes(Topology topology) {
        this.topology = topology;
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        Optional.ofNullable(topology.createClientTlsContext()).ifPresent(builder::sslContext);
        client = builder.build();
    }

    void addReplica(ReplicaDefinition replica) throws IOException, InterruptedException {
        URI uri = URI.create(
                (topology.tlsDirectory() == null ? "http://" : "https://") + replica.httpAddress() + "/metrics");
        HttpRequest request =
                HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(10)).build();
        String role = topology.layout().getRole(replica.getGroup()).getCode();
        Matcher sample;
        try {
            sample = SAMPLE.matcher(
                    client.send(request, HttpResponse.BodyHandlers.ofString()).body());
        } catch (ConnectException refusal) {
            // The partition proxy relays no HTTP, and a leader may have just been killed.
            unreachableNames.add(replica.name());
            return;
        }
        while (sample.find()) {
            Histogram histogram = histograms.computeIfAbsent(role + "." + sample.group(1), name -> new Histogram());
            double value = Double.parseDouble(sample.group(3));
            if (sample.group(2) == null) {
                histogram.sumSeconds += value;
            } else {
                histogram.cumulativeCounts.merge(
                        Double.valueOf(sample.group(2).replace("Inf", "Infinity")), value, Double::sum);
            }
        }
    }

    /** Gives each stage's mean, and the upper bound of the bucket with its p99, in milliseconds. */
    String formatLine() {
        return Stream.concat(
                        histograms.entrySet().stream()
                                .map(stage ->
                                        stage.getKey() + "=" + stage.getValue().formatTimes()),
                        unreachableNames.stream().map(name -> name + "=unreachable"))
                .collect(Collectors.joining(" "));
    }
}
