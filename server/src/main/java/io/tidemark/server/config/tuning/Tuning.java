package io.tidemark.server.config.tuning;

import io.tidemark.escrow.policy.AllocationPolicy;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The value of every {@link Setting}: its default unless it is among {@code overrides}. */
public record Tuning(Map<Setting, Long> overrides) {
    public static final Tuning DEFAULTS = new Tuning(Map.of());

    /** Validates settings given as text, such as {@code max_connections} and {@code 100}. */
    public static Tuning parse(Map<String, String> valuesByKey) {
        Map<Setting, Long> overrides = new EnumMap<>(Setting.class);
        valuesByKey.forEach((key, text) -> {
            Setting setting = Setting.parseKey(key);
            overrides.put(setting, setting.parseValue(text));
        });
        return new Tuning(Collections.unmodifiableMap(overrides));
    }

    /** Returns the policy that the cluster's state machines are built with, also when their logs are replayed. */
    public AllocationPolicy createAllocationPolicy() {
        return new AllocationPolicy(TimeUnit.MILLISECONDS.toNanos(getLong(Setting.PARK_TIMEOUT_MS)));
    }

    public long getLong(Setting setting) {
        return overrides.getOrDefault(setting, setting.getDefaultValue());
    }

    public int getInt(Setting setting) {
        return Math.toIntExact(getLong(setting));
    }

    public String getText(Setting setting) {
        return setting.formatValue(getLong(setting));
    }
}
