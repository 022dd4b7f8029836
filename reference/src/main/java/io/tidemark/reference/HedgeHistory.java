package io.tidemark.reference;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.Product;
import io.tidemark.reference.model.Spread;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The changes of the spreads and calendar charges, from which their earlier values follow. The <em>hedge version</em> is the number of
 * the opening spreads, and rises by one with each added, changed or removed spread and with each calendar charge. Additions are not stored.
 */
final class HedgeHistory {
    private enum Kind {
        SPREAD_CHANGE,
        SPREAD_REMOVAL,
        CALENDAR_CHARGE
    }

    /**
     * @param version the hedge version after the change
     * @param index of the spread, or of the product
     */
    private record Entry(
            int version, Kind kind, int index, @Nullable Spread previousSpread, long previousCharge) {}

    private final List<Entry> entries = new ArrayList<>();

    /** The hedge version less the number of spreads. */
    private int versionOffset;

    HedgeHistory copy() {
        var copy = new HedgeHistory();
        entries.forEach(copy::addEntry);
        return copy;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    int getVersion(List<Spread> spreads) {
        return spreads.size() + versionOffset;
    }

    int getLastChangeVersion() {
        return entries.isEmpty() ? 0 : entries.get(entries.size() - 1).version();
    }

    IntStream listChangeVersions() {
        return entries.stream().mapToInt(Entry::version);
    }

    void setSpread(List<Spread> spreads, int index, Spread spread) {
        addEntry(new Entry(getVersion(spreads) + 1, Kind.SPREAD_CHANGE, index, spreads.set(index, spread), 0));
    }

    void removeSpread(List<Spread> spreads, int index) {
        addEntry(new Entry(getVersion(spreads) + 1, Kind.SPREAD_REMOVAL, index, spreads.remove(index), 0));
    }

    void setCalendarCharge(List<Spread> spreads, List<Product> products, int product, long cents) {
        Product previous = products.set(product, products.get(product).withCalendarCharge(cents));
        addEntry(new Entry(
                getVersion(spreads) + 1, Kind.CALENDAR_CHARGE, product, null, previous.calendarChargeCents()));
    }

    /** Returns {@code spreads} and {@code products} to their values of {@code version}. */
    void revertTo(int version, List<Spread> spreads, List<Product> products) {
        while (getVersion(spreads) > version) {
            if (getLastChangeVersion() < getVersion(spreads)) {
                spreads.remove(spreads.size() - 1);
                continue;
            }
            Entry entry = entries.remove(entries.size() - 1);
            versionOffset -= getOffsetChange(entry);
            switch (entry.kind()) {
                case SPREAD_CHANGE -> spreads.set(entry.index(), Objects.requireNonNull(entry.previousSpread()));
                case SPREAD_REMOVAL -> spreads.add(entry.index(), Objects.requireNonNull(entry.previousSpread()));
                case CALENDAR_CHARGE ->
                    products.set(entry.index(), products.get(entry.index()).withCalendarCharge(entry.previousCharge()));
            }
        }
    }

    void writeTo(DataOutput output) throws IOException {
        Snapshots.writeEach(output, entries, entry -> {
            output.writeUTF(entry.kind().name());
            output.writeInt(entry.version());
            output.writeInt(entry.index());
            if (entry.previousSpread() != null) {
                ReferenceDataCodec.writeSpread(entry.previousSpread(), output);
            }
            output.writeLong(entry.previousCharge());
        });
    }

    void restoreFrom(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> {
            Kind kind = Kind.valueOf(input.readUTF());
            addEntry(new Entry(
                    input.readInt(),
                    kind,
                    input.readInt(),
                    kind == Kind.CALENDAR_CHARGE ? null : ReferenceDataCodec.readSpread(input),
                    input.readLong()));
        });
    }

    private void addEntry(Entry entry) {
        entries.add(entry);
        versionOffset += getOffsetChange(entry);
    }

    private static int getOffsetChange(Entry entry) {
        return entry.kind() == Kind.SPREAD_REMOVAL ? 2 : 1;
    }
}
