package io.tidemark.model.recovery;

import static io.tidemark.model.recovery.ReplicaModel.NO_REPLICA;

import io.tidemark.model.check.Check;
import io.tidemark.model.check.Property;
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
 * One group under elections, restarts, {@code --lost-node} and one disk that returns empty or as an earlier copy. No timer is
 * modelled: a leader may exclude or readmit any follower at any time. A request, its sync and its response are one step,
 * which need not happen.
 */
public final class RecoveryModel {
    private static final int ALL_MASK = 0b111;
    private static final int FIRST_TERM = 3;
    private static final Bounds REJOIN_BOUNDS = new Bounds(1, 1, 4, 0, 0, Scope.RESTRICTED);
    private static final Bounds LOST_NODE_BOUNDS = new Bounds(2, 0, 0, 0, 1, Scope.AFTER_EXCLUSION);

    private enum Scope {
        FULL,
        /** Only replica 2 is excluded, and only a disk with an active exclusion is backed up. */
        RESTRICTED,
        /** In addition, the exclusion of replica 2 is active at the start, and only replica 0 is declared lost. */
        AFTER_EXCLUSION
    }

    private record Bounds(
            int campaignCount, int entryCount, int recordCount, int restartCount, int declarationCount, Scope scope) {}

    private record Backup(int replica, Storage storage) {}

    private record Commit(int term, List<Integer> log) {}

    private final Model model = new Model();
    private final @Nullable RecoveryRule removedRule;
    private final Scope scope;
    private final List<ReplicaModel> replicas;
    private final Variable remainingCampaigns;
    private final Variable remainingEntries;
    private final Variable remainingRecords;
    private final Variable remainingRestarts;
    private final Variable remainingDeclarations;

    /** The replica that has lost its disk and has not recovered since. */
    private final Variable damagedReplica = model.createVariable(NO_REPLICA);

    private final Cell<Boolean> hasLostDisk = model.createCell(false);
    private final Cell<Backup> backup = model.createCell(new Backup(NO_REPLICA, Storage.EMPTY));
    private final Cell<Commit> commit = model.createCell(new Commit(FIRST_TERM, List.of(FIRST_TERM)));
    private final Cell<Boolean> hasConflictingCommit = model.createCell(false);

    private RecoveryModel(Bounds bounds, @Nullable RecoveryRule removedRule) {
        this.removedRule = removedRule;
        scope = bounds.scope;
        remainingCampaigns = model.createVariable(bounds.campaignCount);
        remainingEntries = model.createVariable(bounds.entryCount);
        remainingRecords = model.createVariable(bounds.recordCount);
        remainingRestarts = model.createVariable(bounds.restartCount);
        remainingDeclarations = model.createVariable(bounds.declarationCount);
        Storage initialStorage = Storage.EMPTY.withTerm(FIRST_TERM).withLog(List.of(FIRST_TERM));
        replicas = IntStream.range(0, 3)
                .mapToObj(id -> new ReplicaModel(model, id, initialStorage, id == 0 ? Role.LEADER : Role.FOLLOWER))
                .toList();
        if (scope == Scope.AFTER_EXCLUSION) {
            replicas.get(0).excludedFollower.set(2);
            replicas.subList(0, 2)
                    .forEach(replica -> replica.adoptExclusion(new Exclusion(FIRST_TERM, 2, Phase.ACTIVE, 2, 0)));
        }
        for (ReplicaModel replica : replicas) {
            addFaults(replica);
            addLocalActions(replica);
            replicas.stream().filter(peer -> peer.id != replica.id).forEach(peer -> {
                addRequests(replica, peer);
                addDeclaration(replica, peer);
            });
        }
        model.addAssertion(Property.COMMITTED_ENTRY_SURVIVES, this::doLeadersHaveCommittedEntries);
        model.addAssertion(Property.GROUP_RESUMES, this::canElectLeader);
    }

