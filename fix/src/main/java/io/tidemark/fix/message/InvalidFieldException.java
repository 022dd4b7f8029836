package io.tidemark.fix.message;

/** A field of a FIX message is missing or malformed. It is answered with a session-level Reject. */
public final class InvalidFieldException extends Exception {
    private static final long serialVersionUID = 1;

    public final int tag;
    public final int sessionRejectReason;

    public InvalidFieldException(int tag, int sessionRejectReason, String problem) {
        super("tag " + tag + " " + problem, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.tag = tag;
        this.sessionRejectReason = sessionRejectReason;
    }
}
