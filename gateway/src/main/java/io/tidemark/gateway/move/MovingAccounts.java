package io.tidemark.gateway.move;

import io.tidemark.fix.FixAcceptor;
import io.tidemark.gateway.cancel.MassCancels;
import io.tidemark.gateway.close.ReserveChanges;
import io.tidemark.gateway.lifecycle.PositionExpiries;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.Positions;
import io.tidemark.protocol.GroupLayout;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.admin.LedgerRequest;
import io.tidemark.protocol.base.Invariant;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AccountReleasedEncoder;
import io.tidemark.protocol.wire.MovedPositionDecoder;
import io.tidemark.protocol.wire.ReleaseAccountDecoder;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.ReferenceUpdate;
import io.tidemark.reference.exchange.PositionStore;
import io.tidemark.reference.model.Handover;
import io.tidemark.reference.settings.ExchangeSettings;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Releases the accounts that shard 0 moves, and activates those that arrive. A gateway that was lost during a move still has the account's
 * fenced orders when it returns. It ends them as usual, and only then forgets the account.
 */
public final class MovingAccounts {
    private record ReleaseRequest(long moveNumber, int account) {}

    private record ArrivingLots(int account, int contract, long longLots, long shortLots) {}

    private final int gateway;
    private final GroupLayout layout;
    private final ExchangeSettings settings;
    private final AccountStates accounts;
    private final Positions positions;
    private final PositionExpiries expiries;
    private final ReserveChanges reserves;
    private final MassCancels massCancels;
    private final FixAcceptor fixAcceptor;
    private final MoveNotices notices;
    private final MessageWriter writer;

    /** Those without a response. An account's addition can follow its request. */
    private final List<ReleaseRequest> requests = new ArrayList<>();

    /** The absent accounts that still have orders or positions, with the contracts that had expired when they left. */
    private final Map<Integer, BitSet> unclearedAccounts = new TreeMap<>();

    private final List<ArrivingLots> arrivingLots = new ArrayList<>();

    /** By absent account, the sequence numbers that recoveries have skipped since its release. Its handover may be in transit. */
    private final Map<Integer, Long> skippedCounts = new TreeMap<>();

    /** The accounts that this entry has blocked. */
    private final List<AccountState> blockedAccounts = new ArrayList<>();

    public MovingAccounts(
            int gateway,
            GroupLayout layout,
            ExchangeSettings settings,
            AccountStates accounts,
            Positions positions,
            PositionExpiries expiries,
            ReserveChanges reserves,
            MassCancels massCancels,
            FixAcceptor fixAcceptor,
            MoveNotices notices,
            MessageWriter writer) {
        this.gateway = gateway;
        this.layout = layout;
        this.settings = settings;
        this.accounts = accounts;
        this.positions = positions;
        this.expiries = expiries;
        this.reserves = reserves;
        this.massCancels = massCancels;
        this.fixAcceptor = fixAcceptor;
        this.notices = notices;
        this.writer = writer;
    }

    public void onReleaseRequest(ReleaseAccountDecoder message) {
        requests.add(new ReleaseRequest(message.moveNumber(), message.account()));
        blockAccount(message.account());
        skippedCounts.remove(message.account());
    }

    public void onRecovery(long skippedCount) {
        accounts.getAccounts().stream()
                .filter(account -> account.isAbsent)
                .forEach(account -> skippedCounts.merge(account.index, skippedCount, Long::sum));
    }

    public void onMovedPosition(MovedPositionDecoder message) {
        arrivingLots.add(
                new ArrivingLots(message.account(), message.contract(), message.longLots(), message.shortLots()));
    }

    /** Follows every change of the reference data, which the accounts have applied. */
    public void onUpdates(List<ReferenceUpdate> updates, ReferenceData previous) {
        requests.forEach(request -> blockAccount(request.account()));
        var arrivals = new LinkedHashMap<Integer, Handover>();
        var expiredContracts = new BitSet();
        IntStream.range(0, previous.getContractCount())
                .filter(previous::isExpired)
                .forEach(expiredContracts::set);
        for (ReferenceUpdate update : updates) {
            if (update instanceof ReferenceUpdate.SetAccountGateway move && move.gateway() == gateway) {
                arrivals.put(move.account(), move.handover());
            } else if (update instanceof ReferenceUpdate.SetAccountGateway move
                    && previous.getAccountGateway(move.account()) == gateway) {
                unclearedAccounts.put(move.account(), expiredContracts);
            }
        }
        if (!arrivals.isEmpty()) {
            activateAccounts(arrivals, previous);
        }
    }

