package io.tidemark.server.export;

import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.user.Permission;
import io.tidemark.replication.Replica;
import io.tidemark.replication.log.CommittedRecords;
import io.tidemark.replication.log.file.RecordBatch;
import io.tidemark.server.config.ReplicaDefinition;
import io.tidemark.server.http.HttpCall;
import io.tidemark.server.http.HttpException;
import io.tidemark.server.http.Response;
import io.tidemark.server.http.Router;
import io.tidemark.server.monitoring.LoopCaller;
import io.tidemark.server.session.RoleService;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The routes under {@code /export/CLUSTER_ID}, for operators. That path itself needs no token, and has status 409 in another cluster. The event loop only copies records from memory, and never waits for a reader.
 *
 * <ul>
 *   <li>{@code /log/INDEX}: committed records from that index on, possibly none. Status 410 if they have been trimmed.
 *   <li>{@code /files}: the names of the snapshots and archive files, one a line.
 *   <li>{@code /files/NAME/OFFSET}: {@link #CHUNK_LENGTH} bytes of a file, or fewer at its end.
 * </ul>
 */
public record ExportRoutes(LoopCaller caller, RoleService service, long clusterId, ReplicaDefinition replica) {
    public static final int CHUNK_LENGTH = 1 << 20;
    /** The last index that the replica knew to be committed. */
    public static final String COMMIT_INDEX_HEADER = "Tidemark-Commit-Index";

    public static final String STATUS_HEADER = "Tidemark-Replica-Status";

    private static final String PREFIX = "/export/{cluster}";
    private static final Pattern FILE_NAME = Pattern.compile("(snapshot|archive)-[0-9]+");
    private static final long LOAD_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LOAD_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** What a replica's commit index is worth. */
    public enum ReplicaStatus {
        LEADER,
        FOLLOWER,
        /** Its group may have committed much more. */
        BEHIND
    }

    private record Progress(long lastReadIndex, long commitIndex, ReplicaStatus status) {}

    public static String formatPrefix(long clusterId) {
        return "/export/" + HexFormat.of().toHexDigits(clusterId);
    }

    public void addRoutes(Router router) {
        router.addPublicRoute(PREFIX, requireOwnCluster(request -> Response.createText(HTTP_OK, "ok\n")));
        addRoute(router, "/log/{index}", this::readLog);
        addRoute(router, "/files", request -> listFiles());
        addRoute(router, "/files/{name}/{offset}", this::readFile);
    }

    private void addRoute(Router router, String path, Router.Handler handler) {
        router.addRoute("GET", PREFIX + path, Permission.OPERATE, requireOwnCluster(handler));
    }

    private Router.Handler requireOwnCluster(Router.Handler handler) {
        return request -> {
            if (!request.getPathParameter("cluster").equals(HexFormat.of().toHexDigits(clusterId))) {
                throw new HttpException(HTTP_CONFLICT, "this node has another cluster_id");
            }
            return handler.handleRequest(request);
        };
    }

    private Response readLog(HttpCall request) {
        long firstIndex = parseNumber(request, "index");
        CommittedRecords records = service.getReplica().openCommittedRecords();
        var batch = new RecordBatch();
        var body = new ByteArrayOutputStream();
        long deadlineNs = System.nanoTime() + LOAD_TIMEOUT_NS;
        long endIndex = Long.MAX_VALUE;
        for (long nextIndex = firstIndex; ; ) {
            long index = nextIndex;
            Progress progress = caller.readOnLoop(() -> readBatch(records, index, batch));
            endIndex = Math.min(endIndex, progress.commitIndex());
            nextIndex = progress.lastReadIndex() + 1;
            if (nextIndex > index) {
                body.write(batch.getBuffer().byteArray(), 0, batch.getLength());
            }
            if (nextIndex > endIndex || body.size() >= CHUNK_LENGTH || System.nanoTime() > deadlineNs) {
                return createBinaryResponse(body.toByteArray())
                        .withHeader(COMMIT_INDEX_HEADER, Long.toString(endIndex))
                        .withHeader(STATUS_HEADER, progress.status().name());
            }
            LockSupport.parkNanos(nextIndex > index ? 0 : LOAD_POLL_INTERVAL_NS);
        }
    }

    private Progress readBatch(CommittedRecords records, long index, RecordBatch batch) {
        if (index < records.getFirstIndex()) {
            throw new HttpException(HTTP_GONE, "the log starts at index " + records.getFirstIndex());
        }
        Replica<?> source = service.getReplica();
        ReplicaStatus role = source.isLeader() ? ReplicaStatus.LEADER : ReplicaStatus.FOLLOWER;
        boolean isCurrent = source.canGroupCommit() && !source.isRecovering() && !source.isLagging();
        return new Progress(
                index > records.getLastIndex() ? index - 1 : records.readRecords(index, batch),
                records.getLastIndex(),
                isCurrent ? role : ReplicaStatus.BEHIND);
    }

    private Response listFiles() throws IOException {
        var names = new StringBuilder();
        for (Path directory : List.of(replica.dataDirectory(), replica.getArchiveDirectory())) {
            try (Stream<Path> files = Files.isDirectory(directory) ? Files.list(directory) : Stream.of()) {
                files.map(file -> file.getFileName().toString())
                        .filter(FILE_NAME.asMatchPredicate())
                        .forEach(name -> names.append(name).append('\n'));
            }
        }
        return Response.createText(HTTP_OK, names.toString());
    }

    private Response readFile(HttpCall request) throws IOException {
        String name = request.getPathParameter("name");
        long offset = parseNumber(request, "offset");
        if (!FILE_NAME.matcher(name).matches()) {
            throw new InvalidInputException("name must be that of a snapshot or an archive file");
        }
        Path directory = name.startsWith("archive") ? replica.getArchiveDirectory() : replica.dataDirectory();
        try (FileChannel file = FileChannel.open(directory.resolve(name));
                InputStream input = Channels.newInputStream(file.position(offset))) {
            byte[] chunk = new byte[(int) Math.max(0, Math.min(CHUNK_LENGTH, file.size() - offset))];
            input.readNBytes(chunk, 0, chunk.length);
            return createBinaryResponse(chunk);
        } catch (NoSuchFileException error) {
            throw new HttpException(HTTP_NOT_FOUND, name + " does not exist");
        }
    }

    private static Response createBinaryResponse(byte[] body) {
        return Response.create(HTTP_OK, "application/octet-stream", body);
    }

    private static long parseNumber(HttpCall request, String name) {
        String text = request.getPathParameter(name);
        if (!text.matches("[0-9]{1,18}")) {
            throw new InvalidInputException(name + " must be an integer of up to 18 digits");
        }
        return Long.parseLong(text);
    }
}
