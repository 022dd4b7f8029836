package io.tidemark.gateway.close;

import io.tidemark.gateway.credit.SampledMargins;
import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.GatewayMember;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.ChangeAckEncoder;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Resizes the close reserves when their need changes without an order or a fill: after new or stale marks, margin rates or spreads, and at
 * the end of an exemption. An operator's change is complete only once each close that it left unfunded has its funds or has ended.
 */
public final class ReserveReviews {
    static final long PASS_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** After stale marks or a known deficit. Marks are often stale only for one round trip, as after a failover. */
    static final long EARLY_PASS_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int MAX_RESIZES_PER_ENTRY = 64;

    private record PendingAck(
            int group, long changeNumber, List<AccountState> unfundedAccounts, List<Integer> revokedMembers) {}

    private final LogClock clock;
    private final AccountStates accounts;
    private final SampledMargins margins;
    private final CloseReserves reserves;
    private final ReserveClaims claims;
    private final CloseCancels cancels;
    private final StartupPeriod startup;
    private final ExemptCloses exemptCloses;
    private final LossHolds lossHolds;
    private final MessageWriter writer;
    private final List<PendingAck> pendingAcks = new ArrayList<>();

    // Of the change whose ChangeEnd is next.
    private List<AccountState> unfundedAccounts = new ArrayList<>();
    private List<Integer> revokedMembers = new ArrayList<>();

    // The next pass over the accounts, and the position of the running one or -1.
    private long passTimeNs = StateMachine.NO_DEADLINE;
    private int nextAccountIndex = -1;

    /** Of the previous entry's margins. */
    private int staleCount;

    public ReserveReviews(
            LogClock clock,
            AccountStates accounts,
            SampledMargins margins,
            CloseReserves reserves,
            ReserveClaims claims,
            CloseCancels cancels,
            StartupPeriod startup,
            ExemptCloses exemptCloses,
            LossHolds lossHolds,
            MessageWriter writer) {
        this.clock = clock;
        this.margins = margins;
        this.claims = claims;
        this.startup = startup;
        this.cancels = cancels;
        this.lossHolds = lossHolds;
        this.exemptCloses = exemptCloses;
        this.accounts = accounts;
        this.reserves = reserves;
        this.writer = writer;
    }

    public void onMarksChanged() {
        margins.onMarksChanged();
        // A mark that was long in transit has less time left.
        schedulePass(Math.min(PASS_DELAY_NS, Math.max(EARLY_PASS_DELAY_NS, margins.getExpiryNs() - clock.getNowNs())));
    }

    /** A hedge is hidden for long only behind a stale engine. */
    public void onFundingStatus() {
        if (staleCount > 0) {
            schedulePass(EARLY_PASS_DELAY_NS);
        }
    }

    /** Follows a part of an operator's change that can raise the need of {@code changedAccounts}. */
    public void reviewAccounts(List<AccountState> changedAccounts) {
        for (AccountState account : changedAccounts) {
            if (hasHedgeWithOrders(account)) {
                reserves.reviewReserve(account);
                if (reserves.awaitsFunding(account)) {
                    unfundedAccounts.add(account);
                    account.reserve.awaitingChangeCount++;
                }
                claims.coverDeficit(account);
            }
        }
    }

    /** Follows the revocation of the exemption of {@code member}. */
    public void reviewMember(GatewayMember member) {
        reviewAccounts(member.accounts);
        if (exemptCloses.awaitsReview(member)) {
            revokedMembers.add(member.index);
        }
    }

    public void onChangeEnd(int sourceGroup, long changeNumber) {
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
        pendingAcks.add(new PendingAck(sourceGroup, changeNumber, unfundedAccounts, revokedMembers));
        revokedMembers = new ArrayList<>();
        unfundedAccounts = new ArrayList<>();
    }

