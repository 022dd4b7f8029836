package io.tidemark.audit.promise;

/** Identifies a deposit or a withdrawal. */
public record TransferKey(String member, long transferId) {
    @Override
    public String toString() {
        return "transfer " + transferId + " of member " + member;
    }
}
