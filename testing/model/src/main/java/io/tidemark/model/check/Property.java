package io.tidemark.model.check;

/** What the models assert. A state is quiescent if no message is in flight and no reclaim is due. */
public enum Property {
    /** No unit is committed to an order or a position and also available to anyone else. */
    NO_DOUBLE_SPENDING,
    /** Positions and live orders never exceed the recorded capacity. */
    WITHIN_CAPACITY,
    /** In a quiescent state, every unit is free, idle or committed, and the ledger agrees with the holders. */
    CONSERVATION,
    /** No engine refuses an order for a lack of lots if its gateway accepts it. */
    ACCEPTED_ORDER_HAS_LOTS,
    /** A gateway never holds a lease for an epoch that the lease's shard has reclaimed. */
    LEASE_ENDS_BEFORE_RECLAIM,
    /** Every engine refuses an order that the gateway accepts without a completed change. */
    CHANGE_BINDS_WHEN_COMPLETE,
    /** No order rests while shard 0 counts its gateway as lost, and so would not fence it. */
    LOST_GATEWAY_HAS_NO_ORDER,
    /** A withdrawal is acknowledged only out of the pool, once each slice has been emptied or reclaimed. */
    WITHDRAWAL_AFTER_RECALL,
    /** Once a lower limit is acknowledged, no holder can open a lot beyond it. */
    LIMIT_BINDS_WHEN_ACKNOWLEDGED,
    /** In a quiescent state, no holder denies an amount that is available anywhere. */
    NO_STALE_DENIAL,
    /** A claim that fits and meets no contention is granted, wherever the credit is. */
    NO_FALSE_REJECT,
    /** In a quiescent state, no order, withdrawal or limit change waits, and a deficit has absorbed all idle credit. */
    PROGRESS,
    /** Requests to the ledger are proportional to outside events, so holders and the ledger cannot livelock. */
    BOUNDED_REQUESTS,
    /** A client receives an account's events in the order of their sequence numbers in the log, without a gap. */
    EVENTS_IN_ORDER,
    /** A committed event does not wait for an engine that had no part in it. */
    EVENT_NEEDS_ONLY_ITS_ENGINE,
    /** The gateway of an account has exactly the account's fills, whichever gateways took their orders. */
    POSITION_MOVES_WHOLE,

    /** In a quiescent state, the shard grants hedge credit for the account's true position. */
    CONFIRMED_POSITION_IS_CURRENT,

    /** No two orders of an account with the same id trade. */
    ORDER_ID_TRADES_ONCE,

    /** A cluster that restarts from a checkpoint delivers exactly the credit that was sent. */
    CHECKPOINT_CONSERVES_CREDIT,
    /** A checkpoint has everything that was committed when the copy of the logs started. */
    CHECKPOINT_IS_RECENT,
    /** No leader lacks or replaces a committed entry of its group's log. */
    COMMITTED_ENTRY_SURVIVES,
    /** Three running replicas can elect a leader, and so can two that have excluded the third. */
    GROUP_RESUMES
}
