package io.tidemark.cli.desk.api;

import io.tidemark.cli.io.CommandFailedException;
import io.tidemark.server.api.ChangeRoutes;
import java.io.IOException;
import java.util.UUID;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** A command that makes one recorded change. It fails unless the change is in force everywhere when it returns. */
public abstract class ChangeCommand extends ApiCommand {
    private static final int MAX_DESCRIPTION_LENGTH = 240;

    @Option(
            names = "--key",
            paramLabel = "KEY",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "The idempotency key: a repetition with it changes nothing. Default: random")
    public String key = UUID.randomUUID().toString();

    private final DecisionStamp decision = DecisionStamp.create();

    public final void sendChange(ApiClient client, String method, String path, Object body) throws IOException {
        reportChange(sendKeyedChange("--key", key, () -> requestChange(client, method, path, body)));
    }

    protected final JsonNode requestChange(ApiClient client, String method, String path, Object body)
            throws IOException {
        return requestChange(client, method, path, body, /* keySuffix= */ "");
    }

    /** Each part of a change in several parts needs its own {@code keySuffix}. */
    protected final JsonNode requestChange(ApiClient client, String method, String path, Object body, String keySuffix)
            throws IOException {
        return client.sendChange(
                method, path, ChangeRoutes.checkKey("--key", key + keySuffix), body, decision.createHeaders(client));
    }

    /** Prints {@code change}, and throws unless it is in force everywhere. */
    protected final void reportChange(JsonNode change) throws IOException {
        String status = change.get("status").asString();
        String detail = change.get("detail").asString();
        printResult(
                change,
                Repetitions.formatPrefix(change) + abbreviateDescription(change) + ": " + status
                        + (detail.isEmpty() ? "" : " (" + detail + ")"));
        if (Repetitions.isSuperseded(change)) {
            throw new CommandFailedException(
                    "the change is no longer in force, because a later command has changed the same setting; to make it again, omit --key");
        }
        if (!status.equals("completed")) {
            throw new IOException(
                    "the change is committed but not yet in force everywhere; to wait again, repeat the command with --key "
                            + key);
        }
    }

    /** A settlement's description lists its prices, and may be longer than a screen. */
    public static String abbreviateDescription(JsonNode change) {
        String description = change.get("description").asString();
        int end = description.lastIndexOf(", ", MAX_DESCRIPTION_LENGTH);
        return description.length() <= MAX_DESCRIPTION_LENGTH || end < 0
                ? description
                : description.substring(0, end) + ", ... ('history --json' has the rest)";
    }
}