    /** Must precede the holder's end of the entry. */
    public void endEntry() {
        if (!blockedAccounts.isEmpty()) {
            massCancels.cancelReleasedOrders(blockedAccounts);
            blockedAccounts.clear();
        }
        if (!unclearedAccounts.isEmpty()) {
            unclearedAccounts
                    .entrySet()
                    .removeIf(entry -> tryClearAccount(accounts.getAccount(entry.getKey()), entry.getValue()));
        }
        if (!requests.isEmpty()) {
            requests.removeIf(this::tryRespond);
        }
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, requests, request -> {
            output.writeLong(request.moveNumber());
            output.writeInt(request.account());
        });
        Snapshots.writeEach(output, unclearedAccounts.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            Snapshots.writeBits(output, entry.getValue());
        });
        Snapshots.writeEach(output, skippedCounts.entrySet(), entry -> {
            output.writeInt(entry.getKey());
            output.writeLong(entry.getValue());
        });
        Snapshots.writeEach(output, arrivingLots, lots -> {
            output.writeInt(lots.account());
            output.writeInt(lots.contract());
            Snapshots.writeLongs(output, lots.longLots(), lots.shortLots());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> requests.add(new ReleaseRequest(input.readLong(), input.readInt())));
        Snapshots.readEach(
                input, () -> unclearedAccounts.put(input.readInt(), BitSet.valueOf(Snapshots.readBytes(input))));
        Snapshots.readEach(input, () -> skippedCounts.put(input.readInt(), input.readLong()));
        Snapshots.readEach(
                input,
                () -> arrivingLots.add(
                        new ArrivingLots(input.readInt(), input.readInt(), input.readLong(), input.readLong())));
    }

    private void blockAccount(int index) {
        AccountState account = accounts.findAccount(index);
        if (accounts.isInRange(index) && (account == null || !account.isReleased)) {
            blockedAccounts.add(accounts.releaseAccount(index));
        }
    }

    private boolean tryClearAccount(AccountState account, BitSet expiredContracts) {
        if (account.orderCount == 0) {
            expiries.removeDepartedPositions(account, expiredContracts);
            reserves.releaseReserve(account);
            reserves.forgetAccount(account);
            positions.replaceLots(account, new PositionStore());
        }
        return account.orderCount == 0;
    }

    private boolean tryRespond(ReleaseRequest request) {
        AccountState account = accounts.findAccount(request.account());
        if (account == null || account.orderCount > 0 || hasExpiredLots(account)) {
            return false;
        }
        if (!account.isAbsent) {
            reserves.releaseReserve(account);
            notices.emitDeparture(account);
        }
        // The member's shard must have a target's earlier confirmations before the account returns. A source may be cut
        // off from that shard.
        writer.send(
                layout.getShardGroup(account.isAbsent ? account.member.shard : LedgerRequest.AUTHORITY_SHARD),
                writer.begin(new AccountReleasedEncoder())
                        .moveNumber(request.moveNumber())
                        .eventPosition(notices.getEventPosition())
                        .lastSequence(account.lastSequence)
                        .lastOrderId(account.lastOrderId)
                        .previousDayOrderId(account.previousDayOrderId)
                        .lastFixId(fixAcceptor.getLastRequestId())
                        .account(account.index)
                        .group(gateway));
        return true;
    }

    /** The events of their removal are still due. */
    private boolean hasExpiredLots(AccountState account) {
        PositionStore lots = positions.getHeldLots();
        return IntStream.range(0, lots.getEntryCount(account.index))
                .anyMatch(entry -> settings.getReferenceData().isExpired(lots.getEntryContract(account.index, entry)));
    }

    private void activateAccounts(Map<Integer, Handover> arrivals, ReferenceData previous) {
        var lots = new PositionStore();
        arrivingLots.forEach(row -> lots.setLots(row.account(), row.contract(), row.longLots(), row.shortLots()));
        arrivingLots.removeIf(row -> arrivals.containsKey(row.account()));
        arrivals.forEach((index, handover) -> {
            AccountState account = accounts.getAccount(index);
            Invariant.check(
                    !unclearedAccounts.containsKey(index),
                    "an account arrives after its earlier stay has ended",
                    index);
            account.isReleased = false;
            long skippedCount = Objects.requireNonNullElse(skippedCounts.remove(index), 0L);
            account.lastSequence =
                    handover.lastSequence() + (handover.isLost() ? accounts.getSkippedSequenceCount() : skippedCount);
            account.lastOrderId = handover.lastOrderId();
            account.previousDayOrderId = handover.previousDayOrderId();
            fixAcceptor.skipRequestIds(handover.lastFixId());
            positions.replaceLots(account, lots);
            notices.emitArrival(
                    account,
                    lots,
                    previous.getAccountGateway(index),
                    handover.sourcePosition(),
                    settings.getReferenceData().getMoveCount(index));
            reserves.adoptAccount(account);
        });
        accounts.applySettings();
    }
}
