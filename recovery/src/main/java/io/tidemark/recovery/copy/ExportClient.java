package io.tidemark.recovery.copy;

import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.config.ClusterFiles;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.config.Topology;
import io.tidemark.server.config.UserCredentials;
import io.tidemark.server.export.ExportRoutes;
import io.tidemark.server.http.PlainHttpClient;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Objects;

/** Calls the {@link ExportRoutes} of a cluster's replicas as its first operator. Thread-safe. */
public final class ExportClient {
    private final long clusterId;
    private final PlainHttpClient client;
    private volatile String token = "";

    public ExportClient(Topology topology) {
        clusterId = topology.clusterId();
        client = new PlainHttpClient(topology.createClientTlsContext());
        readToken(topology);
    }

    /** Takes the current token from the credentials file beside the topology file. */
    public void readToken(Topology topology) {
        token = UserCredentials.read(
                        Objects.requireNonNull(topology.file()).resolveSibling(ClusterFiles.USER_CREDENTIALS_FILE))
                .getFirstToken(UserRole.OPERATOR);
    }

    /** Returns a response with the status 200 or 410. */
    PlainHttpClient.Result sendRequest(ReplicaDefinition replica, String path, Duration timeout) throws IOException {
        PlainHttpClient.Result result;
        try {
            result = client.sendGet(replica.httpAddress(), ExportRoutes.formatPrefix(clusterId) + path, token, timeout);
        } catch (IOException error) {
            throw new IOException(replica.name() + " at " + replica.httpAddress() + ": " + error.getMessage(), error);
        }
        if (result.status() != HttpURLConnection.HTTP_OK && result.status() != HttpURLConnection.HTTP_GONE) {
            throw new IOException(
                    replica.name() + " responds with status " + result.status() + ": " + result.getText());
        }
        return result;
    }
}
