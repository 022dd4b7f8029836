package io.tidemark.model.recovery;

import static io.tidemark.model.recovery.ReplicaModel.NO_REPLICA;

import io.tidemark.model.Check;
import io.tidemark.model.Property;
import io.tidemark.model.recovery.ReplicaModel.Progress;
import io.tidemark.model.recovery.ReplicaModel.Role;
import io.tidemark.model.recovery.Storage.Exclusion;
import io.tidemark.model.recovery.Storage.Phase;
import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group under elections, restarts and one disk that returns empty or as an earlier copy. No timer is modelled: a leader may
 * exclude or readmit any follower at any time. A request, its sync and its response are one step, which need not happen.
 */
public final class RecoveryModel {
    private static final int ALL_MASK = 0b111;
    private static final int FIRST_TERM = 3;

    /** With {@code isRestricted}, only replica 2 is excluded, and only a disk with an active exclusion is backed up. */
    private record Bounds(int campaignCount, int entryCount, int recordCount, int restartCount, boolean isRestricted) {}

    private record Backup(int replica, Storage storage) {}

    private record Commit(int term, List<Integer> log) {}

    private final Model model = new Model();
    private final @Nullable RecoveryRule removedRule;
    private final boolean isRestricted;
    private final List<ReplicaModel> replicas;
    private final Variable remainingCampaigns;
    private final Variable remainingEntries;
    private final Variable remainingRecords;
    private final Variable remainingRestarts;
    private final Cell<Boolean> hasLostDisk = model.createCell(false);
    private final Cell<Backup> backup = model.createCell(new Backup(NO_REPLICA, Storage.EMPTY));
    private final Cell<Commit> commit = model.createCell(new Commit(FIRST_TERM, List.of(FIRST_TERM)));
    private final Cell<Boolean> hasConflictingCommit = model.createCell(false);

    private RecoveryModel(Bounds bounds, @Nullable RecoveryRule removedRule) {
        this.removedRule = removedRule;
        isRestricted = bounds.isRestricted;
        remainingCampaigns = model.createVariable(bounds.campaignCount);
        remainingEntries = model.createVariable(bounds.entryCount);
        remainingRecords = model.createVariable(bounds.recordCount);
        remainingRestarts = model.createVariable(bounds.restartCount);
        Storage initialStorage = Storage.EMPTY.withTerm(FIRST_TERM).withLog(List.of(FIRST_TERM));
        replicas = IntStream.range(0, 3)
                .mapToObj(id -> new ReplicaModel(model, id, initialStorage, id == 0 ? Role.LEADER : Role.FOLLOWER))
                .toList();
        for (ReplicaModel replica : replicas) {
            addFaults(replica);
            addLocalActions(replica);
            replicas.stream().filter(peer -> peer.id != replica.id).forEach(peer -> addRequests(replica, peer));
        }
        model.addAssertion(Property.COMMITTED_ENTRY_SURVIVES, this::doLeadersHaveCommittedEntries);
        model.addAssertion(Property.GROUP_RESUMES, this::canElectLeader);
    }

    /** Returns the protocol in several sizes, and one check for each removed rule. */
    public static List<Check> createChecks() {
        List<Check> checks = new ArrayList<>();
        checks.add(createCheck("recovery/rejoin", true, new Bounds(1, 1, 4, 0, true), null));
        checks.add(createCheck("recovery/rejoin-large", false, new Bounds(2, 1, 4, 0, true), null));
        checks.add(createCheck("recovery/restarts-large", false, new Bounds(1, 1, 4, 2, true), null));
        checks.add(createCheck("recovery/any-backup-large", false, new Bounds(1, 1, 4, 0, false), null));
        checks.add(createCheck("recovery/elections-large", false, new Bounds(2, 0, 3, 0, false), null));
        for (RecoveryRule rule : RecoveryRule.values()) {
            var bounds = new Bounds(rule == RecoveryRule.REFUSE_VOTE ? 2 : 1, 1, 4, 0, true);
            checks.add(createCheck(Check.formatName("recovery/without-", rule), true, bounds, rule));
        }
        return checks;
    }

    private static Check createCheck(String name, boolean isQuick, Bounds bounds, @Nullable RecoveryRule rule) {
        return new Check(
                name, isQuick, () -> new RecoveryModel(bounds, rule).model, rule == null ? null : rule.guardedProperty);
    }

