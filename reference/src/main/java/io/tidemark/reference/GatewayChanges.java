package io.tidemark.reference;

import io.tidemark.protocol.base.Snapshots;
import io.tidemark.reference.model.Handover;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accounts that have changed their gateway. A copy shares its table until either changes. */
final class GatewayChanges {
    record Placement(int gateway, int moveCount, long firstSequence) {}

    private @Nullable Placement[] placementsByAccount = {};
    private boolean isShared = true;

    GatewayChanges copy() {
        var copy = new GatewayChanges();
        copy.placementsByAccount = placementsByAccount;
        isShared = true;
        return copy;
    }

    boolean isEmpty() {
        return placementsByAccount.length == 0;
    }

    @Nullable
    Placement findPlacement(int account) {
        return account < placementsByAccount.length ? placementsByAccount[account] : null;
    }

    void moveAccount(int account, int gateway, Handover handover) {
        Placement previous = Objects.requireNonNullElse(findPlacement(account), new Placement(gateway, 0, 1));
        long firstSequence = handover.isLost() ? handover.lastSequence() + 1 : previous.firstSequence();
        setPlacement(account, new Placement(gateway, previous.moveCount() + 1, firstSequence));
    }

    void writeTo(DataOutput output) throws IOException {
        List<Integer> accounts = IntStream.range(0, placementsByAccount.length)
                .filter(account -> placementsByAccount[account] != null)
                .boxed()
                .toList();
        Snapshots.writeEach(output, accounts, account -> {
            Placement placement = Objects.requireNonNull(placementsByAccount[account]);
            output.writeInt(account);
            output.writeInt(placement.gateway());
            output.writeInt(placement.moveCount());
            output.writeLong(placement.firstSequence());
        });
    }

    void restoreFrom(DataInput input) throws IOException {
        Snapshots.readEach(
                input,
                () -> setPlacement(input.readInt(), new Placement(input.readInt(), input.readInt(), input.readLong())));
    }

    private void setPlacement(int account, Placement placement) {
        int length = placementsByAccount.length;
        if (isShared || account >= length) {
            placementsByAccount =
                    Arrays.copyOf(placementsByAccount, account < length ? length : Math.max(account + 1, 2 * length));
            isShared = false;
        }
        placementsByAccount[account] = placement;
    }
}
