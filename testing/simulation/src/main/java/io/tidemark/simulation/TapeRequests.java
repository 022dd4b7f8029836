package io.tidemark.simulation;

import io.tidemark.protocol.wire.TransferType;
import io.tidemark.reference.ReferenceData;
import io.tidemark.workload.tape.Tape;

/** Converts tape rows to requests. A name that the exchange does not know is invalid input. */
public final class TapeRequests {
    private TapeRequests() {}

    public static SimulatedRequest createRequest(Tape tape, int row, ReferenceData data) {
        return switch (tape.getAction(row)) {
            case NEW ->
                new SimulatedRequest.NewOrder(
                        getAccount(tape, row, data),
                        tape.getOrderId(row),
                        getContract(tape, row, data),
                        tape.getSide(row),
                        tape.getEffect(row),
                        tape.getQuantity(row),
                        tape.getPrice(row),
                        tape.getTimeInForce(row));
            case CANCEL -> new SimulatedRequest.Cancel(getAccount(tape, row, data), tape.getOrderId(row));
            case REPLACE ->
                new SimulatedRequest.Replace(
                        getAccount(tape, row, data), tape.getOrderId(row), tape.getQuantity(row), tape.getPrice(row));
            case DEPOSIT -> createTransfer(TransferType.DEPOSIT, tape, row, data);
            case WITHDRAW -> createTransfer(TransferType.WITHDRAW, tape, row, data);
            case MARK -> new SimulatedRequest.SetMark(getContract(tape, row, data), tape.getPrice(row));
        };
    }

    private static SimulatedRequest createTransfer(TransferType type, Tape tape, int row, ReferenceData data) {
        int member = data.requireMember(tape.getMemberNames().getName(tape.getMember(row)));
        return new SimulatedRequest.Transfer(type, member, tape.getOrderId(row), tape.getAmountCents(row));
    }

    private static int getAccount(Tape tape, int row, ReferenceData data) {
        return data.requireAccount(tape.getAccountNames().getName(tape.getAccount(row)));
    }

    private static int getContract(Tape tape, int row, ReferenceData data) {
        return data.requireContract(tape.getContractNames().getName(tape.getContract(row)));
    }
}