    private boolean hasRule(RecoveryRule rule) {
        return rule != removedRule;
    }

    private void addFaults(ReplicaModel replica) {
        model.addAction(replica.id + " restarts", () -> remainingRestarts.get() > 0, () -> {
            remainingRestarts.add(-1);
            replica.restartProcess();
        });
        model.addAction(
                replica.id + " is backed up",
                () -> !hasLostDisk.get()
                        && backup.get().replica == NO_REPLICA
                        && (!isRestricted || replica.getExclusion().phase() == Phase.ACTIVE),
                () -> backup.set(new Backup(replica.id, replica.storage.get())));
        model.addAction(
                replica.id + " restarts from its backup, or empty without one",
                () -> !hasLostDisk.get() && (backup.get().replica == replica.id || backup.get().replica == NO_REPLICA),
                () -> {
                    replica.storage.set(backup.get().storage);
                    replica.restartProcess();
                    hasLostDisk.set(true);
                    backup.set(new Backup(NO_REPLICA, Storage.EMPTY));
                });
    }

    private void addLocalActions(ReplicaModel replica) {
        model.addAction(
                replica.id + " campaigns",
                () -> remainingCampaigns.get() > 0 && !replica.hasRole(Role.STARTING),
                () -> startCampaign(replica));
        model.addAction(
                replica.id + " appends an entry",
                () -> remainingEntries.get() > 0 && replica.hasRole(Role.LEADER),
                () -> {
                    remainingEntries.add(-1);
                    appendEntry(replica);
                });
        model.addAction(
                replica.id + " records a pending exclusion",
                () -> remainingRecords.get() > 0
                        && replica.excludedFollower.get() != NO_REPLICA
                        && !hasOwnPendingRecord(replica)
                        && (replica.partnerProgress.get() != Progress.NOTHING || !hasRule(RecoveryRule.COPY_LOG_FIRST)),
                () -> writeRecord(replica, Phase.PENDING));
        model.addAction(
                replica.id + " activates the exclusion",
                () -> canLeavePendingPhase(replica, RecoveryRule.SYNC_BEFORE_EXCLUSION),
                () -> writeRecord(replica, Phase.ACTIVE));
        model.addAction(
                replica.id + " ends the exclusion",
                () -> canLeavePendingPhase(replica, RecoveryRule.SYNC_BEFORE_REJOIN),
                () -> writeRecord(replica, Phase.NONE));
        model.addAction(
                replica.id + " supersedes obsolete records",
                () -> remainingRecords.get() > 0
                        && replica.hasRole(Role.LEADER)
                        && replica.excludedFollower.get() == NO_REPLICA
                        && replicas.stream()
                                .anyMatch(peer -> peer.getExclusion().phase() != Phase.NONE)
                        && replica.getExclusion().term() < replica.getTerm(),
                () -> writeRecord(replica, Phase.NONE));
    }

    private void addRequests(ReplicaModel replica, ReplicaModel peer) {
        model.addAction(
                replica.id + " learns the term of " + peer.id,
                () -> replica.hasRole(Role.STARTING),
                () -> learnTerm(replica, peer));
        model.addAction(
                replica.id + " requests the vote of " + peer.id,
                () -> replica.hasRole(Role.CANDIDATE) && acceptsRequest(peer, replica),
                () -> requestVote(replica, peer));
        model.addAction(
                replica.id + " sends its log to " + peer.id,
                () -> replica.hasRole(Role.LEADER)
                        && acceptsRequest(peer, replica)
                        && (replica.excludedFollower.get() != peer.id || !hasRule(RecoveryRule.WITHHOLD_ENTRIES)),
                () -> copyLog(replica, peer));
        model.addAction(
                replica.id + " sends its record to " + peer.id,
                () -> replica.hasRole(Role.LEADER) && acceptsRequest(peer, replica),
                () -> copyRecord(replica, peer));
        model.addAction(
                replica.id + " requests a pre-vote of " + peer.id,
                () -> !replica.hasRole(Role.STARTING) && !peer.hasRole(Role.STARTING) && !peer.hasRole(Role.LEADER),
                () -> peer.adoptExclusion(replica.getExclusion()));
        model.addAction(
                replica.id + " stops sending entries to " + peer.id,
                () -> remainingRecords.get() > 0
                        && (!isRestricted || peer.id == 2)
                        && replica.hasRole(Role.LEADER)
                        && replica.excludedFollower.get() == NO_REPLICA,
                () -> replica.excludedFollower.set(peer.id));
    }

