package io.tidemark.workload.tape;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.csv.CsvReader;
import io.tidemark.reference.csv.CsvReader.Column;
import io.tidemark.reference.csv.ParallelCsvReader;
import java.nio.file.Path;
import java.util.List;

/** Reads {@code tape.csv}. It checks syntax and time order, and leaves everything else for the cluster to reject. */
public final class TapeReader {
    public static final List<Action> ACTIONS = List.of(Action.values());
    public static final List<Side> SIDES = List.of(Side.BUY, Side.SELL);
    public static final List<Effect> EFFECTS = List.of(Effect.OPEN, Effect.CLOSE, Effect.AUTO);
    public static final List<TimeInForce> TIMES_IN_FORCE = List.of(TimeInForce.DAY, TimeInForce.IOC);

    static final List<String> COLUMNS =
            List.of("time_us,action,account,member,order_id,contract,side,effect,quantity,price,time_in_force,amount"
                    .split(","));

    /** The rows of one block of the file. */
    private final Tape tape = new Tape();

    private final Column time;
    private final Column action;
    private final Column account;
    private final Column member;
    private final Column orderId;
    private final Column contract;
    private final Column side;
    private final Column effect;
    private final Column quantity;
    private final Column price;
    private final Column timeInForce;
    private final Column amount;
    private long firstLineNumber;

    private TapeReader(CsvReader csv) {
        time = csv.getColumn("time_us");
        action = csv.getColumn("action");
        account = csv.getColumn("account");
        member = csv.getColumn("member");
        orderId = csv.getColumn("order_id");
        contract = csv.getColumn("contract");
        side = csv.getColumn("side");
        effect = csv.getColumn("effect");
        quantity = csv.getColumn("quantity");
        price = csv.getColumn("price");
        timeInForce = csv.getColumn("time_in_force");
        amount = csv.getColumn("amount");
    }

    /** Returns the tape, or throws an {@code InvalidInputException} that names the file, line and column. */
    public static Tape read(Path file) {
        Tape tape = new Tape();
        ParallelCsvReader.read(file, COLUMNS, csv -> new TapeReader(csv).readBlock(csv), block -> {
            try {
                tape.addAll(block.tape);
            } catch (InvalidInputException error) {
                throw CsvReader.createError(file, block.firstLineNumber, String.valueOf(error.getMessage()));
            }
        });
        return tape;
    }

    private TapeReader readBlock(CsvReader csv) {
        csv.forEachRow(() -> {
            if (tape.getRowCount() == 0) {
                firstLineNumber = csv.getLineNumber();
            }
            readRow();
        });
        return this;
    }

    private void readRow() {
        long timeUs = time.getLong();
        switch (action.getChoice(ACTIONS)) {
            case NEW ->
                tape.addOrder(
                        timeUs,
                        readAccount(),
                        orderId.getLong(),
                        readContract(),
                        side.getChoice(SIDES),
                        effect.getChoice(EFFECTS),
                        quantity.getLong(),
                        price.isEmpty() ? Tape.MARKET_PRICE : price.getPrice(),
                        timeInForce.getChoice(TIMES_IN_FORCE));
            case CANCEL -> tape.addCancel(timeUs, readAccount(), orderId.getLong());
            case REPLACE ->
                tape.addReplace(timeUs, readAccount(), orderId.getLong(), quantity.getLong(), price.getPrice());
            case DEPOSIT -> tape.addDeposit(timeUs, readMember(), orderId.getLong(), amount.getMoney());
            case WITHDRAW -> tape.addWithdrawal(timeUs, readMember(), orderId.getLong(), amount.getMoney());
            case MARK -> tape.addMark(timeUs, readContract(), price.getPrice());
        }
    }

    private int readAccount() {
        return tape.getAccountNames().findOrAdd(account.getText());
    }

    private int readMember() {
        return tape.getMemberNames().findOrAdd(member.getText());
    }

    private int readContract() {
        return tape.getContractNames().findOrAdd(contract.getText());
    }
}
