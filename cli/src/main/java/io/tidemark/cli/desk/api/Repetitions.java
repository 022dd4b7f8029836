package io.tidemark.cli.desk.api;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads the field that the API adds to the response to a repeated key or transfer id. */
public final class Repetitions {
    private static final String FIELD = "repetition";

    private Repetitions() {}

    public static boolean isRepetition(JsonNode response) {
        return response.has(FIELD);
    }

    /** For a repetition that the command has made itself, and that its user takes for the first request. */
    public static JsonNode removeRepetition(JsonNode response) {
        return isSuperseded(response) ? response : ((ObjectNode) response).without(FIELD);
    }

    static boolean isSuperseded(JsonNode response) {
        return response.path(FIELD).path("superseded").asBoolean(false);
    }

    /** Returns the text that precedes the first request's result, which is empty unless {@code response} is to a repetition. */
    public static String formatPrefix(JsonNode response) {
        if (!isRepetition(response)) {
            return "";
        }
        JsonNode timeUs = response.get(FIELD).get("first_time_us");
        return "This is a repetition, which changed nothing. The first request"
                + (timeUs.isNull() ? "" : ", at " + formatTime(timeUs.asLong())) + ": ";
    }

    public static String formatTime(long timeUs) {
        return Instant.ofEpochSecond(TimeUnit.MICROSECONDS.toSeconds(timeUs)).toString();
    }
}
