package io.tidemark.model.move;

/** A message between groups, or to the client. Unused fields are 0. */
record Message(Type type, int gateway, int value, int orderId) {
    enum Type {
        /** {@code value} is the order's epoch. */
        PLACE,
        CANCEL,
        FILLED,
        REMOVED,
        /** {@code value} is the position. */
        CONFIRMATION,
        LEASE,
        /** {@code gateway} is the number of the move. */
        RELEASE,
        /** {@code gateway} is the number of the move, and {@code value} the last sequence. The target's has neither. */
        RELEASED,
        READY,
        PROBE,
        /** {@code value} is the last sequence. */
        SWITCH,
        /** {@code value} is the position. */
        POSITION,
        /** {@code value} is the sequence number. */
        EVENT,
        DEPARTURE,
        /** {@code value} is the last sequence. */
        ARRIVAL,
        ARRIVAL_AFTER_LOSS
    }

    static Message create(Type type) {
        return new Message(type, 0, 0, 0);
    }

    static Message create(Type type, int value) {
        return new Message(type, 0, value, 0);
    }
}
