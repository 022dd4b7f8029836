package io.tidemark.model.move;

import io.tidemark.model.check.Property;

/** The rules of a move, each with a property that fails without it. */
enum MoveRule {
    /** The source hands over only once the account's orders have ended. */
    AWAIT_LAST_ORDER(Property.POSITION_MOVES_WHOLE),

    /** A probe passes the engine and the member's shard before the switch. */
    PROBE_FOR_FILLS(Property.POSITION_MOVES_WHOLE),

    /** A lost source gets the block too. */
    BLOCK_LOST_SOURCE(Property.POSITION_MOVES_WHOLE),

    /** The target first ends what it has left of an earlier stay. */
    RELEASE_AT_TARGET(Property.POSITION_MOVES_WHOLE),

    /** The shard ignores the positions that a gateway without the account confirms. */
    IGNORE_FOREIGN_CONFIRMATION(Property.CONFIRMED_POSITION_IS_CURRENT),

    /** The engine supplies the last order id of a lost source. */
    ASK_ENGINE_FOR_ORDER_ID(Property.ORDER_ID_TRADES_ONCE),

    /** The client holds the events behind an arrival until it has the departure. */
    AWAIT_DEPARTURE(Property.EVENTS_IN_ORDER),

    /** The client drops the events that precede its snapshot. */
    DROP_LATE_EVENTS(Property.EVENTS_IN_ORDER);

    final Property violatedProperty;

    MoveRule(Property violatedProperty) {
        this.violatedProperty = violatedProperty;
    }
}
