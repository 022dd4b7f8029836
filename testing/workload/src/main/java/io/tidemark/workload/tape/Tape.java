package io.tidemark.workload.tape;

import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.wire.Effect;
import io.tidemark.protocol.wire.Side;
import io.tidemark.protocol.wire.TimeInForce;
import io.tidemark.reference.NameTable;
import io.tidemark.reference.ReferenceData;
import io.tidemark.reference.model.Bounds;
import java.util.stream.IntStream;

/**
 * Requests sorted by time, at about 20 bytes a row. Once it is filled, any number of threads may read it.
 *
 * <p>A row refers to an account, member or contract by its index in the tape's own name tables, because a tape may use
 * names that the exchange does not know. Its values are not validated either: rejecting them is the cluster's job. A
 * getter's result is unspecified for a row whose action does not use that column.
 */
public final class Tape {
    /** The price of a market order, as on the wire. */
    public static final long MARKET_PRICE = Long.MIN_VALUE;

    /** The latest time of a row, chosen so that it can be converted to nanoseconds and added to a clock reading. */
    public static final long MAX_TIME_US = Long.MAX_VALUE / 2_000;

    // The bit fields of a descriptor. The action occupies the lowest three bits.
    private static final int SIDE_SHIFT = 3;
    private static final int EFFECT_SHIFT = 4;
    private static final int TIME_IN_FORCE_SHIFT = 6;
    private static final int CONTRACT_SHIFT = 7;
    private static final Action[] ACTIONS = Action.values();

    private final NameTable accountNames = new NameTable("account", Bounds.MAX_ACCOUNT_COUNT);
    private final NameTable memberNames = new NameTable("member", Bounds.MAX_ACCOUNT_COUNT);
    private final NameTable contractNames = new NameTable("contract", Bounds.MAX_ACCOUNT_COUNT);
    private final LongColumn times = new LongColumn();
    private final LongColumn descriptors = new LongColumn();
    private final LongColumn owners = new LongColumn();
    private final LongColumn orderIds = new LongColumn();
    private final LongColumn quantities = new LongColumn();
    private final LongColumn pricesAndAmounts = new LongColumn();
    private long lastTimeUs;

    /** Returns an empty tape whose name indexes equal those of {@code referenceData}. */
    public static Tape withNamesOf(ReferenceData referenceData) {
        Tape tape = new Tape();
        for (int account = 0; account < referenceData.getAccountCount(); account++) {
            tape.accountNames.findOrAdd(referenceData.getAccountName(account));
        }
        referenceData.getMembers().forEach(member -> tape.memberNames.findOrAdd(member.name()));
        referenceData.getContracts().forEach(contract -> tape.contractNames.findOrAdd(contract.name()));
        return tape;
    }

    public NameTable getAccountNames() {
        return accountNames;
    }

    public NameTable getMemberNames() {
        return memberNames;
    }

    public NameTable getContractNames() {
        return contractNames;
    }

    public int getRowCount() {
        return times.size();
    }

    public long getTimeUs(int row) {
        return times.get(row);
    }

    public Action getAction(int row) {
        return ACTIONS[getBits(row, 0, SIDE_SHIFT)];
    }

    public int getAccount(int row) {
        return (int) owners.get(row);
    }

    /** Returns the member of a deposit or withdrawal. */
    public int getMember(int row) {
        return (int) owners.get(row);
    }

    /** Returns the order id, or the transfer id of a deposit or withdrawal. */
    public long getOrderId(int row) {
        return orderIds.get(row);
    }

    public int getContract(int row) {
        return (int) (descriptors.get(row) >> CONTRACT_SHIFT);
    }

    public Side getSide(int row) {
        return Side.get(getBits(row, SIDE_SHIFT, EFFECT_SHIFT));
    }

    public Effect getEffect(int row) {
        return Effect.get(getBits(row, EFFECT_SHIFT, TIME_IN_FORCE_SHIFT));
    }

    public TimeInForce getTimeInForce(int row) {
        return TimeInForce.get(getBits(row, TIME_IN_FORCE_SHIFT, CONTRACT_SHIFT));
    }

    public long getQuantity(int row) {
        return quantities.get(row);
    }

    /** Returns the price, or {@link #MARKET_PRICE}. */
    public long getPrice(int row) {
        return pricesAndAmounts.get(row);
    }

