package io.tidemark.model.checkpoint;

import io.tidemark.model.check.Check;
import io.tidemark.model.check.Property;
import io.tidemark.model.checkpoint.CutSearch.Entry;
import io.tidemark.model.checkpoint.CutSearch.Kind;
import io.tidemark.model.checkpoint.CutSearch.Rule;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups send each other credit, while a reader copies each one's snapshot and log at a time of its own. In a model with a loss, no
 * group has a snapshot, and one restarts without its last entry and sends another amount at the same position.
 */
public final class CheckpointModel {
    private static final int NOT_COPIED = -1;

    private final Model model = new Model();
    private final List<Cell<List<Entry>>> logs = new ArrayList<>();
    private final List<Cell<List<Entry>>> copies = new ArrayList<>();
    private final List<Variable> snapshotLengths = new ArrayList<>();
    /** Each log's length when the first one was copied. */
    private final List<Variable> startLengths = new ArrayList<>();

    private final Variable copiedGroups = model.createVariable(0);
    private final Variable lossCount = model.createVariable(0);
    private final Variable remainingSendCount;
    private final @Nullable Rule removedRule;

    private CheckpointModel(int groupCount, int sendCount, boolean hasLoss, @Nullable Rule removedRule) {
        this.removedRule = removedRule;
        remainingSendCount = model.createVariable(sendCount);
        for (int group = 0; group < groupCount; group++) {
            logs.add(model.createCell(List.of()));
            copies.add(model.createCell(List.of()));
            snapshotLengths.add(model.createVariable(0));
            startLengths.add(model.createVariable(NOT_COPIED));
        }
        for (int group = 0; group < groupCount; group++) {
            for (int peer = 0; peer < groupCount; peer++) {
                if (peer != group) {
                    addChannelActions(group, peer);
                }
            }
            addStorageActions(group, hasLoss);
        }
        model.addAssertion(
                Property.CHECKPOINT_CONSERVES_CREDIT,
                () -> !areAllCopied()
                        || findCut().map(CheckpointModel::conservesCredit).orElse(true));
        model.addAssertion(Property.CHECKPOINT_IS_RECENT, () -> !areAllCopied() || hasLoss || isCutRecent());
    }

    public static List<Check> createChecks() {
        List<Check> checks = new ArrayList<>(List.of(
                createCheck("checkpoint/two-groups", 2, 3, false, null),
                createCheck("checkpoint/three-groups", 3, 2, false, null),
                createCheck("checkpoint/lost-entry", 2, 2, true, null)));
        for (Rule rule : Rule.values()) {
            checks.add(createCheck(
                    Check.formatName("checkpoint/without-", rule), 2, 2, rule == Rule.COMPARE_CONTENT, rule));
        }
        return checks;
    }

    private static Check createCheck(
            String name, int groupCount, int sendCount, boolean hasLoss, @Nullable Rule removedRule) {
        Property violation = removedRule == Rule.REPEAT_UNTIL_BLOCKED
                ? Property.CHECKPOINT_IS_RECENT
                : Property.CHECKPOINT_CONSERVES_CREDIT;
        return new Check(
                name,
                /* isQuick= */ true,
                () -> new CheckpointModel(groupCount, sendCount, hasLoss, removedRule).model,
                removedRule == null ? null : violation);
    }

    private void addChannelActions(int group, int peer) {
        model.addAction("group " + group + " sends credit to " + peer, () -> remainingSendCount.get() > 0, () -> {
            remainingSendCount.add(-1);
            appendEntry(group, new Entry(Kind.SEND, peer, 1 + lossCount.get()));
        });
        model.addAction(
                "group " + group + " receives from " + peer,
                () -> listAmounts(group, Kind.RECEIVE, peer).size()
                        < listAmounts(peer, Kind.SEND, group).size(),
                () -> {
                    int position = listAmounts(group, Kind.RECEIVE, peer).size();
                    appendEntry(
                            group,
                            new Entry(
                                    Kind.RECEIVE,
                                    peer,
                                    listAmounts(peer, Kind.SEND, group).get(position)));
                });
        model.addAction(
                "group " + group + " drops a message that " + peer + " has acknowledged",
                () -> listAmounts(group, Kind.DROP, peer).size()
                        < Math.min(
                                listAmounts(peer, Kind.RECEIVE, group).size(),
                                listAmounts(group, Kind.SEND, peer).size()),
                () -> appendEntry(group, new Entry(Kind.DROP, peer, 0)));
    }

    private void addStorageActions(int group, boolean hasLoss) {
        Cell<List<Entry>> log = logs.get(group);
        model.addAction(
                "group " + group + " saves a snapshot, and trims its log",
                () -> !hasLoss && !isCopied(group),
                () -> snapshotLengths.get(group).set(log.get().size()));
        model.addAction(
                "group " + group + " restarts without its last entry",
                () -> hasLoss && lossCount.get() == 0 && !log.get().isEmpty(),
                () -> {
                    lossCount.add(1);
                    log.set(List.copyOf(log.get().subList(0, log.get().size() - 1)));
                });
        model.addAction("the reader copies group " + group, () -> !isCopied(group), () -> {
            for (int other = 0; copiedGroups.get() == 0 && other < logs.size(); other++) {
                startLengths.get(other).set(logs.get(other).get().size());
            }
            copiedGroups.add(1 << group);
            copies.get(group).set(log.get());
        });
    }

    private Optional<List<List<Entry>>> findCut() {
        return new CutSearch(
                        copies.stream().map(Cell::get).toList(),
                        snapshotLengths.stream().mapToInt(Variable::get).toArray(),
                        removedRule)
                .findCut();
    }

    /** Unless a snapshot followed the start of the copy, there is a cut, and it has everything that was committed by then. */
    private boolean isCutRecent() {
        Optional<List<List<Entry>>> cut = findCut();
        return cut.isEmpty()
                ? streamGroups()
                        .anyMatch(group -> snapshotLengths.get(group).get()
                                > startLengths.get(group).get())
                : streamGroups()
                        .allMatch(group -> cut.get().get(group).size()
                                >= startLengths.get(group).get());
    }

    /** After a restart from the cut, each receiver gets those retained messages that continue its stream. It must end up with what was sent. */
    private static boolean conservesCredit(List<List<Entry>> cut) {
        for (int sender = 0; sender < cut.size(); sender++) {
            for (int receiver = 0; receiver < cut.size(); receiver++) {
                List<Integer> sent = CutSearch.listAmounts(cut.get(sender), Kind.SEND, receiver);
                List<Integer> received =
                        new ArrayList<>(CutSearch.listAmounts(cut.get(receiver), Kind.RECEIVE, sender));
                int droppedCount = CutSearch.listAmounts(cut.get(sender), Kind.DROP, receiver)
                        .size();
                while (received.size() >= droppedCount && received.size() < sent.size()) {
                    received.add(sent.get(received.size()));
                }
                if (!received.equals(sent)) {
                    return false;
                }
            }
        }
        return true;
    }

    private IntStream streamGroups() {
        return IntStream.range(0, logs.size());
    }

    private boolean areAllCopied() {
        return streamGroups().allMatch(this::isCopied);
    }

    private boolean isCopied(int group) {
        return (copiedGroups.get() & 1 << group) != 0;
    }

    private List<Integer> listAmounts(int group, Kind kind, int peer) {
        return CutSearch.listAmounts(logs.get(group).get(), kind, peer);
    }

    private void appendEntry(int group, Entry entry) {
        logs.get(group)
                .set(Stream.concat(logs.get(group).get().stream(), Stream.of(entry))
                        .toList());
    }
}
