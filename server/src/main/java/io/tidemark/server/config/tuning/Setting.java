package io.tidemark.server.config.tuning;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.Arrays;
import java.util.List;

/** The keys of the topology file's {@code [tuning]} table. {@code docs/configuration.md} describes each. */
@SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
public enum Setting {
    PARK_TIMEOUT_MS(100, 0, 10_000),
    ELECTION_TIMEOUT_MS(110, 10, 60_000),
    LOG_RETENTION_KIB(256 << 10, 16, 1L << 40),
    ARCHIVE_RETENTION_DAYS(30, 1, 10_000),
    WARM_UP_CPU_SECONDS(20, 0, 60),
    METRICS_ACCESS("open_on_loopback", List.of("open_on_loopback", "token")),
    THREAD_PINNING("auto", List.of("auto", "off")),
    MAX_CONNECTIONS(1_024, 1, 65_536),
    MAX_CONNECTIONS_PER_MEMBER(64, 1, 65_536),
    MAX_REQUESTS_PER_SECOND(5_000_000, 1, 1_000_000_000),
    MAX_REQUESTS_IN_FLIGHT(32_768, 1, 1 << 20),
    CLIENT_IDLE_TIMEOUT_MS(5_000, 2_000, 3_600_000),
    EVENT_RING_CAPACITY(262_144, 16, 1 << 24);

    /** Earlier releases had these keys. None changes what a log means, so a topology file that has them stays valid. */
    public static final List<String> REMOVED_KEYS = List.of(
            "log_pipeline_depth",
            "log_segments",
            "log_standby",
            "log_inline_syncs",
            "follower_answers",
            "speculation",
            "busy_wait",
            "channel_flush_interval_us",
            "gateway_entry_interval_us",
            "engine_entry_interval_us",
            "ledger_entry_interval_us",
            "max_shared_requests_in_flight");

    private final long defaultValue;
    private final long minValue;
    private final long maxValue;

    /** The names of the values 0, 1 and so on, or empty for a number. */
    private final List<String> choices;

    Setting(long defaultValue, long minValue, long maxValue) {
        this.defaultValue = defaultValue;
        this.minValue = minValue;
        this.maxValue = maxValue;
        this.choices = List.of();
    }

    Setting(String defaultChoice, List<String> choices) {
        this.defaultValue = choices.indexOf(defaultChoice);
        this.minValue = 0;
        this.maxValue = choices.size() - 1L;
        this.choices = choices;
    }

    static Setting parseKey(String key) {
        List<String> keys = Arrays.stream(values()).map(Setting::getKey).toList();
        if (REMOVED_KEYS.contains(key)) {
            throw new InvalidInputException(
                    "setting '" + key + "' no longer exists; its value is chosen automatically");
        }
        if (!keys.contains(key)) {
            throw new InvalidInputException(
                    "unknown setting '" + key + "'; expected one of " + String.join(", ", keys));
        }
        return values()[keys.indexOf(key)];
    }

    public String getKey() {
        return Codes.getCode(this);
    }

    long getDefaultValue() {
        return defaultValue;
    }

    long parseValue(String text) {
        long value = choices.isEmpty() && text.matches("[0-9]{1,18}") ? Long.parseLong(text) : choices.indexOf(text);
        if (value < minValue || value > maxValue) {
            String expected =
                    choices.isEmpty() ? "an integer from " + minValue + " to " + maxValue : "one of " + choices;
            throw new InvalidInputException("setting " + getKey() + " is '" + text + "'; expected " + expected);
        }
        return value;
    }

    String formatValue(long value) {
        return choices.isEmpty() ? Long.toString(value) : choices.get((int) value);
    }
}