    private static boolean acceptsRequest(ReplicaModel receiver, ReplicaModel sender) {
        return !receiver.hasRole(Role.STARTING) && receiver.getTerm() <= sender.getTerm();
    }

    private void learnTerm(ReplicaModel replica, ReplicaModel peer) {
        replica.observeTerm(peer.getTerm());
        if (hasRule(RecoveryRule.USE_LATER_RECORD) || replica.getExclusion().phase() != Phase.ACTIVE) {
            replica.adoptExclusion(peer.getExclusion());
        }
        replica.responseMask.set(replica.responseMask.get() | 1 << peer.id);
        if ((replica.responseMask.get() | 1 << replica.id | getSkippedMask(replica)) == ALL_MASK) {
            replica.changeRole(Role.FOLLOWER);
        }
    }

    private int getSkippedMask(ReplicaModel replica) {
        Exclusion exclusion = replica.getExclusion();
        boolean isSkipped = exclusion.phase() == Phase.ACTIVE && hasRule(RecoveryRule.SKIP_EXCLUDED_REPLICA);
        return isSkipped ? 1 << exclusion.replica() : 0;
    }

    private void startCampaign(ReplicaModel candidate) {
        remainingCampaigns.add(-1);
        int nextTerm = candidate.getTerm() + 1;
        candidate.observeTerm(nextTerm + Math.floorMod(candidate.id - nextTerm, 3));
        candidate.changeRole(Role.CANDIDATE);
        countVote(candidate, candidate);
    }

    private void requestVote(ReplicaModel candidate, ReplicaModel voter) {
        voter.observeTerm(candidate.getTerm());
        if (grantsVote(voter, candidate)) {
            countVote(candidate, voter);
        }
        if (isQuorum(candidate, candidate.responseMask.get(), candidate.recoveredVoteMask.get())) {
            candidate.changeRole(Role.LEADER);
            candidate.isRecovered.set(true);
            candidate.excludedFollower.set(getExcludedPeer(candidate));
            appendEntry(candidate);
        }
    }

    private static int getExcludedPeer(ReplicaModel replica) {
        return replica.getExclusion().replica() == replica.id
                ? NO_REPLICA
                : replica.getExclusion().replica();
    }

    private static void countVote(ReplicaModel candidate, ReplicaModel voter) {
        candidate.responseMask.set(candidate.responseMask.get() | 1 << voter.id);
        if (isRecoveredVote(voter, candidate)) {
            candidate.recoveredVoteMask.set(candidate.recoveredVoteMask.get() | 1 << voter.id);
        }
    }

    private static boolean isRecoveredVote(ReplicaModel voter, ReplicaModel candidate) {
        return voter.isRecovered.get() && voter.id != getExcludedPeer(candidate);
    }

    private boolean isQuorum(ReplicaModel candidate, int voteMask, int recoveredVoteMask) {
        return Integer.bitCount(recoveredVoteMask) >= 2 || (voteMask | getSkippedMask(candidate)) == ALL_MASK;
    }

    private boolean grantsVote(ReplicaModel voter, ReplicaModel candidate) {
        Storage candidateStorage = candidate.storage.get();
        Exclusion exclusion = voter.getExclusion();
        boolean isObsolete = exclusion.phase() == Phase.PENDING
                && candidateStorage.isLogAheadOf(exclusion.term(), exclusion.length())
                && hasRule(RecoveryRule.IGNORE_OBSOLETE_RECORD);
        boolean isExcluded = getExcludedPeer(voter) == candidate.id && !isObsolete && hasRule(RecoveryRule.REFUSE_VOTE);
        return !isExcluded
                && !voter.storage
                        .get()
                        .isLogAheadOf(
                                candidateStorage.getLastTerm(),
                                candidateStorage.log().size());
    }

    private static void appendEntry(ReplicaModel leader) {
        Storage storage = leader.storage.get();
        leader.storage.set(storage.withLog(
                Stream.concat(storage.log().stream(), Stream.of(storage.term())).toList()));
    }

