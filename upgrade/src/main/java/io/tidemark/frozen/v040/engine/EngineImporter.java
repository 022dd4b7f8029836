package io.tidemark.frozen.v040.engine;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.escrow.DemandReporter;
import io.tidemark.frozen.v040.escrow.DemandSection;
import io.tidemark.frozen.v040.escrow.Holder;
import io.tidemark.frozen.v040.escrow.HolderSection;
import io.tidemark.frozen.v040.escrow.StepPacer;
import io.tidemark.frozen.v040.escrow.Uptime;
import io.tidemark.frozen.v040.margin.settings.EarlyMessages;
import io.tidemark.frozen.v040.margin.settings.ExchangeSettings;
import io.tidemark.frozen.v040.margin.settings.SettingsSection;
import io.tidemark.protocol.base.Snapshots;
import java.io.ByteArrayOutputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;

/** Converts the state of an engine of release 0.4.0. It is in the frozen package, so that it can use that package's classes. */
public final class EngineImporter {
    private EngineImporter() {}

    /** Writes the sections of the current snapshot. A section whose format is unchanged is written by its frozen class. */
    public static void writeSnapshot(Engine engine, DataOutput output) throws IOException {
        output.writeByte(Snapshots.STATE_VERSION);
        for (int epoch : getField(engine, "firstUnfencedEpoch", int[].class)) {
            output.writeInt(epoch);
        }
        getField(engine, "uptime", Uptime.class).writeSnapshot(output);
        SettingsSection.writeSnapshot(getField(engine, "settings", ExchangeSettings.class), output);
        getField(engine, "dayCloser", DayCloser.class).writeSnapshot(output);
        getField(engine, "requests", MarkRequests.class).writeSnapshot(output);
        HolderSection.writeSnapshot(getField(engine, "holder", Holder.class), output);
        new MarksSection(engine, output).writeSnapshot();
        getField(engine, "earlyMarks", EarlyMessages.class).writeSnapshot(output);
        // DeferredMarks: none.
        output.writeInt(0);
        output.writeInt(/* outsideFeeds */ 0);
        getField(engine, "reporter", Reporter.class).writeSnapshot(output);
        getField(engine, "pacer", StepPacer.class).writeSnapshot(output);
        getField(engine, "selected", SelectedOrders.class).scan.writeSnapshot(output);
        getField(engine, "orders", BookOrderTable.class).writeSnapshot(output);
        getField(engine, "matcher", Matcher.class).writeSnapshot(output);
        // The start times of the waits for top-ups: none, so each order asks the shard.
        output.writeInt(0);
        writeLots(getField(engine, "lots", EngineLots.class), output);
        getField(engine, "directCancels", DirectCancels.class).writeSnapshot(output);
        getField(engine, "reservations", LotReservations.class).writeSnapshot(output);
        getField(engine, "earlyCancels", EarlyCancels.class).writeSnapshot(output);
        output.writeInt(/* lastOrderIds */ 0);
        // LimitCancels: the first slot, no pass and no cap.
        output.writeInt(1);
        output.writeInt(0);
        output.writeInt(0);
        output.writeInt(/* corrections */ 0);
        output.writeInt(/* deskOrders */ 0);
        output.writeBoolean(/* hasWorkingLotsReports */ false);
    }

    /** The demand lies between the last claim id and the waits, which are unchanged. */
    private static void writeLots(EngineLots lots, DataOutput output) throws IOException {
        var snapshot = new ByteArrayOutputStream();
        lots.writeSnapshot(new DataOutputStream(snapshot));
        byte[] bytes = snapshot.toByteArray();
        output.write(bytes, 0, Long.BYTES);
        int waitsOffset =
                Long.BYTES + DemandSection.writeSnapshot(getField(lots, "reporter", DemandReporter.class), output);
        output.write(bytes, waitsOffset, bytes.length - waitsOffset);
    }
}
