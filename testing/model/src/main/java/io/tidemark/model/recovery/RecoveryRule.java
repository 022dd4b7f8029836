package io.tidemark.model.recovery;

import io.tidemark.model.check.Property;

/** A rule of the exclusion protocol. The search must find a violation of {@code guardedProperty} without it. */
enum RecoveryRule {
    /** A leader sends an excluded replica no entry. */
    WITHHOLD_ENTRIES(Property.COMMITTED_ENTRY_SURVIVES),
    /** An excluded replica gets no vote. */
    REFUSE_VOTE(Property.COMMITTED_ENTRY_SURVIVES),
    /** Both remaining replicas have the leader's log before the exclusion is recorded. */
    COPY_LOG_FIRST(Property.COMMITTED_ENTRY_SURVIVES),
    /** Both have synced the pending record before the exclusion becomes active. */
    SYNC_BEFORE_EXCLUSION(Property.COMMITTED_ENTRY_SURVIVES),
    /** Both have synced the pending record before the exclusion ends. */
    SYNC_BEFORE_REJOIN(Property.COMMITTED_ENTRY_SURVIVES),
    /** A restart uses the later of its own record and its peer's. */
    USE_LATER_RECORD(Property.COMMITTED_ENTRY_SURVIVES),
    /** {@code --lost-node} has no effect while the latest record of the two survivors excludes one of them. */
    REFUSE_DECLARATION(Property.COMMITTED_ENTRY_SURVIVES),
    /** A pending record does not apply to a candidate whose log is ahead of it. */
    IGNORE_OBSOLETE_RECORD(Property.GROUP_RESUMES),
    /** A restart does not wait for a replica whose exclusion is active. */
    SKIP_EXCLUDED_REPLICA(Property.GROUP_RESUMES);

    final Property guardedProperty;

    RecoveryRule(Property guardedProperty) {
        this.guardedProperty = guardedProperty;
    }
}
