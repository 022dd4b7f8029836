package io.tidemark.server.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.user.Tokens;
import io.tidemark.server.config.NodeCredentials;
import io.tidemark.server.config.Topology;
import io.tidemark.server.http.PlainHttpClient;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a site that returns from trading beside a promoted standby. A node of a cluster with a standby passes it at each start. */
public final class PrimaryGuard {
    /** An operator touches it, beside the topology file, to assert that the standby has not been promoted. */
    public static final String CONFIRMATION_FILE = "confirm-primary";
    /** The standby's route, which a random challenge follows. */
    public static final String CONFIRMATION_PATH = "/primary/";

    private static final Logger LOG = LoggerFactory.getLogger(PrimaryGuard.class);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    private PrimaryGuard() {}

    /** Returns once the standby, a running node or an operator has confirmed that this site is still the primary. */
    public static void awaitConfirmation(Topology topology) throws IOException, InterruptedException {
        Endpoint standby = topology.standby();
        if (standby == null) {
            return;
        }
        Path file = Objects.requireNonNull(topology.file()).resolveSibling(CONFIRMATION_FILE);
        var probe = new SiteProbe(topology);
        for (boolean isFirst = true;
                !isConfirmedByStandby(topology, standby)
                        && !isTouchedSinceStart(file)
                        && probe.findRunningNode().isEmpty();
                isFirst = false) {
            if (isFirst) {
                LOG.warn(
                        "Waiting, because neither the standby at {} nor another node responds, so the standby may have been promoted."
                                + " If it has not, start it, or run: touch {}",
                        standby,
                        file);
            }
            Thread.sleep(RETRY_INTERVAL.toMillis());
        }
    }

    /** Returns a proof that only a process with the cluster's secret can give. */
    public static String computeConfirmation(Topology topology, String challenge) throws IOException {
        String secret =
                new String(NodeCredentials.read(topology.nodeCredentialsFile()).getPeerSecret(), UTF_8);
        return Tokens.hashToken(
                "standby of " + HexFormat.of().toHexDigits(topology.clusterId()) + " " + challenge + " " + secret);
    }

    private static boolean isConfirmedByStandby(Topology topology, Endpoint standby) throws IOException {
        String challenge = Tokens.hashToken(Tokens.generateToken());
        String expected = computeConfirmation(topology, challenge);
        try {
            return new PlainHttpClient(/* tlsContext= */ null)
                    .sendGet(standby, CONFIRMATION_PATH + challenge, /* token= */ null, RETRY_INTERVAL)
                    .getText()
                    .equals(expected);
        } catch (IOException noResponse) {
            return false;
        }
    }

    /** The file of an earlier outage confirms nothing. */
    private static boolean isTouchedSinceStart(Path file) throws IOException {
        return Files.exists(file)
                && Files.getLastModifiedTime(file).toMillis()
                        >= ManagementFactory.getRuntimeMXBean().getStartTime();
    }
}
