package io.tidemark.model.protocol;

/** The kind of the one resource that a shard owns. An opening order needs every shard's resource. */
enum Resource {
    FUNDS,
    POSITION_LIMIT;

    /** Returns how much of this resource one lot with margin {@code lotMargin} uses. */
    int getLotCost(int lotMargin) {
        return this == FUNDS ? lotMargin : 1;
    }
}