    private void copyLog(ReplicaModel leader, ReplicaModel follower) {
        List<Integer> log = leader.storage.get().log();
        follower.observeTerm(leader.getTerm());
        follower.storage.set(follower.storage.get().withLog(log));
        follower.isRecovered.set(true);
        if (leader.storage.get().containsLog(commit.get().log)) {
            commit.set(new Commit(Math.max(leader.getTerm(), commit.get().term), log));
        } else {
            hasConflictingCommit.set(true);
        }
        if (isPartner(leader, follower) && leader.partnerProgress.get() == Progress.NOTHING) {
            leader.partnerProgress.set(Progress.HAS_LOG);
        }
    }

    private void copyRecord(ReplicaModel leader, ReplicaModel follower) {
        follower.observeTerm(leader.getTerm());
        follower.adoptExclusion(leader.getExclusion());
        if (isPartner(leader, follower) && hasOwnPendingRecord(leader)) {
            leader.partnerProgress.set(Progress.HAS_PENDING_RECORD);
        }
    }

    private static boolean isPartner(ReplicaModel leader, ReplicaModel follower) {
        return leader.excludedFollower.get() != NO_REPLICA && leader.excludedFollower.get() != follower.id;
    }

    private static boolean hasOwnPendingRecord(ReplicaModel leader) {
        return leader.hasRole(Role.LEADER)
                && leader.getExclusion().phase() == Phase.PENDING
                && leader.getExclusion().term() == leader.getTerm();
    }

    private boolean canLeavePendingPhase(ReplicaModel leader, RecoveryRule rule) {
        return remainingRecords.get() > 0
                && hasOwnPendingRecord(leader)
                && (leader.partnerProgress.get() == Progress.HAS_PENDING_RECORD || !hasRule(rule));
    }

    private void writeRecord(ReplicaModel leader, Phase phase) {
        remainingRecords.add(-1);
        if (phase == Phase.NONE) {
            leader.excludedFollower.set(NO_REPLICA);
        }
        leader.partnerProgress.set(phase == Phase.NONE ? Progress.NOTHING : Progress.HAS_LOG);
        Exclusion previous = leader.getExclusion();
        // The partner has synced at least the entries that the excluded replica can have.
        int length = phase == Phase.PENDING ? countEntriesOfFollowers(leader) : 0;
        leader.adoptExclusion(new Exclusion(
                leader.getTerm(),
                previous.term() == leader.getTerm() ? previous.step() + 1 : 1,
                phase,
                leader.excludedFollower.get(),
                length));
    }

    private int countEntriesOfFollowers(ReplicaModel leader) {
        return commit.get().term == leader.getTerm() ? commit.get().log.size() : 0;
    }

    private boolean doLeadersHaveCommittedEntries() {
        return !hasConflictingCommit.get()
                && replicas.stream()
                        .filter(replica -> replica.hasRole(Role.LEADER) && replica.getTerm() >= commit.get().term)
                        .allMatch(leader -> leader.storage.get().containsLog(commit.get().log));
    }

    /** All three replicas can elect a leader, and so can two that agree on the exclusion of the third. */
    private boolean canElectLeader() {
        return canElectAmong(replicas)
                && replicas.stream().allMatch(excluded -> {
                    List<ReplicaModel> others = replicas.stream()
                            .filter(replica -> replica.id != excluded.id)
                            .toList();
                    return !others.stream()
                                    .allMatch(replica -> replica.getExclusion().isActiveFor(excluded.id))
                            || canElectAmong(others);
                });
    }

    /** A starting replica is judged once it has heard from all other {@code voters}, and an election once pre-votes have spread the latest record. */
    private boolean canElectAmong(List<ReplicaModel> voters) {
        int voterMask = voters.stream().mapToInt(voter -> 1 << voter.id).sum();
        for (ReplicaModel voter : voters) {
            if (voter.hasRole(Role.STARTING)) {
                return (voterMask & ~(voter.responseMask.get() | 1 << voter.id)) != 0;
            }
        }
        return voters.stream().map(ReplicaModel::getExclusion).distinct().count() > 1
                || voters.stream().anyMatch(candidate -> canWin(candidate, voters));
    }

    private boolean canWin(ReplicaModel candidate, List<ReplicaModel> voters) {
        int voteMask = 0;
        int recoveredVoteMask = 0;
        for (ReplicaModel voter : voters) {
            if (grantsVote(voter, candidate)) {
                voteMask |= 1 << voter.id;
                recoveredVoteMask |= isRecoveredVote(voter, candidate) ? 1 << voter.id : 0;
            }
        }
        return isQuorum(candidate, voteMask, recoveredVoteMask);
    }
}
