package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.tidemark.cli.cluster.NodeReport;
import io.tidemark.protocol.wire.UserRole;
import io.tidemark.server.api.ApiRouter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Calls one node's API as one user, and checks every response, and every accepted body, against the OpenAPI file. */
public record ApiTestClient(NodeReport node, String token, Map<String, String> headers) {
    static final JsonNode OPEN_API =
            new YAMLMapper().readTree(ApiRouter.class.getResourceAsStream("/api/openapi.yaml"));

    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private static final JsonMapper JSON = new JsonMapper();
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    public static ApiTestClient create(TestCluster cluster, NodeReport node, UserRole role) {
        return new ApiTestClient(node, cluster.getDirectory().readCredentials().getFirstToken(role), Map.of());
    }

    ApiTestClient withKey(String key) {
        return withHeaders(Map.of("Idempotency-Key", key));
    }

    ApiTestClient withHeaders(Map<String, String> newHeaders) {
        return new ApiTestClient(node, token, newHeaders);
    }

    public JsonNode readJson(String path) throws Exception {
        return expectStatus(200, "GET", path, "");
    }

    /** {@code body} is JSON with single quotes. */
    public JsonNode expectStatus(int expectedStatus, String method, String path, String body) throws Exception {
        String json = body.replace('\'', '"');
        HttpResponse<String> response = sendRequest(method, ApiRouter.PREFIX + path, json);
        assertThat(response.statusCode())
                .as("%s %s: %s", method, path, response.body())
                .isEqualTo(expectedStatus);
        JsonNode operation = findOperation(method, path);
        JsonNode result = JSON.readTree(response.body());
        checkContent(
                operation.get("responses").get(expectedStatus < 300 ? Integer.toString(expectedStatus) : "default"),
                result);
        if (expectedStatus < 300 && !json.isEmpty()) {
            checkContent(operation.get("requestBody"), JSON.readTree(json));
        }
        return result;
    }

    HttpResponse<String> sendRequest(String method, String absolutePath, String body) throws Exception {
        var request = HttpRequest.newBuilder(URI.create("http://" + node.httpAddress() + absolutePath))
                .timeout(TestCluster.TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (!token.isEmpty()) {
            request.header("Authorization", "Bearer " + token);
        }
        headers.forEach(request::header);
        return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    private static JsonNode findOperation(String method, String path) {
        return OPEN_API.get("paths").properties().stream()
                .filter(entry ->
                        URI.create(path).getPath().matches(entry.getKey().replaceAll("\\{\\w+}", "[^/]+")))
                .findFirst()
                .orElseThrow()
                .getValue()
                .get(method.toLowerCase(Locale.ROOT));
    }

    private static void checkContent(JsonNode description, JsonNode value) {
        JsonNode resolved = description.has("$ref")
                ? OPEN_API.at(description.get("$ref").asString().substring(1))
                : description;
        var schema =
                (ObjectNode) resolved.at("/content/application~1json/schema").deepCopy();
        schema.set("$defs", OPEN_API.at("/components/schemas"));
        JsonNode standalone = JSON.readTree(schema.toString().replace("#/components/schemas/", "#/$defs/"));
        assertThat(SCHEMAS.getSchema(standalone).validate(value))
                .as("schema violations of %s", value)
                .isEmpty();
    }
}
