package io.tidemark.model.recovery;

import io.tidemark.model.search.Cell;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;

/** The disk and the memory of one replica. */
final class ReplicaModel {
    static final int NO_REPLICA = -1;

    enum Role {
        /** Waits for the terms of its peers. */
        STARTING,
        FOLLOWER,
        CANDIDATE,
        LEADER
    }

    /** What a leader has learned about the follower that it does not exclude. */
    enum Progress {
        NOTHING,
        HAS_LOG,
        HAS_PENDING_RECORD
    }

    final int id;
    final Cell<Storage> storage;
    final Cell<Role> role;
    final Cell<Boolean> isRecovered;

    /** A bit for each replica that has reported its term to this starting replica, or voted for this candidate. */
    final Variable responseMask;

    final Variable recoveredVoteMask;

    /** The follower to which this leader sends no entry. */
    final Variable excludedFollower;

    final Cell<Progress> partnerProgress;

    /** The value of {@code --lost-node}, until a message from that replica refutes it. */
    final Variable lostPeer;

    /** The latest record that this starting replica has received. */
    final Cell<Storage.Exclusion> reportedExclusion;

    ReplicaModel(Model model, int id, Storage initialStorage, Role initialRole) {
        this.id = id;
        storage = model.createCell(initialStorage);
        role = model.createCell(initialRole);
        isRecovered = model.createCell(true);
        responseMask = model.createVariable(0);
        recoveredVoteMask = model.createVariable(0);
        excludedFollower = model.createVariable(NO_REPLICA);
        partnerProgress = model.createCell(Progress.NOTHING);
        lostPeer = model.createVariable(NO_REPLICA);
        reportedExclusion = model.createCell(Storage.EMPTY.exclusion());
    }

    int getTerm() {
        return storage.get().term();
    }

    Storage.Exclusion getExclusion() {
        return storage.get().exclusion();
    }

    boolean hasRole(Role expectedRole) {
        return role.get() == expectedRole;
    }

    void changeRole(Role newRole) {
        role.set(newRole);
        responseMask.set(0);
        recoveredVoteMask.set(0);
        excludedFollower.set(NO_REPLICA);
        partnerProgress.set(Progress.NOTHING);
        reportedExclusion.set(Storage.EMPTY.exclusion());
    }

    void observeTerm(int term) {
        if (term > getTerm()) {
            storage.set(storage.get().withTerm(term));
            if (!hasRole(Role.STARTING)) {
                changeRole(Role.FOLLOWER);
            }
        }
    }

    void adoptExclusion(Storage.Exclusion exclusion) {
        storage.set(storage.get().withLaterExclusion(exclusion));
    }

    void restartProcess() {
        changeRole(Role.STARTING);
        isRecovered.set(false);
        lostPeer.set(NO_REPLICA);
    }

    void refuteDeclaration(ReplicaModel runningPeer) {
        if (lostPeer.get() == runningPeer.id) {
            lostPeer.set(NO_REPLICA);
        }
    }
}
