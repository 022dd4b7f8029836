package io.tidemark.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.protocol.admin.AdminJson;
import java.util.HashMap;
import java.util.Map;

/** An HTTP response. */
@SuppressWarnings("ArrayRecordComponent") // A response is written once and never compared.
public record Response(int status, Map<String, String> headers, byte[] body) {
    public static Response create(int status, String contentType, byte[] body) {
        return new Response(status, Map.of("Content-Type", contentType), body);
    }

    public static Response createText(int status, String text) {
        return create(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
    }

    public static Response createJson(int status, Object value) {
        return create(status, "application/json", AdminJson.write(value));
    }

    public static Response createError(int status, String message) {
        return createJson(status, Map.of("error", message));
    }

    public Response withHeader(String name, String value) {
        Map<String, String> copy = new HashMap<>(headers);
        copy.put(name, value);
        return new Response(status, copy, body);
    }
}