    /** Returns the protocol in several sizes, and one check for each removed rule. */
    public static List<Check> createChecks() {
        List<Check> checks = new ArrayList<>();
        checks.add(createCheck("recovery/rejoin", true, REJOIN_BOUNDS, null));
        checks.add(createCheck("recovery/lost-node", true, LOST_NODE_BOUNDS, null));
        checks.add(
                createCheck("recovery/lost-node-before-exclusion", true, new Bounds(2, 0, 0, 0, 1, Scope.FULL), null));
        checks.add(createCheck("recovery/rejoin-large", false, new Bounds(2, 1, 4, 0, 0, Scope.RESTRICTED), null));
        checks.add(createCheck("recovery/restarts-large", false, new Bounds(1, 1, 4, 2, 0, Scope.RESTRICTED), null));
        checks.add(createCheck("recovery/any-backup-large", false, new Bounds(1, 1, 4, 0, 0, Scope.FULL), null));
        checks.add(createCheck("recovery/elections-large", false, new Bounds(2, 0, 3, 0, 0, Scope.FULL), null));
        checks.add(createCheck("recovery/lost-node-large", false, new Bounds(2, 0, 2, 0, 1, Scope.RESTRICTED), null));
        checks.add(createCheck(
                "recovery/both-survivors-large", false, new Bounds(2, 1, 0, 1, 2, Scope.AFTER_EXCLUSION), null));
        for (RecoveryRule rule : RecoveryRule.values()) {
            Bounds bounds = switch (rule) {
                case REFUSE_VOTE -> new Bounds(2, 1, 4, 0, 0, Scope.RESTRICTED);
                case REFUSE_DECLARATION -> LOST_NODE_BOUNDS;
                default -> REJOIN_BOUNDS;
            };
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
                        && (scope == Scope.FULL || replica.getExclusion().phase() == Phase.ACTIVE),
                () -> backup.set(new Backup(replica.id, replica.storage.get())));
        model.addAction(
                replica.id + " restarts from its backup, or empty without one",
                () -> !hasLostDisk.get()
                        && (backup.get().replica == replica.id || backup.get().replica == NO_REPLICA)
                        && !isAssertedIntact(replica),
                () -> {
                    damagedReplica.set(remainingDeclarations.get() > 0 ? replica.id : NO_REPLICA);
                    replica.storage.set(backup.get().storage);
                    replica.restartProcess();
                    hasLostDisk.set(true);
                    backup.set(new Backup(NO_REPLICA, Storage.EMPTY));
                });
    }

    /** The option asserts that the other two disks are intact. The lost replica has stopped, and may start again at any time. */
    private void addDeclaration(ReplicaModel replica, ReplicaModel lost) {
        model.addAction(
                lost.id + " stops, and " + replica.id + " restarts with --lost-node " + lost.id,
                () -> remainingDeclarations.get() > 0
                        && (scope != Scope.AFTER_EXCLUSION || lost.id == 0)
                        && (damagedReplica.get() == NO_REPLICA || damagedReplica.get() == lost.id),
                () -> {
                    remainingDeclarations.add(-1);
                    lost.restartProcess();
                    replica.restartProcess();
                    replica.lostPeer.set(lost.id);
                });
    }

    /** The assertion of {@code --lost-node} holds until the replica that was given it has recovered. */
    private boolean isAssertedIntact(ReplicaModel replica) {
        return replicas.stream()
                .anyMatch(peer -> peer.id != replica.id
                        && !peer.isRecovered.get()
                        && peer.lostPeer.get() == getThirdReplica(replica.id, peer.id));
    }

