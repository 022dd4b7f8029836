package io.tidemark.server.config;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** A table of a TOML file. Errors name the file, the table and the key, but never a value, which may be a secret. */
public final class TomlTable {
    private static final TomlMapper MAPPER = new TomlMapper();

    private final String location;
    private final JsonNode table;

    private TomlTable(String location, JsonNode table) {
        this.location = location;
        this.table = table;
    }

    /** Reads a file whose {@code version} key must equal {@code expectedVersion}. */
    static TomlTable read(Path file, int expectedVersion) {
        TomlTable root;
        try {
            root = new TomlTable(file.toString(), MAPPER.readTree(Files.readString(file)));
        } catch (NoSuchFileException e) {
            throw new InvalidInputException(file + ": the file does not exist", e);
        } catch (IOException e) {
            throw new InvalidInputException(file + ": cannot read the file: " + e, e);
        } catch (JacksonException e) {
            String line = e.getLocation() == null ? "" : ":" + e.getLocation().getLineNr();
            throw new InvalidInputException(file + line + ": invalid TOML: " + e.getOriginalMessage(), e);
        }
        int version = root.getInt("version");
        if (version != expectedVersion) {
            throw root.createError("version " + version + " is not supported; expected " + expectedVersion);
        }
        return root;
    }

    /** Returns {@code value} as a TOML basic string, whose escapes are those of JSON. */
    public static String quoteString(Object value) {
        return StringNode.valueOf(value.toString()).toString();
    }

    Collection<String> getKeys() {
        return table.propertyNames();
    }

    boolean hasKey(String key) {
        return table.has(key);
    }

    void checkKeys(String... knownKeys) {
        for (String key : getKeys()) {
            if (!List.of(knownKeys).contains(key)) {
                throw createError("unknown key '" + key + "'; expected one of " + String.join(", ", knownKeys));
            }
        }
    }

    int getInt(String key) {
        return getValue(key, JsonNode::isInt, "a 32-bit integer").intValue();
    }

    boolean getBoolean(String key) {
        return getValue(key, JsonNode::isBoolean, "true or false").booleanValue();
    }

    String getString(String key) {
        return getValue(key, JsonNode::isString, "a string").stringValue();
    }

    String getString(String key, String defaultValue) {
        return hasKey(key) ? getString(key) : defaultValue;
    }

    String getScalarText(String key) {
        return getValue(key, JsonNode::isValueNode, "a single value").asString();
    }

    /** Returns an empty table if {@code key} is absent. */
    TomlTable getTable(String key) {
        JsonNode value = hasKey(key) ? getValue(key, JsonNode::isObject, "a table") : MAPPER.createObjectNode();
        return new TomlTable(location + ": [" + key + "]", value);
    }

    List<TomlTable> getTables(String key) {
        JsonNode array = getValue(key, JsonNode::isArray, "an array of tables");
        return IntStream.range(0, array.size())
                .mapToObj(index -> new TomlTable(location + ": [[" + key + "]] entry " + (index + 1), array.get(index)))
                .toList();
    }

    /** Runs {@code parser}, and prefixes its error with this table's location. */
    <T> T locateErrors(Supplier<T> parser) {
        try {
            return parser.get();
        } catch (InvalidInputException | IllegalArgumentException e) {
            throw new InvalidInputException(location + ": " + e.getMessage(), e);
        }
    }

    InvalidInputException createError(String message) {
        return new InvalidInputException(location + ": " + message);
    }

    private JsonNode getValue(String key, Predicate<JsonNode> hasType, String typeName) {
        if (!hasKey(key)) {
            throw createError("key '" + key + "' is missing");
        }
        if (!hasType.test(table.get(key))) {
            throw createError("key '" + key + "' must be " + typeName);
        }
        return table.get(key);
    }
}
