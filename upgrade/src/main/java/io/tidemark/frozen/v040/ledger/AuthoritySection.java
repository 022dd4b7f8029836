package io.tidemark.frozen.v040.ledger;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.ledger.command.RecentDecisions;
import io.tidemark.frozen.v040.protocol.admin.AdminJson;
import io.tidemark.frozen.v040.protocol.admin.Command;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;

/** Writes the state of {@code ChangeAuthority}. The decisions of release 0.4.0 have no sender. */
final class AuthoritySection {
    private AuthoritySection() {}

    static void writeSnapshot(ChangeAuthority authority, DataOutput output) throws IOException {
        output.writeLong(getField(authority, "changeCount", Long.class));
        Map<?, ?> decisions =
                getField(getField(authority, "decisions", RecentDecisions.class), "decisionsBySetting", Map.class);
        Snapshots.writeEach(output, decisions.entrySet(), entry -> {
            long timeNs = getField(entry.getValue(), "timeNs", Long.class);
            output.writeUTF((String) entry.getKey());
            output.writeLong(timeNs);
            output.writeInt(getField(entry.getValue(), "checksum", Integer.class));
            output.writeUTF("");
            Snapshots.writeLongs(output, 0, timeNs);
        });

        Object settlement = getField(authority, "probedSettlement", Object.class);
        output.writeBoolean(settlement != null);
        if (settlement != null) {
            Snapshots.writeLongs(
                    output,
                    getField(settlement, "probeNumber", Long.class),
                    getField(settlement, "deadlineNs", Long.class));
            Snapshots.writeBytes(output, AdminJson.write(getField(settlement, "command", Command.class)));
        }
        Map<?, ?> rollouts = getField(authority, "rolloutsByNumber", Map.class);
        Snapshots.writeEach(output, rollouts.values(), rollout -> ((Rollout) rollout).writeSnapshot(output));
        output.writeInt(/* bustedTradeIds */ 0);
        output.writeLong(/* probeCount */ 0);
        output.writeInt(/* regroupings */ 0);
        output.writeLong(/* moveCount */ 0);
        output.writeInt(/* moves */ 0);
        output.writeInt(/* rangesByGateway */ 0);
    }
}
