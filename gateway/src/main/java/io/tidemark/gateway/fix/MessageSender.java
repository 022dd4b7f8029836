package io.tidemark.gateway.fix;

/** Numbers and stores the messages of all sessions, at the time of the current log entry. */
final class MessageSender {
    private final FieldWriter body = new FieldWriter();
    private long logTimeNs;
    private long wallTimeMs;
    private boolean hasSentInEntry;

    void beginEntry(long logTimeNs, long wallTimeUs) {
        this.logTimeNs = logTimeNs;
        wallTimeMs = wallTimeUs / 1_000;
        hasSentInEntry = false;
    }

    long getLogTimeNs() {
        return logTimeNs;
    }

    long getWallTimeMs() {
        return wallTimeMs;
    }

    boolean hasSentInEntry() {
        return hasSentInEntry;
    }

    FieldWriter beginBody() {
        return body.begin();
    }

    /** A session without a connection keeps the message for the resend that follows its next logon. */
    void send(FixSession session, char type, FieldWriter fields) {
        session.store.append(type, wallTimeMs, fields.encode());
        session.lastSendTimeNs = logTimeNs;
        hasSentInEntry = true;
    }
}