    public void runPassBatch() {
        margins.sampleMarksIfDue();
        startup.updatePeriod(clock.getNowNs());
        if (staleCount != margins.getStaleCount()) {
            staleCount = margins.getStaleCount();
            schedulePass(EARLY_PASS_DELAY_NS);
        }
        if (nextAccountIndex < 0 && clock.getNowNs() >= passTimeNs) {
            passTimeNs = StateMachine.NO_DEADLINE;
            nextAccountIndex = 0;
            margins.sampleMarks();
        }
        List<AccountState> allAccounts = accounts.getAccounts();
        for (int resizeCount = 0; nextAccountIndex >= 0 && resizeCount < MAX_RESIZES_PER_ENTRY; ) {
            if (nextAccountIndex == allAccounts.size()) {
                nextAccountIndex = -1;
                return;
            }
            AccountState account = allAccounts.get(nextAccountIndex++);
            if (account.reserve.lossHold > 0) {
                lossHolds.reviewHold(account);
                resizeCount++;
            }
            if (account.reserve.isExitingSpread
                    || account.reserve.isRelaxed
                    || (hasHedgeWithOrders(account)
                            && (account.reserve.isDeficitDue || reserves.isOutdated(account)))) {
                reviewAccount(account);
                resizeCount++;
            }
            if (account.orderedLots > 0 && !reserves.getExits().isExempt(account.member)) {
                cancels.cancelBehindHiddenHedge(account);
            }
        }
    }

    /** Must follow the entry's last claim. */
    public void sendDueAcks() {
        passTimeNs = Math.min(passTimeNs, reserves.pollReviewTimeNs());
        for (int index = pendingAcks.size() - 1; index >= 0; index--) {
            PendingAck ack = pendingAcks.get(index);
            ack.unfundedAccounts().removeIf(this::tryEndWait);
            ack.revokedMembers()
                    .removeIf(
                            member -> !exemptCloses.awaitsReview(Objects.requireNonNull(accounts.findMember(member))));
            if (ack.unfundedAccounts().isEmpty() && ack.revokedMembers().isEmpty()) {
                ExchangeSettings.acknowledgeChange(ack.group(), ack.changeNumber(), writer);
                pendingAcks.remove(index);
            } else {
                schedulePass(PASS_DELAY_NS);
            }
        }
    }

    public long getNextDeadlineNs() {
        return nextAccountIndex < 0 ? Math.min(passTimeNs, margins.getExpiryNs()) : 0;
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        startup.writeSnapshot(output);
        output.writeLong(passTimeNs);
        output.writeInt(nextAccountIndex);
        output.writeInt(staleCount);
        writeAccounts(output, unfundedAccounts);
        Snapshots.writeEach(output, revokedMembers, output::writeInt);
        Snapshots.writeEach(output, pendingAcks, ack -> {
            output.writeInt(ack.group());
            output.writeLong(ack.changeNumber());
            writeAccounts(output, ack.unfundedAccounts());
            Snapshots.writeEach(output, ack.revokedMembers(), output::writeInt);
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        startup.readSnapshot(input);
        passTimeNs = input.readLong();
        nextAccountIndex = input.readInt();

        staleCount = input.readInt();
        unfundedAccounts = readAccounts(input);
        revokedMembers = readMembers(input);
        Snapshots.readEach(
                input,
                () -> pendingAcks.add(
                        new PendingAck(input.readInt(), input.readLong(), readAccounts(input), readMembers(input))));
    }

    private void reviewAccount(AccountState account) {
        if (startup.defersReview(account)) {
            schedulePass(PASS_DELAY_NS);
        } else {
            reserves.reviewReserve(account);
            claims.coverDeficit(account);
        }
    }

    private void schedulePass(long delayNs) {
        passTimeNs = Math.min(passTimeNs, clock.getNowNs() + delayNs);
    }

    private static boolean hasHedgeWithOrders(AccountState account) {
        return account.orderedLots > 0 && (account.reserve.hasConfirmedLots || account.reserve.hasUnconfirmedLots);
    }

    private boolean tryEndWait(AccountState account) {
        boolean hasEnded = !reserves.awaitsFunding(account) || claims.hasStoppedUnfundedOrders(account);
        account.reserve.awaitingChangeCount -= hasEnded ? 1 : 0;
        return hasEnded;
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
        selectedAccounts.forEach(account -> account.reserve.awaitingChangeCount++);
        return selectedAccounts;
    }
}
