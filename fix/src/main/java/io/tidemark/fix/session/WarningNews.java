package io.tidemark.fix.session;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import io.tidemark.fix.state.FixSession;
import io.tidemark.fix.state.GatewayLookup;
import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.warning.Warning;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;

/** Sends warnings as {@code News} to the sessions that have asked for them: the current ones at each logon, and then every change. */
public final class WarningNews {
    static final int WARNINGS_TAG = 9407;

    private final GatewayLookup lookup;
    private final SessionTable sessions;
    private final FixSender sender;

    public WarningNews(GatewayLookup lookup, SessionTable sessions, FixSender sender) {
        this.lookup = lookup;
        this.sessions = sessions;
        this.sender = sender;
    }

    /** The first message states how many follow. Every earlier warning that is not among them has ended. */
    void sendCurrentWarnings(FixSession session) {
        List<Warning> warnings = lookup.getWarnings()
                .streamActiveWarnings()
                .filter(warning -> isVisible(warning, session))
                .toList();
        sender.send(session, FIX44MsgTypes.News, sender.createNews("warnings", "count=" + warnings.size()));
        warnings.forEach(warning -> sendWarning(session, warning));
    }

    public void onChange(Warning warning) {
        for (FixSession session : sessions.getSessions()) {
            if (session.receivesWarnings && session.isConnected() && isVisible(warning, session)) {
                sendWarning(session, warning);
            }
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(
                output,
                sessions.getSessions().stream()
                        .filter(session -> session.receivesWarnings)
                        .toList(),
                session -> output.writeLong(session.clientId));
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> sessions.getByClientId(input.readLong()).receivesWarnings = true);
    }

    private boolean isVisible(Warning warning, FixSession session) {
        return lookup.getAudience()
                .isVisible(
                        warning.key(),
                        member -> member == session.member,
                        lookup.getUsers().findAccounts(session.userId));
    }

    private void sendWarning(FixSession session, Warning warning) {
        LimitUse row = warning.createRow(lookup.getReferenceData());
        String text = Codes.getCode(row.scope()) + "=" + row.id()
                + (row.product() == null ? "" : " product=" + row.product())
                + " level=" + row.level() + " used=" + row.used()
                + (row.limit() == null ? "" : " limit=" + row.limit());
        sender.send(session, FIX44MsgTypes.News, sender.createNews(Codes.getCode(row.kind()), text));
    }
}
