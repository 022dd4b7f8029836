package io.tidemark.frozen.v040.ledger;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.escrow.LenderSection;
import io.tidemark.frozen.v040.escrow.ResourceIds;
import io.tidemark.frozen.v040.margin.LotChanges;
import io.tidemark.frozen.v040.margin.PositionStore;
import io.tidemark.frozen.v040.margin.settings.SettingsSection;
import io.tidemark.protocol.base.Snapshots;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Converts the sections that followed the fills in transit. The confirmed positions start as the reported ones, so a member's margin
 * is its requirement. An account whose gateway may have other positions loses its credit in the first entry, until that gateway confirms.
 */
final class CloseSections {
    /** The epoch of an account whose next fill or confirmation ends its imported positions. */
    private static final int NO_EPOCH = -1;

    private record Loss(int engine, long tradeId, int member, long cents) {}

    private final Shard shard;
    private final PositionStore positions;
    private final GatewayPositions gatewayPositions;
    private final Map<?, ?> differencesByAccount;
    private final List<Loss> losses = new ArrayList<>();

    CloseSections(Ledger ledger) {
        EngineFeeds feeds = getField(ledger, "feeds", EngineFeeds.class);
        shard = getField(ledger, "shard", Shard.class);
        positions = ledger.getPositions();
        gatewayPositions = feeds.getGatewayPositions();
        differencesByAccount = getField(gatewayPositions, "differencesByAccount", Map.class);
        List<?> lossesByFeed = getField(feeds.getReturnedLosses(), "losses", List.class);
        for (int feed = 0; feed < lossesByFeed.size(); feed++) {
            for (Map.Entry<?, ?> entry : ((Map<?, ?>) lossesByFeed.get(feed)).entrySet()) {
                int member = getField(entry.getValue(), "member", Integer.class);
                long cents = getField(entry.getValue(), "cents", Long.class);
                losses.add(new Loss(/* engine= */ feed / 2, (Long) entry.getKey(), member, cents));
            }
        }
    }

    void writeShard(DataOutput output) throws IOException {
        output.writeLong(shard.getNowNs());
        SettingsSection.writeSnapshot(shard.settings, output);
        LenderSection.writeLender(shard.lender, this::sumLosses, output);
        Snapshots.writeEach(output, List.of(LedgerCounter.values()), counter -> {
            output.writeUTF(counter.name());
            output.writeLong(shard.getCounter(counter).get());
        });
    }

    /** Writes the sections of the confirmations, the terms credits, the carried losses and the unreachable engines. */
    void writeCredits(DataOutput output) throws IOException {
        var confirmedPositions = new PositionStore();
        listAccounts()
                .filter(positions::holdsBothSides)
                .forEach(account -> confirmedPositions.copyAccount(positions, account, account));
        confirmedPositions.writeTo(output);
        var blockedAccounts = new BitSet();
        listAccounts().filter(account -> getBlockedCents(account) > 0).forEach(blockedAccounts::set);
        List<Integer> accounts = listAccounts()
                .filter(account -> positions.holdsBothSides(account) || blockedAccounts.get(account))
                .boxed()
                .toList();
        Snapshots.writeEach(output, accounts, account -> {
            output.writeInt(account);
            output.writeInt(findUnsettledEpoch(account));
            Snapshots.writeLongs(output, 0, 0, /* termsCredit */ getBlockedCents(account), 0, 0);
            output.writeBoolean(/* hasExpiredLots */ false);
        });
        for (int gateway = 0; gateway < shard.layout.gatewayCount(); gateway++) {
            output.writeInt(/* pendingLots */ 0);
        }
        Snapshots.writeEach(
                output,
                accounts.stream()
                        .filter(account -> findUnsettledEpoch(account) != NO_EPOCH)
                        .toList(),
                output::writeInt);

        Snapshots.writeBits(output, blockedAccounts);
        getField(gatewayPositions, "gatewayTerms", GatewayTerms.class).writeSnapshot(output);
        output.writeInt(/* completeSpreadCount */ 0);
        output.writeInt(/* completeChangeNumbers */ 0);

        Snapshots.writeEach(output, losses, loss -> {
            output.writeInt(loss.engine());
            output.writeLong(loss.tradeId());
            output.writeInt(loss.member());
            output.writeLong(loss.cents());
        });
        output.writeInt(/* reportedBusts */ 0);
        output.writeLong(/* nextReviewTimeNs */ Long.MAX_VALUE);
        output.writeInt(/* holdReviewTimeNs */ 0);

        for (BitSet engines : getField(gatewayPositions, "unreachableEngines", BitSet[].class)) {
            Snapshots.writeBits(output, engines);
        }
        Snapshots.writeBits(output, /* upgradingGateways */ new BitSet());
    }

    private IntStream listAccounts() {
        return IntStream.range(0, shard.getReferenceData().getAccountCount());
    }

    private long sumLosses(long resource) {
        return losses.stream()
                .filter(loss -> ResourceIds.getFunds(loss.member()) == resource)
                .mapToLong(Loss::cents)
                .sum();
    }

    private @Nullable FillDifference findDifference(int account) {
        return (FillDifference) differencesByAccount.get(account);
    }

    private long getBlockedCents(int account) {
        FillDifference difference = findDifference(account);
        return difference == null ? 0 : difference.blockedCents;
    }

    /** Returns the epoch in which the account has unacknowledged fills or a requested reserve, unless that is reclaimed. */
    private int findUnsettledEpoch(int account) {
        FillDifference difference = findDifference(account);
        int gateway = shard.getReferenceData().getAccountGateway(account);
        if (difference == null || difference.getLatestEpoch() < shard.lender.getFirstUnreclaimedEpoch(gateway)) {
            return NO_EPOCH;
        }
        boolean isSettled = !difference.isIncomplete
                && difference.frozenCents == 0
                && difference.requestedCents == 0
                && getField(gatewayPositions, "lotDifferences", LotChanges.class)
                        .isEmpty(account);
        return isSettled ? NO_EPOCH : difference.getLatestEpoch();
    }
}
