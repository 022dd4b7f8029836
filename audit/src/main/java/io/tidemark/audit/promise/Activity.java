package io.tidemark.audit.promise;

/** The numbers of account events, of transfers that moved money and of operators' marks in the logs or in a history. */
public record Activity(long eventCount, long transferCount, long markCount) {
    public boolean includes(Activity other) {
        return eventCount >= other.eventCount && transferCount >= other.transferCount && markCount >= other.markCount;
    }
}
