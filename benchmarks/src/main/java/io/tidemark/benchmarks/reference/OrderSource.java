package io.tidemark.benchmarks.reference;

import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.tape.Action;
import io.tidemark.workload.tape.Tape;
import java.util.Arrays;
import org.agrona.MutableDirectBuffer;

/** Turns the new orders of a tape into reservations, and assigns each account to one of {@code connectionCount} connections. */
public final class OrderSource {
    private final Tape tape;
    private final int connectionCount;
    private final int[] membersByAccount;
    private final int[] connectionsByAccount;

    /** Connections follow the home gateways, and so are as uneven as Tidemark's, unless that would leave some unused. */
    OrderSource(Tape tape, ReferenceData referenceData, int connectionCount) {
        this.tape = tape;
        this.connectionCount = connectionCount;
        int[] accounts = new int[tape.getAccountNames().size()];
        Arrays.setAll(
                accounts,
                index -> referenceData.requireAccount(tape.getAccountNames().getName(index)));
        boolean followsGateways = connectionCount <= referenceData.getGatewayCount();
        membersByAccount =
                Arrays.stream(accounts).map(referenceData::getAccountMember).toArray();
        connectionsByAccount = Arrays.stream(accounts)
                .map(account ->
                        (followsGateways ? referenceData.getAccountGateway(account) : account) % connectionCount)
                .toArray();
    }

    /** The request's id is {@code row}, and it reserves one cent for each lot. */
    public void writeRequest(int row, MutableDirectBuffer buffer, int offset) {
        int account = tape.getAccount(row);
        Reservation.writeRequest(buffer, offset, row, membersByAccount[account], account, tape.getQuantity(row));
    }

    Tape getTape() {
        return tape;
    }

    int getConnectionCount() {
        return connectionCount;
    }

    boolean isOrderBefore(int row, long endTimeUs) {
        return tape.getAction(row) == Action.NEW && tape.getTimeUs(row) < endTimeUs;
    }

    int getConnection(int row) {
        return connectionsByAccount[tape.getAccount(row)];
    }
}
