package io.tidemark.gateway.fix;

/** A field of a FIX message is missing or malformed. It is answered with a session-level Reject. */
final class InvalidFieldException extends Exception {
    private static final long serialVersionUID = 1;

    final int tag;
    final int sessionRejectReason;

    InvalidFieldException(int tag, int sessionRejectReason, String problem) {
        super("tag " + tag + " " + problem, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
        this.tag = tag;
        this.sessionRejectReason = sessionRejectReason;
    }
}