    private void markRecovered(ReplicaModel replica) {
        replica.isRecovered.set(true);
        if (damagedReplica.get() == replica.id) {
            damagedReplica.set(NO_REPLICA);
        }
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
                        && (scope == Scope.FULL || peer.id == 2)
                        && replica.hasRole(Role.LEADER)
                        && replica.excludedFollower.get() == NO_REPLICA,
                () -> replica.excludedFollower.set(peer.id));
    }

    private static boolean acceptsRequest(ReplicaModel receiver, ReplicaModel sender) {
        return !receiver.hasRole(Role.STARTING) && receiver.getTerm() <= sender.getTerm();
    }

    private void learnTerm(ReplicaModel replica, ReplicaModel peer) {
        replica.refuteDeclaration(peer);
        peer.refuteDeclaration(replica);
        replica.observeTerm(peer.getTerm());
        replica.responseMask.set(replica.responseMask.get() | 1 << peer.id);
        if (peer.getExclusion().isLaterThan(replica.reportedExclusion.get()) && supersedesRecord(peer, replica)) {
            replica.reportedExclusion.set(peer.getExclusion());
        }
        int third = getThirdReplica(replica.id, peer.id);
        boolean isDeclaredLost = replica.lostPeer.get() == third && !refusesDeclaration(replica);
        if (agreeOnExclusion(replica, peer) || isDeclaredLost || (replica.responseMask.get() & 1 << third) != 0) {
            replica.adoptExclusion(replica.reportedExclusion.get());
            Exclusion latest = replica.getExclusion();
            if (isDeclaredLost && latest.excludesOtherThan(third)) {
                // Without the refusal, a later record ends the exclusion, or the survivors could commit nothing.
                replica.adoptExclusion(new Exclusion(latest.term(), latest.step() + 3, Phase.NONE, NO_REPLICA, 0));
            }
            replica.changeRole(Role.FOLLOWER);
        }
    }

    private boolean refusesDeclaration(ReplicaModel replica) {
        Exclusion latest = replica.storage
                .get()
                .withLaterExclusion(replica.reportedExclusion.get())
                .exclusion();
        return latest.excludesOtherThan(replica.lostPeer.get()) && hasRule(RecoveryRule.REFUSE_DECLARATION);
    }

    private boolean supersedesRecord(ReplicaModel peer, ReplicaModel replica) {
        return peer.getExclusion().isLaterThan(replica.getExclusion())
                && (hasRule(RecoveryRule.USE_LATER_RECORD)
                        || replica.getExclusion().phase() != Phase.ACTIVE);
    }

    /** Returns whether the response of {@code peer} lets the starting {@code replica} skip the third. */
    private boolean agreeOnExclusion(ReplicaModel replica, ReplicaModel peer) {
        Exclusion latest = (supersedesRecord(peer, replica) ? peer : replica).getExclusion();
        boolean isConfirmed =
                !peer.hasRole(Role.STARTING) || peer.getExclusion().equals(replica.getExclusion());
        return latest.isActiveFor(getThirdReplica(replica.id, peer.id))
                && isConfirmed
                && hasRule(RecoveryRule.SKIP_EXCLUDED_REPLICA);
    }

    private static int getThirdReplica(int replica, int peer) {
        return 3 - replica - peer;
    }

    private int getSkippedMask(ReplicaModel replica) {
        int excludedPeer = getExcludedPeer(replica);
        boolean isSkipped =
                replica.getExclusion().isActiveFor(excludedPeer) && hasRule(RecoveryRule.SKIP_EXCLUDED_REPLICA);
        return (isSkipped ? 1 << excludedPeer : 0)
                | (replica.lostPeer.get() == NO_REPLICA ? 0 : 1 << replica.lostPeer.get());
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
        voter.adoptExclusion(candidate.getExclusion());
        if (grantsVote(voter, candidate)) {
            countVote(candidate, voter);
        }
        if (isQuorum(candidate, candidate.responseMask.get(), candidate.recoveredVoteMask.get())) {
            candidate.changeRole(Role.LEADER);
            markRecovered(candidate);
            candidate.excludedFollower.set(getExcludedPeer(candidate));
            appendEntry(candidate);
        }
    }

    private static int getExcludedPeer(ReplicaModel replica) {
        int excluded = replica.getExclusion().replica();
        return excluded == replica.id ? NO_REPLICA : excluded;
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
        markRecovered(follower);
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
                    Exclusion exclusion = others.get(0).getExclusion();
                    return !exclusion.isActiveFor(excluded.id)
                            || !exclusion.equals(others.get(1).getExclusion())
                            || canElectAmong(others);
                });
    }

    /** An election is judged once all {@code voters} know their terms, and pre-votes have spread the latest record. */
    private boolean canElectAmong(List<ReplicaModel> voters) {
        for (ReplicaModel voter : voters) {
            if (voter.hasRole(Role.STARTING)) {
                return voters.size() == replicas.size()
                        || voters.stream().anyMatch(peer -> peer.id != voter.id && agreeOnExclusion(voter, peer));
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
