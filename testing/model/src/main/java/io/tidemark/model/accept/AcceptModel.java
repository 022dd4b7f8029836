package io.tidemark.model.accept;

import io.tidemark.model.check.Check;
import io.tidemark.model.check.Property;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Model;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One account with a committed undecided order at one engine, and a resting order that fills at another. Unlike in the other
 * models, the gateway's leader can lose its uncommitted entries, after which the channels deliver their messages again.
 */
public final class AcceptModel {
    /** When the client gets the response to the undecided order. The product uses only the first. */
    private enum Design {
        /** After the gateway has committed the engine's decision. */
        AFTER_COMMIT,
        /** As soon as the leader has the engine's committed reservation, with the account's next sequence number. */
        EARLY_WITH_NEXT_SEQUENCE,
        /** As early, but without a sequence number. The client drops the logged event as a duplicate. */
        EARLY_WITHOUT_SEQUENCE,
        /** As early, with a sequence number that the order's own entry has set aside. Later events follow it. */
        EARLY_WITH_RESERVED_SEQUENCE
    }

    /** A message of an engine, and the account event that it causes. */
    private enum Event {
        ACCEPTED,
        REJECTED,
        FILLED
    }

    private final Model model = new Model();
    private final Design design;

    /** What the engines have committed. */
    private final Cell<List<Event>> sent = model.createCell(List.of());

    private final Cell<List<Event>> leaderLog = model.createCell(List.of());
    private final Cell<List<Event>> committedLog = model.createCell(List.of());

    /** What the client has passed to the application. */
    private final Cell<List<Event>> received = model.createCell(List.of());

    private AcceptModel(Design design) {
        this.design = design;
        for (Event event : Event.values()) {
            model.addAction(
                    "an engine commits " + event,
                    () -> event == Event.FILLED ? !sent.get().contains(event) : !hasDecision(sent.get()),
                    () -> appendEvent(sent, event));
            model.addAction(
                    "the leader appends " + event,
                    () -> sent.get().contains(event) && !leaderLog.get().contains(event),
                    () -> appendEvent(leaderLog, event));
        }
        model.addAction(
                "the gateway commits an entry",
                this::hasUncommittedEntry,
                () -> appendEvent(committedLog, getFirstUncommittedEvent()));
        model.addAction(
                "a new leader lacks the uncommitted entries",
                this::hasUncommittedEntry,
                () -> leaderLog.set(committedLog.get()));
        model.addAction(
                "the client receives ACCEPTED before its commit",
                this::canRespondEarly,
                () -> appendEvent(received, Event.ACCEPTED));
        model.addAction(
                "the client receives a committed event",
                () -> !listUnreceivedEvents().isEmpty(),
                () -> appendEvent(received, listUnreceivedEvents().get(0)));
        model.addAssertion(Property.EVENTS_IN_ORDER, this::hasReceivedInOrder);
        model.addAssertion(
                Property.EVENT_NEEDS_ONLY_ITS_ENGINE, () -> listEvents().containsAll(committedLog.get()));
    }

    public static List<Check> createChecks() {
        return List.of(
                createCheck(Design.AFTER_COMMIT, null),
                createCheck(Design.EARLY_WITH_NEXT_SEQUENCE, Property.EVENTS_IN_ORDER),
                createCheck(Design.EARLY_WITHOUT_SEQUENCE, Property.EVENTS_IN_ORDER),
                createCheck(Design.EARLY_WITH_RESERVED_SEQUENCE, Property.EVENT_NEEDS_ONLY_ITS_ENGINE));
    }

    private static Check createCheck(Design design, @Nullable Property expectedViolation) {
        return new Check(
                Check.formatName("accept/", design),
                /* isQuick= */ true,
                () -> new AcceptModel(design).model,
                expectedViolation);
    }

    /** The most careful leader: the client has every event that precedes the response, and each of them is committed. */
    private boolean canRespondEarly() {
        return design != Design.AFTER_COMMIT
                && hasUncommittedEntry()
                && getFirstUncommittedEvent() == Event.ACCEPTED
                && received.get().equals(listEvents());
    }

    /** Returns the committed events that have a sequence number, in its order. */
    private List<Event> listEvents() {
        if (design != Design.EARLY_WITH_RESERVED_SEQUENCE) {
            return committedLog.get();
        }
        return hasDecision(committedLog.get())
                ? committedLog.get().stream().sorted(Comparator.naturalOrder()).toList()
                : List.of();
    }

    private List<Event> listUnreceivedEvents() {
        return design == Design.EARLY_WITHOUT_SEQUENCE
                ? listEvents().stream()
                        .filter(event -> !received.get().contains(event))
                        .toList()
                : listEvents().stream().skip(received.get().size()).toList();
    }

    private boolean hasReceivedInOrder() {
        int length = Math.min(received.get().size(), listEvents().size());
        return received.get().subList(0, length).equals(listEvents().subList(0, length));
    }

    private boolean hasUncommittedEntry() {
        return leaderLog.get().size() > committedLog.get().size();
    }

    private Event getFirstUncommittedEvent() {
        return leaderLog.get().get(committedLog.get().size());
    }

    private static boolean hasDecision(List<Event> events) {
        return events.contains(Event.ACCEPTED) || events.contains(Event.REJECTED);
    }

    private static void appendEvent(Cell<List<Event>> events, Event event) {
        events.set(Stream.concat(events.get().stream(), Stream.of(event)).toList());
    }
}
