package io.tidemark.upgrade;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.TypeFactory;

/** Adapts query results for the Java client of a {@link FrozenRelease}, which refuses a field that it does not know. */
public final class PreviousResults {
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final TypeFactory TYPES = MAPPER.getTypeFactory();

    private PreviousResults() {}

    /**
     * Returns {@code resultJson} without the fields that were added after the release of {@code schemaVersion}. The request and
     * the result are valid today.
     */
    public static byte[] removeNewFields(int schemaVersion, byte[] requestJson, byte[] resultJson) {
        FrozenRelease release = FrozenRelease.findRelease(schemaVersion).orElse(null);
        if (release == null) {
            return resultJson;
        }
        Object request;
        try {
            request = release.callStaticMethod("protocol.admin.AdminCodec", "decodeRequest", byte[].class, requestJson);
        } catch (RuntimeException error) {
            if (release.loadClass("protocol.base.InvalidInputException").isInstance(error)) {
                // The request is newer than that release, so its Java client has not sent it.
                return resultJson;
            }
            throw error;
        }
        JsonNode result = MAPPER.readTree(resultJson);
        Class<?> requestInterface = release.loadClass("protocol.admin.AdminRequest");
        retainKnownFields(
                result, TYPES.findTypeParameters(TYPES.constructType(request.getClass()), requestInterface)[0]);
        return MAPPER.writeValueAsBytes(result);
    }

    private static void retainKnownFields(JsonNode value, JavaType type) {
        if (type.isContainerType()) {
            value.forEach(element -> retainKnownFields(element, type.getContentType()));
        } else if (type.isRecordType() && value instanceof ObjectNode fields) {
            List<String> knownNames = new ArrayList<>();
            for (RecordComponent component : type.getRawClass().getRecordComponents()) {
                String name = component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT);
                knownNames.add(name);
                retainKnownFields(
                        fields.path(name), TYPES.resolveMemberType(component.getGenericType(), type.getBindings()));
            }
            fields.retain(knownNames);
        }
    }
}
