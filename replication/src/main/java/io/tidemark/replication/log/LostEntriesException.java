package io.tidemark.replication.log;

import java.util.function.IntFunction;

/** The proof that no disk of this replica's group has an entry that the group committed. No restart or peer can repair that. */
public final class LostEntriesException extends IllegalStateException {
    private static final long serialVersionUID = 1;
    private static final int NO_GROUP = -1;

    private final int peerGroup;
    private final String evidence;

    private LostEntriesException(int peerGroup, String evidence) {
        super("this replica's group has lost committed entries: " + evidence);
        this.peerGroup = peerGroup;
        this.evidence = evidence;
    }

    /** The log lacks messages that {@code peerGroup} has received from this group, or that this group has acknowledged. */
    public static LostEntriesException forChannel(int peerGroup) {
        return new LostEntriesException(peerGroup, describeChannel("group " + peerGroup));
    }

    /** A record shows that the entry at {@code commitIndex} was committed, and all three logs end before it. */
    public static LostEntriesException forIndex(long commitIndex) {
        return new LostEntriesException(NO_GROUP, "none of its three logs reaches the committed entry " + commitIndex);
    }

    /** Returns the message with the names of {@code group}, which is this replica's, and of its peer. */
    public String describeLoss(int group, IntFunction<String> groupNames) {
        return groupNames.apply(group) + " has lost committed entries: "
                + (peerGroup == NO_GROUP ? evidence : describeChannel(groupNames.apply(peerGroup)));
    }

    private static String describeChannel(String peerName) {
        return peerName + " has exchanged messages with it that its log lacks";
    }
}
