package io.tidemark.protocol.admin;

/** The numbers of {@code FillReport} and {@code Mark} messages on the channel from one engine to one shard. */
public record FeedPosition(long fillCount, long markCount) {
    public boolean hasReached(FeedPosition target) {
        return fillCount >= target.fillCount && markCount >= target.markCount;
    }
}
