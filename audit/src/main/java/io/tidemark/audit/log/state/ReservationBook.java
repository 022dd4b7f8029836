package io.tidemark.audit.log.state;

import io.tidemark.audit.promise.AuditedPromise;
import io.tidemark.audit.promise.Violation;
import io.tidemark.protocol.lots.LotReservation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/** At one end of the channels between gateways and engines: the open reservations, and the orders that could use one. */
final class ReservationBook {
    private final List<LotReservation> openReservations = new ArrayList<>();
    private final Map<LotReservation, NavigableSet<Long>> undecidedKeysByTerms = new HashMap<>();

    void addUndecidedOrder(LotReservation terms, long orderKey) {
        undecidedKeysByTerms.computeIfAbsent(terms, key -> new TreeSet<>()).add(orderKey);
    }

    void removeUndecidedOrder(LotReservation terms, long orderKey) {
        undecidedKeysByTerms.computeIfPresent(terms, (key, orderKeys) -> {
            orderKeys.remove(orderKey);
            return orderKeys.isEmpty() ? null : orderKeys;
        });
    }

    /** Returns the key of the oldest undecided order with these terms. */
    OptionalLong findUndecidedOrder(LotReservation terms) {
        NavigableSet<Long> orderKeys = undecidedKeysByTerms.get(terms);
        return orderKeys == null ? OptionalLong.empty() : OptionalLong.of(orderKeys.first());
    }

    void addReservation(LotReservation reservation) {
        openReservations.add(reservation);
    }

    boolean tryRemoveReservation(LotReservation reservation) {
        return openReservations.remove(reservation);
    }

    List<LotReservation> listReservations(int gateway, int lastEpoch) {
        return openReservations.stream()
                .filter(reservation -> reservation.gateway() == gateway && reservation.epoch() <= lastEpoch)
                .toList();
    }

    /** Checks that the messages leave exactly {@code actualReservations} open. */
    void checkReservations(List<LotReservation> actualReservations) {
        List<LotReservation> unmatched = new ArrayList<>(openReservations);
        if (!actualReservations.stream().allMatch(unmatched::remove) || !unmatched.isEmpty()) {
            throw new Violation(
                    AuditedPromise.POSITION_LIMITS,
                    "the open reservations are %s, but the messages leave %s"
                            .formatted(actualReservations, openReservations));
        }
    }
}
