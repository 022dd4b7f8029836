package io.tidemark.engine;

import io.tidemark.protocol.MessageWriter;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.AccountReleasedEncoder;
import io.tidemark.protocol.wire.ReleaseAccountDecoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/** The id of each account's last order on this trading day. It outlasts a lost gateway, so the account's next one can refuse a repetition. */
final class LastOrderIds {
    private long[] idsByAccount;

    LastOrderIds(int accountCount) {
        idsByAccount = new long[accountCount];
    }

    /** A client's ids increase, so this is a store without a load. Those of FIX and of the desk are negative, and need no check. */
    void recordOrder(int account, long orderId) {
        if (orderId > 0) {
            if (account >= idsByAccount.length) {
                idsByAccount = Arrays.copyOf(idsByAccount, account + 1 + idsByAccount.length / 2);
            }
            idsByAccount[account] = orderId;
        }
    }

    void onDayClosed() {
        Arrays.fill(idsByAccount, 0);
    }

    void respondToRelease(int shardGroup, int engineGroup, ReleaseAccountDecoder request, MessageWriter writer) {
        int account = request.account();
        if (account < idsByAccount.length && idsByAccount[account] > 0) {
            writer.send(
                    shardGroup,
                    writer.begin(new AccountReleasedEncoder())
                            .moveNumber(request.moveNumber())
                            .eventPosition(0)
                            .lastSequence(0)
                            .lastOrderId(idsByAccount[account])
                            .previousDayOrderId(0)
                            .lastFixId(0)
                            .account(account)
                            .group(engineGroup));
        }
    }

    void writeSnapshot(DataOutput output) throws IOException {
        output.writeInt((int) Arrays.stream(idsByAccount).filter(id -> id > 0).count());
        for (int account = 0; account < idsByAccount.length; account++) {
            if (idsByAccount[account] > 0) {
                output.writeInt(account);
                output.writeLong(idsByAccount[account]);
            }
        }
    }

    void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> recordOrder(input.readInt(), input.readLong()));
    }
}
