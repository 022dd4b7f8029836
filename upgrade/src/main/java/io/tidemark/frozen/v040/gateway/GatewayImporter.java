package io.tidemark.frozen.v040.gateway;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.escrow.Holder;
import io.tidemark.frozen.v040.escrow.HolderSection;
import io.tidemark.frozen.v040.gateway.fix.FixAcceptor;
import io.tidemark.frozen.v040.gateway.fix.FixSection;
import io.tidemark.frozen.v040.margin.settings.ExchangeSettings;
import io.tidemark.frozen.v040.margin.settings.SettingsSection;
import io.tidemark.frozen.v040.protocol.RequestDeduplicator;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;

/** Converts the state of a gateway of release 0.4.0. It is in the frozen package, so that it can use that package's classes. */
public final class GatewayImporter {
    private GatewayImporter() {}

    /** Writes the sections of the current snapshot. A section whose format is unchanged is written by its frozen class. */
    public static void writeSnapshot(Gateway gateway, DataOutput output) throws IOException {
        output.writeByte(Snapshots.STATE_VERSION);
        SettingsSection.writeSnapshot(getField(gateway, "settings", ExchangeSettings.class), output);
        HolderSection.writeSnapshot(getField(gateway, "holder", Holder.class), output);
        getField(gateway, "deduplicator", RequestDeduplicator.class).writeSnapshot(output);
        getField(gateway, "dispatcher", RequestDispatcher.class)
                .getRetractedOrders()
                .writeSnapshot(output);
        getField(gateway, "counters", GatewayCounters.class).writeSnapshot(output);
        getField(gateway, "leases", HeldLeases.class).writeSnapshot(output);
        output.writeInt(/* suspendedMembers */ 0);
        PricesSection.writeProbes(getField(gateway, "markProbes", MarkProbes.class), output);
        ReserveSections.writeCreditCheck(gateway, output);
        PricesSection.writeContracts(getField(gateway, "contracts", Contracts.class), output);
        Snapshots.writeBits(output, /* releasedAccounts */ new BitSet());
        output.writeLong(/* skippedSequenceCount */ 0);
        getField(gateway, "accounts", AccountStates.class).writeSnapshot(output);
        ReserveSections.writeOrders(gateway, output);
        getField(gateway, "exposures", EngineExposures.class).writeSnapshot(output);
        getField(gateway, "positions", Positions.class).writeSnapshot(output);
        ReserveSections.writePendingRequests(gateway, output);
        ReserveSections.writeParkedRequests(gateway, output);
        ReserveSections.writeReserves(gateway, output);
        CancelOnDisconnectSection.writeSnapshot(
                getField(gateway, "cancelOnDisconnect", CancelOnDisconnect.class), output);
        FixSection.writeSnapshot(getField(gateway, "fixAcceptor", FixAcceptor.class), output);
        output.writeInt(/* sessionsWithWarnings */ 0);
        getField(gateway, "cancelScan", CancelScan.class).writeSnapshot(output);
        getField(gateway, "massCancelConfirmations", MassCancelConfirmations.class)
                .writeSnapshot(output);
        getField(gateway, "earlyRemovals", EarlyRemovals.class).writeSnapshot(output);
        output.writeLong(/* firstKeyOfDay */ 0);
        getField(gateway, "expiredPositions", PositionExpiries.class).writeSnapshot(output);
        getField(gateway, "shedder", LoadShedder.class).writeSnapshot(output);
        OrderSections.writeRelayedCancels(gateway, output);
        OrderSections.writeOversizedOrders(output);
        output.writeInt(/* rateCharges */ 0);
        // AccountLimitCancels: no changed account and no change.
        output.writeInt(0);
        output.writeInt(0);
        output.writeInt(/* restartableAccountCount */ 0);
        // GatewayWarnings: no review, no report, no denial, no warning and no pass.
        output.write(new byte[4 * Long.BYTES + 5 * Integer.BYTES + 1]);
        output.writeInt(/* releaseRequests */ 0);
        output.writeInt(/* unclearedAccounts */ 0);
        output.writeInt(/* skippedCounts */ 0);
        output.writeInt(/* arrivingLots */ 0);
    }
}
