package io.tidemark.upgrade;

import io.tidemark.frozen.v010.protocol.admin.AdminCodec;
import io.tidemark.frozen.v010.protocol.admin.AdminRequest;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.type.TypeFactory;

/** Adapts query results for the Java client of release 0.1.0, which refuses a field that it does not know. */
public final class PreviousResults {
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final TypeFactory TYPES = MAPPER.getTypeFactory();

    private PreviousResults() {}

    /** Returns {@code resultJson} without the fields that were added since. Both arguments are valid today. */
    public static byte[] removeNewFields(byte[] requestJson, byte[] resultJson) {
        AdminRequest<?> request;
        try {
            request = AdminCodec.decodeRequest(requestJson);
        } catch (io.tidemark.frozen.v010.protocol.base.InvalidInputException newerRequest) {
            return resultJson;
        }
        JsonNode result = MAPPER.readTree(resultJson);
        retainKnownFields(
                result, TYPES.findTypeParameters(TYPES.constructType(request.getClass()), AdminRequest.class)[0]);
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
