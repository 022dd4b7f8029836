package io.tidemark.gateway.warning;

import io.tidemark.gateway.state.AccountState;
import io.tidemark.gateway.state.AccountStates;
import io.tidemark.gateway.state.LogClock;
import io.tidemark.protocol.admin.LimitUse;
import io.tidemark.protocol.admin.Scope;
import io.tidemark.reference.settings.ExchangeSettings;
import io.tidemark.reference.warning.LimitKey;
import io.tidemark.reference.warning.WarningBoard;
import io.tidemark.reference.warning.WarningLevels;
import io.tidemark.replication.entry.StateMachine;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.PrimitiveIterator;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reviews the accounts that have limits, in passes of short steps. The order path does nothing for it, and a new mark needs no trigger. */
final class AccountWarnings {
    /** An entry reviews accounts for about 0.1 ms. Each held or ordered contract is a further step. */
    private static final int STEPS_PER_ENTRY = 1_024;

    private static final long ENTRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final ExchangeSettings settings;
    private final LogClock clock;
    private final AccountStates accounts;
    private final AccountUses uses;
    private final WarningBoard board;
    private final Consumer<LimitKey> candidateVisitor = this::reviewCandidate;

    private boolean isInPass;

    /** The index of the account at which the pass continues. */
    private int nextAccount;

    private long nextStepNs;

    AccountWarnings(
            ExchangeSettings settings, LogClock clock, AccountStates accounts, AccountUses uses, WarningBoard board) {
        this.settings = settings;
        this.clock = clock;
        this.accounts = accounts;
        this.uses = uses;
        this.board = board;
    }

    /** Has no effect during a pass. */
    void startPass() {
        isInPass = true;
    }

    void endEntry() {
        if (!isInPass || clock.getNowNs() < nextStepNs) {
            return;
        }
        int firstAccount = nextAccount;
        PrimitiveIterator.OfInt indexes =
                settings.getAccountLimits().streamAccounts(firstAccount).iterator();
        for (int stepCount = 0; stepCount < STEPS_PER_ENTRY && indexes.hasNext(); ) {
            int index = indexes.nextInt();
            stepCount += reviewAccount(accounts.findAccount(index));
            nextAccount = index + 1;
        }
        isInPass = indexes.hasNext();
        // A level can also fall because its limit, or the account, is gone.
        board.listActiveKeys(Scope.ACCOUNT, firstAccount, isInPass ? nextAccount : Integer.MAX_VALUE)
                .forEach(this::reviewLimit);
        nextAccount = isInPass ? nextAccount : 0;
        nextStepNs = clock.getNowNs() + ENTRY_INTERVAL_NS;
    }

    long getNextDeadlineNs() {
        return isInPass ? nextStepNs : StateMachine.NO_DEADLINE;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeBoolean(isInPass);
        output.writeInt(nextAccount);
        output.writeLong(nextStepNs);
    }

    void readSnapshot(DataInput input) throws IOException {
        isInPass = input.readBoolean();
        nextAccount = input.readInt();
        nextStepNs = input.readLong();
    }

    /** Returns the number of steps, which depends on no cache. */
    private int reviewAccount(@Nullable AccountState account) {
        if (account == null || account.limits == null) {
            return 1;
        }
        uses.visitCandidates(account, account.limits, candidateVisitor);
        return 1 + account.orderedEntryCount + uses.positions().getHeldLots().getEntryCount(account.index);
    }

    /** The bounds that select the candidates are not replicated, so no result may depend on a candidate that has reached no higher level. */
    private void reviewCandidate(LimitKey key) {
        AccountState account = accounts.getAccount(key.owner());
        if (WarningLevels.computeReachedLevel(uses.computeUse(account, key), uses.getLimit(account, key))
                > board.getLevel(key)) {
            reviewLimit(key);
        }
    }

    private void reviewLimit(LimitKey key) {
        AccountState account = accounts.findAccount(key.owner());
        board.updateUse(
                key,
                account == null ? 0 : uses.computeUse(account, key),
                account == null ? LimitUse.NO_LIMIT : uses.getLimit(account, key),
                clock.getNowNs(),
                clock.getWallTimeUs());
    }
}
