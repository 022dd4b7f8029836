package io.tidemark.model.protocol;

import static io.tidemark.model.check.Property.ACCEPTED_ORDER_HAS_LOTS;
import static io.tidemark.model.check.Property.CHANGE_BINDS_WHEN_COMPLETE;
import static io.tidemark.model.check.Property.CONSERVATION;
import static io.tidemark.model.check.Property.LEASE_ENDS_BEFORE_RECLAIM;
import static io.tidemark.model.check.Property.LOST_GATEWAY_HAS_NO_ORDER;
import static io.tidemark.model.check.Property.NO_DOUBLE_SPENDING;
import static io.tidemark.model.check.Property.WITHIN_CAPACITY;
import static io.tidemark.model.protocol.ProtocolConfiguration.CHANGES;
import static io.tidemark.model.protocol.ProtocolConfiguration.FENCE;
import static io.tidemark.model.protocol.ProtocolConfiguration.LEASES;
import static io.tidemark.model.protocol.ProtocolConfiguration.REPLACES;
import static io.tidemark.model.protocol.ProtocolConfiguration.REPLACE_AND_FENCE;
import static io.tidemark.model.protocol.ProtocolConfiguration.RESERVATIONS;

import io.tidemark.model.check.Property;

/** A rule of the protocol, with a configuration and the property that fails there if the rule is removed. */
enum ProtocolRule {
    /** A shard does not reclaim on a timeout alone. */
    AWAIT_BARRIERS(LEASES, NO_DOUBLE_SPENDING),
    /** The barrier of one engine is not enough. */
    AWAIT_EVERY_BARRIER(FENCE, NO_DOUBLE_SPENDING),
    /** A shard keeps a separate outstanding amount for each epoch. */
    KEY_OUTSTANDING_BY_EPOCH(FENCE, NO_DOUBLE_SPENDING),
    /** A shard ignores a return from an epoch that it has reclaimed. */
    DROP_RECLAIMED_RETURN(FENCE, NO_DOUBLE_SPENDING),
    /** A shard grants nothing to a fenced epoch. */
    STOP_GRANTS_AT_FENCE(FENCE, CONSERVATION),

    /** A loss, a withdrawal or a lower limit is recorded only out of free credit. */
    REDUCE_FROM_POOL_ONLY(FENCE, WITHIN_CAPACITY),
    /** An engine cancels the resting orders of a fenced epoch. */
    CANCEL_FENCED_ORDERS(FENCE, NO_DOUBLE_SPENDING),
    /** An engine refuses a late order of a fenced epoch. */
    REFUSE_OLD_ORDER(FENCE, NO_DOUBLE_SPENDING),
    /** A gateway starts an epoch with empty slices. */
    DROP_IDLE_IN_NEW_EPOCH(FENCE, NO_DOUBLE_SPENDING),
    /** A gateway does not reuse what an order of an older epoch releases. */
    DROP_OLD_RELEASE(FENCE, NO_DOUBLE_SPENDING),
    /** A gateway ignores a grant to an older epoch. */
    DROP_OLD_GRANT(FENCE, NO_DOUBLE_SPENDING),
    /** A gateway refuses to replace an order of an older epoch. */
    REFUSE_OLD_REPLACE(REPLACE_AND_FENCE, CONSERVATION),
    /** A replace releases nothing until the engine confirms it. */
    FREEZE_ALL_VERSIONS(REPLACES, NO_DOUBLE_SPENDING),
    /** The lots of an unconfirmed replace are frozen at the largest lot margin of the versions up to it. */
    FREEZE_AT_EARLIER_MARGINS(REPLACES, NO_DOUBLE_SPENDING),
    /** An engine takes the lots that the gateway lacked before the order touches the book. */
    COVER_ORDER_AT_ENGINE(ProtocolConfiguration.ENGINE_SLICES, NO_DOUBLE_SPENDING),
    /** It does the same before it applies a replace. */
    COVER_REPLACE_AT_ENGINE(ProtocolConfiguration.ENGINE_REPLACES, NO_DOUBLE_SPENDING),
    /** A fill reduces the loan of the holder whose slice covered its lots. */
    BOOK_FILL_TO_ITS_SOURCE(ProtocolConfiguration.ENGINE_SLICES, CONSERVATION),
    /** The lots that a fenced order took from an engine's slice go back to that slice. */
    RELEASE_ENGINE_LOTS_AT_FENCE(ProtocolConfiguration.ENGINE_SLICES, CONSERVATION),
    /** A reservation never ends by a timeout. */
    KEEP_RESERVATION(RESERVATIONS, ACCEPTED_ORDER_HAS_LOTS),
    /** An engine reserves no lots while an order waits for them, because the gateway would accept that order. */
    RESERVE_AFTER_WAITING_ORDERS(RESERVATIONS, ACCEPTED_ORDER_HAS_LOTS),
    /** A reservation accepts only an order of its own epoch. */
    MATCH_RESERVED_EPOCH(ProtocolConfiguration.RESERVATION_EPOCHS, ACCEPTED_ORDER_HAS_LOTS),
    /** A client may repeat a lost request with other terms, so the id of the request is not enough. */
    MATCH_RESERVED_TERMS(RESERVATIONS, ACCEPTED_ORDER_HAS_LOTS),
    /** A gateway releases a reservation that matches no undecided order. */
    RELEASE_UNUSED_RESERVATION(RESERVATIONS, CONSERVATION),
    /** A fence releases the reservations of its epoch. */
    RELEASE_RESERVATION_AT_FENCE(RESERVATIONS, CONSERVATION),
    /** An engine ignores a late request of a fenced epoch. */
    REFUSE_FENCED_RESERVATION(RESERVATIONS, CONSERVATION),
    /** An engine ignores a late release of a fenced epoch. */
    DROP_FENCED_RELEASE(RESERVATIONS, NO_DOUBLE_SPENDING),
    /** A shard reclaims only after its lease to the epoch has expired or been given up. */
    AWAIT_LEASE_EXPIRY(LEASES, LEASE_ENDS_BEFORE_RECLAIM),

    /** A gateway counts a lease from its request, not from the arrival of the grant. */
    COUNT_LEASE_FROM_REQUEST(LEASES, LEASE_ENDS_BEFORE_RECLAIM),
    /** A gateway starts an epoch with no lease. */
    DROP_LEASE_IN_NEW_EPOCH(LEASES, LEASE_ENDS_BEFORE_RECLAIM),
    /** A gateway accepts no order in a new epoch, not even a close, before a lease confirms that epoch. */
    CONFIRM_NEW_EPOCH(CHANGES, LOST_GATEWAY_HAS_NO_ORDER),
    /** Only the lease of shard 0 confirms an epoch. */
    CONFIRM_AT_SHARD_0(CHANGES, CHANGE_BINDS_WHEN_COMPLETE),
    /** A change awaits a gateway again once that has asked for a lease in a later epoch. */
    AWAIT_RETURNED_GATEWAY(CHANGES, CHANGE_BINDS_WHEN_COMPLETE);

    final ProtocolConfiguration configuration;
    final Property guardedProperty;

    ProtocolRule(ProtocolConfiguration configuration, Property guardedProperty) {
        this.configuration = configuration;
        this.guardedProperty = guardedProperty;
    }
}
