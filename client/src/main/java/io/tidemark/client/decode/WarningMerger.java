package io.tidemark.client.decode;

import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.warning.WarningUpdate;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Joins the gateways' updates, which repeat a member's warnings and can lag each other, into one sequence of changes. Not thread-safe. */
public final class WarningMerger {
    private static final class Limit {
        LimitUse latest;

        /** The gateways that list it. */
        final BitSet gateways = new BitSet();

        Limit(LimitUse latest) {
            this.latest = latest;
        }
    }

    private final Map<String, Limit> limitsByName = new LinkedHashMap<>();
    private final Consumer<LimitUse> listener;

    /** {@code listener} receives each change of a level once. */
    public WarningMerger(Consumer<LimitUse> listener) {
        this.listener = listener;
    }

    public void applyUpdate(int gateway, WarningUpdate update) {
        if (update.isComplete()) {
            limitsByName.values().forEach(limit -> limit.gateways.clear(gateway));
        }
        for (LimitUse row : update.rows()) {
            Limit limit = limitsByName.computeIfAbsent(
                    row.formatName(), name -> new Limit(createEnd(row, /* timeUs= */ Long.MIN_VALUE)));
            limit.gateways.set(gateway);
            if (row.timeUs() > limit.latest.timeUs()) {
                setLatest(limit, row);
            }
        }
        if (update.isComplete()) {
            // The user has lost the account or the group, or the warning has ended long ago.
            limitsByName.values().stream()
                    .filter(limit -> limit.gateways.isEmpty())
                    .forEach(limit -> setLatest(limit, createEnd(limit.latest, limit.latest.timeUs())));
            limitsByName.values().removeIf(limit -> limit.gateways.isEmpty());
        }
    }

    private void setLatest(Limit limit, LimitUse row) {
        boolean isChange = row.level() != limit.latest.level();
        limit.latest = row;
        if (isChange) {
            listener.accept(row);
        }
    }

    private static LimitUse createEnd(LimitUse row, long timeUs) {
        return new LimitUse(
                row.scope(), row.id(), row.kind(), row.product(), row.used(), row.limit(), /* level= */ 0, timeUs);
    }
}
