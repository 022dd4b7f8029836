package io.tidemark.model.protocol;

import static io.tidemark.model.protocol.Resource.FUNDS;
import static io.tidemark.model.protocol.Resource.POSITION_LIMIT;

import io.tidemark.model.check.Check;
import java.util.ArrayList;
import java.util.List;

/** Bounds that each concentrate on a few features, in a quick and a large size. */
public enum ProtocolConfiguration {
    /** Opens and closes on two engines across a fence, while the limit falls. */
    FENCE {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.engineCount = 2;
            bounds.capacity = isLarge ? 3 : 2;
            bounds.carriedLots = 1;
            bounds.openingSlice = 1;
            bounds.orderCount = isLarge ? 3 : 2;
            bounds.fenceCount = 1;
            bounds.reductionCount = 2;
            bounds.transferWindow = 2;
        }
    },
    /** Every order needs two shards, and either may fence. */
    SHARDS {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.resources = List.of(FUNDS, POSITION_LIMIT);
            bounds.engineCount = isLarge ? 2 : 1;
            bounds.openingSlice = 1;
            bounds.orderCount = 2;
            bounds.fenceCount = 1;
            bounds.reductionCount = 1;
        }
    },
    /** A second fence overlaps the first; when large, it may overtake it through another shard. */
    EPOCHS {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.resources = isLarge ? List.of(FUNDS, POSITION_LIMIT) : List.of(POSITION_LIMIT);
            bounds.orderCount = 2;
            bounds.fenceCount = 2;
        }
    },
    /** Several replaces of one order in flight, crossed by partial fills. */
    REPLACES {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.resources = List.of(FUNDS);
            bounds.capacity = 8;
            bounds.openingSlice = bounds.capacity;
            bounds.replaceCount = isLarge ? 3 : 2;
            bounds.terms = isLarge
                    ? List.of(new Terms(1, 3), new Terms(2, 2), new Terms(3, 1), new Terms(4, 1))
                    : List.of(new Terms(2, 2), new Terms(4, 1));
        }
    },
    /** Replaces that cross a fence and a loss. */
    REPLACE_AND_FENCE {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.resources = List.of(FUNDS);
            bounds.capacity = isLarge ? 4 : 2;
            bounds.orderCount = isLarge ? 2 : 1;
            bounds.replaceCount = 2;
            bounds.terms = List.of(Terms.ONE_LOT, new Terms(2, 1), new Terms(1, 2));
            bounds.fenceCount = 1;
            bounds.reductionCount = 1;
        }
    },
    /** Orders take their lots at the gateway or at their engine, across a fence, while the limit falls. */
    ENGINE_SLICES {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.hasEngineSlices = true;
            bounds.engineCount = isLarge ? 2 : 1;
            bounds.capacity = isLarge ? 3 : 2;
            bounds.carriedLots = 1;
            bounds.orderCount = 2;
            bounds.terms = List.of(Terms.ONE_LOT, new Terms(1, 1, 0));
            bounds.fenceCount = 1;
            bounds.reductionCount = 1;
        }
    },
    /** Replaces that shift an order's lots between the two slices, crossed by partial fills; when large, by a fence too. */
    ENGINE_REPLACES {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.hasEngineSlices = true;
            bounds.capacity = 3;
            bounds.openingSlice = 1;
            bounds.replaceCount = 2;
            bounds.terms = isLarge
                    ? List.of(new Terms(1, 1, 0), new Terms(2, 1, 1), new Terms(3, 1, 1), new Terms(3, 1))
                    : List.of(new Terms(1, 1, 0), new Terms(2, 1, 1), new Terms(2, 1));
            bounds.fenceCount = isLarge ? 1 : 0;
        }
    },
    /** Reservations that are right, wrong, late or repeated, across a fence. */
    RESERVATIONS {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.hasEngineSlices = true;
            bounds.capacity = 2;
            bounds.orderCount = isLarge ? 2 : 1;
            bounds.reservationCount = 2;
            bounds.terms = List.of(new Terms(1, 1, 0), new Terms(2, 1, 0));
            bounds.fenceCount = 1;
        }
    },
    /** A second engine tells the gateway of the fence, so a reservation can arrive in the next epoch. */
    RESERVATION_EPOCHS {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.hasEngineSlices = true;
            bounds.engineCount = 2;
            bounds.capacity = isLarge ? 2 : 1;
            bounds.reservationCount = isLarge ? 2 : 1;
            bounds.terms = List.of(new Terms(1, 1, 0));
            bounds.fenceCount = 1;
        }
    },
    /** Leases that expire, are renewed and are given up, over three epochs. */
    LEASES {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.engineCount = isLarge ? 2 : 1;
            bounds.orderCount = isLarge ? 2 : 1;
            bounds.fenceCount = 2;
            bounds.leaseTicks = 2;
        }
    },
    /** A change that crosses a fence by either shard, and a closing order, which needs no credit. */
    CHANGES {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.resources = List.of(FUNDS, POSITION_LIMIT);
            bounds.carriedLots = 1;
            bounds.transferWindow = isLarge ? 1 : 0;
            bounds.fenceCount = 1;
            bounds.leaseTicks = 1;
            bounds.canLeaseExpire = isLarge;
            bounds.hasChange = true;
        }
    },
    /** Leases, a fence, a replace and reductions together; when large, on two shards. */
    COMBINED {
        @Override
        void setBounds(SearchBounds bounds, boolean isLarge) {
            bounds.resources = isLarge ? List.of(FUNDS, POSITION_LIMIT) : List.of(FUNDS);
            bounds.replaceCount = 1;
            bounds.fenceCount = 1;
            bounds.reductionCount = 1;
            bounds.leaseTicks = 1;
        }
    };

    abstract void setBounds(SearchBounds bounds, boolean isLarge);

    /** Returns each configuration in both sizes, and one check for each removed rule. */
    public static List<Check> createChecks() {
        List<Check> checks = new ArrayList<>();
        for (ProtocolConfiguration configuration : values()) {
            String name = Check.formatName("protocol/", configuration);
            checks.add(new Check(
                    name, true, () -> ProtocolModel.createModel(configuration.createBounds(false), null), null));
            checks.add(new Check(
                    name + "-large",
                    false,
                    () -> ProtocolModel.createModel(configuration.createBounds(true), null),
                    null));
        }
        for (ProtocolRule rule : ProtocolRule.values()) {
            checks.add(new Check(
                    Check.formatName("protocol/without-", rule),
                    true,
                    () -> ProtocolModel.createModel(rule.configuration.createBounds(false), rule),
                    rule.guardedProperty));
        }
        return checks;
    }

    private SearchBounds createBounds(boolean isLarge) {
        var bounds = new SearchBounds();
        setBounds(bounds, isLarge);
        return bounds;
    }
}
