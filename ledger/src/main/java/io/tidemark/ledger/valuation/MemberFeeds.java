package io.tidemark.ledger.valuation;

import io.tidemark.ledger.state.LedgerMember;
import io.tidemark.ledger.state.Marks;
import io.tidemark.ledger.state.Members;
import io.tidemark.ledger.state.Shard;
import java.util.BitSet;

/** Tells how current the fills and prices are that affect one member's figures. */
public final class MemberFeeds {
    private final Shard shard;
    private final Marks marks;
    private final Members members;
    private final FeedMonitor feeds;

    public MemberFeeds(Shard shard, Marks marks, Members members, FeedMonitor feeds) {
        this.shard = shard;
        this.marks = marks;
        this.members = members;
        this.feeds = feeds;
    }

    public boolean hasStaleFeed(LedgerMember member) {
        return feeds.hasStaleFeed()
                && (listContracts(member).intersects(feeds.getStaleContracts())
                        || (hasLentCredit(member) && !feeds.getStaleEngines().isEmpty()));
    }

    /** Returns whether the fills and prices that affect the member are current as of {@code timeNs}, and probes for the others. */
    public boolean requireCurrentFeeds(LedgerMember member, long timeNs) {
        boolean areCurrent = requireContracts(listContracts(member), timeNs);
        for (int engine = 0; hasLentCredit(member) && engine < shard.layout.engineCount(); engine++) {
            areCurrent &= feeds.requireFills(engine, timeNs);
        }
        return areCurrent;
    }

    /** Like {@link #requireCurrentFeeds} for the member's contracts alone, but waits for no stale one. */
    public boolean requireCurrentMarks(LedgerMember member, long timeNs) {
        BitSet contracts = listContracts(member);
        contracts.andNot(feeds.getStaleContracts());
        return requireContracts(contracts, timeNs);
    }

    /** A shard sees no orders, so credit that is lent out may have filled on any engine. */
    private boolean hasLentCredit(LedgerMember member) {
        return shard.getFundsPool(member).getOutstanding() != 0;
    }

    private BitSet listContracts(LedgerMember member) {
        return member.unconfirmedFills.listContracts(member.index, members.getMemberPositions(), marks);
    }

    private boolean requireContracts(BitSet contracts, long timeNs) {
        boolean areCurrent = true;
        for (int contract = contracts.nextSetBit(0); contract >= 0; contract = contracts.nextSetBit(contract + 1)) {
            areCurrent &= feeds.requireContract(contract, timeNs);
        }
        return areCurrent;
    }
}
