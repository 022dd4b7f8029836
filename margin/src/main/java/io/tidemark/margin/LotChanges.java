package io.tidemark.margin;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** Signed changes of the long and the short lots, by account and contract. Opposite changes cancel out. Not thread-safe. */
public final class LotChanges {
    private PositionStore addedLots = new PositionStore();
    private PositionStore removedLots = new PositionStore();

    /** Receives the change of one side of a position. */
    @FunctionalInterface
    public interface ChangeVisitor {
        void visitChange(int account, int contract, boolean isLong, long lots);
    }

    public void addChange(int account, int contract, boolean isLong, long lots) {
        PositionStore same = lots > 0 ? addedLots : removedLots;
        PositionStore opposite = lots > 0 ? removedLots : addedLots;
        long cancelledLots = Math.min(Math.abs(lots), opposite.getLots(account, contract, isLong));
        opposite.addLots(account, contract, isLong, -cancelledLots);
        same.addLots(account, contract, isLong, Math.abs(lots) - cancelledLots);
    }

    public boolean isEmpty(int account) {
        return addedLots.getEntryCount(account) == 0 && removedLots.getEntryCount(account) == 0;
    }

    /** Passes each change of {@code account} to {@code visitor}, which may cancel that change. */
    public void visitChanges(int account, ChangeVisitor visitor) {
        visitStore(addedLots, account, 1, visitor);
        visitStore(removedLots, account, -1, visitor);
    }

    public void writeTo(DataOutput output) throws IOException {
        addedLots.writeTo(output);
        removedLots.writeTo(output);
    }

    public void readFrom(DataInput input) throws IOException {
        addedLots = PositionStore.readFrom(input);
        removedLots = PositionStore.readFrom(input);
    }

    private static void visitStore(PositionStore store, int account, int sign, ChangeVisitor visitor) {
        for (int entry = store.getEntryCount(account) - 1; entry >= 0; entry--) {
            int contract = store.getEntryContract(account, entry);
            long longLots = store.getEntryLongLots(account, entry);
            long shortLots = store.getEntryShortLots(account, entry);
            if (longLots > 0) {
                visitor.visitChange(account, contract, /* isLong= */ true, sign * longLots);
            }
            if (shortLots > 0) {
                visitor.visitChange(account, contract, /* isLong= */ false, sign * shortLots);
            }
        }
    }
}
