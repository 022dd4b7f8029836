package io.tidemark.protocol.admin;

/** What moves a product's marks. */
public enum MarkSource {
    /** The exchange's own trades and quotes. */
    TRADES,
    /** The {@link FeedMarks} of an outside feed alone. */
    FEED
}
