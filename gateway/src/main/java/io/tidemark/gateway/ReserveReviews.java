package io.tidemark.gateway;

import io.tidemark.margin.settings.ExchangeSettings;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ChangeAckEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.replication.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.MutableInteger;

/**
 * Resizes the close reserves when their need changes without an order or a fill: after new marks, margin rates or spreads, and at
 * the end of an exemption. An operator's change is complete only once each close that it left unfunded has its funds or has ended.
 */
final class ReserveReviews {
    private static final long MARK_REVIEW_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final int MAX_SEARCHES_PER_ENTRY = 64;

    private record PendingAck(
            int group,
            long changeNumber,
            List<AccountState> unfundedAccounts,
            List<Integer> revokedMembers,
            MutableInteger relayedCancelCount) {}

    private final AccountStates accounts;
    private final CloseReserves reserves;
    private final ExemptCloses exemptCloses;
    private final CancelRelay relay;
    private final MessageWriter writer;
    private final List<PendingAck> pendingAcks = new ArrayList<>();

    // Of the change whose ChangeEnd is next.
    private List<AccountState> unfundedAccounts = new ArrayList<>();
    private List<Integer> revokedMembers = new ArrayList<>();

    // The next pass over the accounts, and the position of the running one or -1.
    private long passTimeNs = StateMachine.NO_DEADLINE;
    private int nextAccountIndex = -1;

    /** Whether the running pass is the first after an upgrade. */
    private boolean isUpgradePass;

    private long nowNs;

    ReserveReviews(
            AccountStates accounts,
            CloseReserves reserves,
            ExemptCloses exemptCloses,
            CancelRelay relay,
            MessageWriter writer) {
        this.relay = relay;
        this.exemptCloses = exemptCloses;
        this.accounts = accounts;
        this.reserves = reserves;
        this.writer = writer;
    }

    void beginEntry(long nowNs) {
        this.nowNs = nowNs;
    }

    void schedulePass() {
        passTimeNs = Math.min(passTimeNs, nowNs + MARK_REVIEW_DELAY_NS);
    }

    /** Follows a part of an operator's change that can raise the need of {@code changedAccounts}. */
    void reviewAccounts(List<AccountState> changedAccounts) {
        for (AccountState account : changedAccounts) {
            if (account.closingLots > 0) {
                reserves.adjustReserve(account);
                if (reserves.awaitsFunding(account)) {
                    unfundedAccounts.add(account);
                }
            }
        }
    }

    /** Follows the revocation of the exemption of {@code member}. */
    void reviewMember(GatewayMember member) {
        reviewAccounts(member.accounts);
        if (exemptCloses.awaitsReview(member)) {
            revokedMembers.add(member.index);
        }
    }

    void onChangeEnd(int sourceGroup, long changeNumber) {
        if (unfundedAccounts.isEmpty() && revokedMembers.isEmpty()) {
            ExchangeSettings.acknowledgeChange(sourceGroup, changeNumber, writer);
            return;
        }
        writer.send(
                sourceGroup,
                writer.begin(new ChangeAckEncoder())
                        .changeNumber(changeNumber)
                        .exceededLimitCount(0)
                        .complete(Flag.FALSE));
        pendingAcks.add(
                new PendingAck(sourceGroup, changeNumber, unfundedAccounts, revokedMembers, new MutableInteger()));
        revokedMembers = new ArrayList<>();
        unfundedAccounts = new ArrayList<>();
    }

    void onRelayedCancelConfirmed(long changeNumber) {
        for (PendingAck ack : pendingAcks) {
            if (ack.changeNumber() == changeNumber) {
                ack.relayedCancelCount().decrement();
            }
        }
    }

    void runPassStep() {
        if (nextAccountIndex < 0 && nowNs >= passTimeNs) {
            passTimeNs = StateMachine.NO_DEADLINE;
            nextAccountIndex = 0;
        }
        List<AccountState> allAccounts = accounts.getAccounts();
        for (int searchCount = 0; nextAccountIndex >= 0 && searchCount < MAX_SEARCHES_PER_ENTRY; ) {
            if (nextAccountIndex == allAccounts.size()) {
                nextAccountIndex = -1;
                isUpgradePass = false;
                return;
            }
            AccountState account = allAccounts.get(nextAccountIndex++);
            if (account.closingLots > 0 && account.holdsBothSides() && !account.isSearchScheduled) {
                if (isUpgradePass) {
                    reserves.adjustUpgradedReserve(account);
                } else {
                    reserves.adjustReserve(account);
                }
                searchCount++;
            }
        }
    }

    /** Must follow the entry's last claim. */
    void sendDueAcks() {
        for (int index = pendingAcks.size() - 1; index >= 0; index--) {
            PendingAck ack = pendingAcks.get(index);
            ack.unfundedAccounts()
                    .removeIf(account -> !reserves.awaitsFunding(account) || tryRelayCancels(ack, account));
            ack.revokedMembers()
                    .removeIf(
                            member -> !exemptCloses.awaitsReview(Objects.requireNonNull(accounts.findMember(member))));
            if (ack.unfundedAccounts().isEmpty()
                    && ack.revokedMembers().isEmpty()
                    && ack.relayedCancelCount().get() == 0) {
                ExchangeSettings.acknowledgeChange(ack.group(), ack.changeNumber(), writer);
                pendingAcks.remove(index);
            } else {
                schedulePass();
            }
        }
    }

    long getNextDeadlineNs() {
        return nextAccountIndex < 0 ? passTimeNs : 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeLong(passTimeNs);
        output.writeInt(nextAccountIndex);
        output.writeBoolean(isUpgradePass);
        writeAccounts(output, unfundedAccounts);
        Snapshots.writeEach(output, revokedMembers, output::writeInt);
        Snapshots.writeEach(output, pendingAcks, ack -> {
            output.writeInt(ack.group());
            output.writeLong(ack.changeNumber());
            writeAccounts(output, ack.unfundedAccounts());
            Snapshots.writeEach(output, ack.revokedMembers(), output::writeInt);
            output.writeInt(ack.relayedCancelCount().get());
        });
    }

    void readSnapshot(DataInput input) throws IOException {
        passTimeNs = input.readLong();
        nextAccountIndex = input.readInt();
        isUpgradePass = input.readBoolean();
        unfundedAccounts = readAccounts(input);
        revokedMembers = readMembers(input);
        Snapshots.readEach(
                input,
                () -> pendingAcks.add(new PendingAck(
                        input.readInt(),
                        input.readLong(),
                        readAccounts(input),
                        readMembers(input),
                        new MutableInteger(input.readInt()))));
    }

    private boolean tryRelayCancels(PendingAck ack, AccountState account) {
        int cancelCount = relay.relayCancels(account, ack.group(), ack.changeNumber());
        ack.relayedCancelCount().addAndGet(cancelCount);
        return cancelCount > 0;
    }

    private static void writeAccounts(DataOutput output, List<AccountState> selectedAccounts) throws IOException {
        Snapshots.writeEach(output, selectedAccounts, account -> output.writeInt(account.index));
    }

    private static List<Integer> readMembers(DataInput input) throws IOException {
        List<Integer> members = new ArrayList<>();
        Snapshots.readEach(input, () -> members.add(input.readInt()));
        return members;
    }

    private List<AccountState> readAccounts(DataInput input) throws IOException {
        List<AccountState> selectedAccounts = new ArrayList<>();
        Snapshots.readEach(input, () -> selectedAccounts.add(accounts.getAccount(input.readInt())));
        return selectedAccounts;
    }
}