    public long getAmountCents(int row) {
        return pricesAndAmounts.get(row);
    }

    public void addOrder(
            long timeUs,
            int account,
            long orderId,
            int contract,
            Side side,
            Effect effect,
            long quantity,
            long price,
            TimeInForce timeInForce) {
        int flags = (side.value() << SIDE_SHIFT)
                | (effect.value() << EFFECT_SHIFT)
                | (timeInForce.value() << TIME_IN_FORCE_SHIFT);
        addRow(timeUs, toDescriptor(Action.NEW, contract) | flags, account, orderId, quantity, price);
    }

    public void addCancel(long timeUs, int account, long orderId) {
        addRow(timeUs, toDescriptor(Action.CANCEL, 0), account, orderId, 0, 0);
    }

    public void addReplace(long timeUs, int account, long orderId, long quantity, long price) {
        addRow(timeUs, toDescriptor(Action.REPLACE, 0), account, orderId, quantity, price);
    }

    public void addDeposit(long timeUs, int member, long transferId, long amountCents) {
        addRow(timeUs, toDescriptor(Action.DEPOSIT, 0), member, transferId, 0, amountCents);
    }

    public void addWithdrawal(long timeUs, int member, long transferId, long amountCents) {
        addRow(timeUs, toDescriptor(Action.WITHDRAW, 0), member, transferId, 0, amountCents);
    }

    public void addMark(long timeUs, int contract, long price) {
        addRow(timeUs, toDescriptor(Action.MARK, contract), 0, 0, 0, price);
    }

    /** Appends a row of {@code source}, whose names must have the same indexes here. */
    public void copyRow(Tape source, int row) {
        copyRow(source, row, source.getTimeUs(row));
    }

    /** Like {@link #copyRow(Tape, int)}, at another time. */
    public void copyRow(Tape source, int row, long timeUs) {
        addRow(
                timeUs,
                source.descriptors.get(row),
                source.getAccount(row),
                source.orderIds.get(row),
                source.quantities.get(row),
                source.pricesAndAmounts.get(row));
    }

    /** Appends the rows of {@code source}, and adds its names to this tape's tables. */
    void addAll(Tape source) {
        int[] accounts = addNames(source.accountNames, accountNames);
        int[] members = addNames(source.memberNames, memberNames);
        int[] contracts = addNames(source.contractNames, contractNames);
        for (int row = 0; row < source.getRowCount(); row++) {
            Action action = source.getAction(row);
            long contract = action == Action.NEW || action == Action.MARK ? contracts[source.getContract(row)] : 0;
            int owner = switch (action) {
                case NEW, CANCEL, REPLACE -> accounts[source.getAccount(row)];
                case DEPOSIT, WITHDRAW -> members[source.getMember(row)];
                case MARK -> 0;
            };
            addRow(
                    source.times.get(row),
                    (contract << CONTRACT_SHIFT) | source.getBits(row, 0, CONTRACT_SHIFT),
                    owner,
                    source.orderIds.get(row),
                    source.quantities.get(row),
                    source.pricesAndAmounts.get(row));
        }
    }

    /** Returns the index in {@code target} of each name of {@code source}. */
    private static int[] addNames(NameTable source, NameTable target) {
        return IntStream.range(0, source.size())
                .map(index -> target.findOrAdd(source.getName(index)))
                .toArray();
    }

    private void addRow(long timeUs, long descriptor, int owner, long orderId, long quantity, long priceOrAmount) {
        Bounds.checkRange("time_us", timeUs, 0, MAX_TIME_US);
        if (timeUs < lastTimeUs) {
            throw new InvalidInputException(
                    "time_us " + timeUs + " is before the previous row's " + lastTimeUs + ": sort the tape by time");
        }
        lastTimeUs = timeUs;
        times.add(timeUs);
        descriptors.add(descriptor);
        owners.add(owner);
        orderIds.add(orderId);
        quantities.add(quantity);
        pricesAndAmounts.add(priceOrAmount);
    }

    private short getBits(int row, int startBit, int endBit) {
        return (short) ((descriptors.get(row) & ((1L << endBit) - 1)) >> startBit);
    }

    @SuppressWarnings("EnumOrdinal") // A descriptor never leaves the process.
    private static long toDescriptor(Action action, int contract) {
        return ((long) contract << CONTRACT_SHIFT) | action.ordinal();
    }
}
