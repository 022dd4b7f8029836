package io.tidemark.ledger.state;

import io.tidemark.protocol.base.Snapshots;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** What a shard knows of one account's hedge credit, apart from the confirmed lots. Money is in cents. */
public final class AccountCredit {
    static final long NO_VERSION = -1;
    static final int NOT_LISTED = -1;

    public final int account;

    /** The latest gateway epoch of the account's fills and confirmations, or -1 if an upgrade has derived its confirmed lots. */
    public int epoch;

    /** The part of the close reserve that the shard keeps. It is negative while a confirmation has overtaken a fill that adds to it. */
    public long withheldCredit;

    /** What fills have added to {@link #withheldCredit} since the latest confirmation. */
    public long retainedMargin;

    /** What the margin terms that the gateway lacks have freed. */
    public long termsCredit;

    /** What the account's fills can release too early, as its gateway has computed it. The pool blocks that amount. */
    public long carriedDeficit;

    /** The credit that unconfirmed fills have removed, as far as the pool blocks it. */
    public long removedCreditHold;

    // Caches, which are not in snapshots.
    int listIndex = NOT_LISTED;
    long creditChange;
    long creditChangeVersion = NO_VERSION;

    AccountCredit(int account) {
        this.account = account;
    }

    /** Returns the part of {@link #withheldCredit} that the gateway may not know of. */
    public long getRetainedMargin() {
        return Math.max(0, WideSum.clampResult(Math.min(retainedMargin, withheldCredit)));
    }

    boolean hasInitialState() {
        return epoch == 0
                && withheldCredit == 0
                && retainedMargin == 0
                && termsCredit == 0
                && carriedDeficit == 0
                && removedCreditHold == 0;
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt(epoch);
        Snapshots.writeLongs(output, withheldCredit, retainedMargin, termsCredit, carriedDeficit, removedCreditHold);
    }

    void readSnapshot(DataInput input) throws IOException {
        epoch = input.readInt();
        withheldCredit = input.readLong();
        retainedMargin = input.readLong();
        termsCredit = input.readLong();
        carriedDeficit = input.readLong();
        removedCreditHold = input.readLong();
    }
}
