package io.tidemark.protocol.admin;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.Collection;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.exc.InputCoercionException;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.exc.InvalidTypeIdException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Describes invalid JSON to its sender. Jackson's own messages name Java types and the settings of the parser. */
final class JsonErrors {
    private JsonErrors() {}

    static String describeError(JacksonException error) {
        if (error.getCause() instanceof InvalidInputException cause) {
            return String.valueOf(cause.getMessage());
        } else if (error instanceof UnrecognizedPropertyException unknown) {
            return "unknown field; the fields are "
                    + unknown.getKnownPropertyIds().stream()
                            .map(String::valueOf)
                            .sorted()
                            .collect(Collectors.joining(", "));
        } else if (error instanceof InvalidTypeIdException invalid) {
            return invalid.getTypeId() == null
                    ? "type is required"
                    : "unknown type " + Decimals.quote(invalid.getTypeId());
        } else if (error instanceof InputCoercionException) {
            return "the number is out of range";
        } else if (error instanceof MismatchedInputException mismatch) {
            return "must be " + describeType(Objects.requireNonNullElse(mismatch.getTargetType(), Object.class));
        }
        String problem = error.getOriginalMessage().replaceFirst("(?s)(: enable `| \\([^(]*(`|Feature)).*", "");
        return error instanceof StreamReadException ? "invalid JSON: " + problem : problem;
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return Stream.of(type.getEnumConstants())
                    .map(constant -> ((Enum<?>) constant).name().toLowerCase(Locale.ROOT))
                    .filter(name -> !name.equals("null_val"))
                    .collect(Collectors.joining(", ", "one of ", ""));
        } else if (type == boolean.class || type == Boolean.class) {
            return "true or false";
        } else if (type.isPrimitive() || Number.class.isAssignableFrom(type)) {
            return "an integer";
        } else if (type == String.class) {
            return "a string";
        }
        return Collection.class.isAssignableFrom(type) ? "an array" : "one JSON object";
    }
}
