package io.tidemark.ledger.archive;

import java.util.stream.Stream;

/** The types of archived records. A record is a fixed number of {@code long} fields. The ids and layouts are stored. */
public enum RecordType {
    /** Account, contract, lots (negative for a sale), 1 for an open plus twice the {@code Reason} of a correction, price, trade id, time. */
    FILL(0, 7),
    /** Transfer id, cents (negative for a withdrawal), time. */
    TRANSFER(1, 3),
    /** Opening cash, deposits, withdrawals, profit, closing cash, requirement, margin call, fill count. */
    STATEMENT(2, 8),
    /** Contract, long lots, short lots, settlement price. */
    MEMBER_POSITION(3, 4),
    /** Account, profit in cents. */
    ACCOUNT_PROFIT(4, 2),
    /** Account, contract, long lots, short lots, settlement price. */
    ACCOUNT_POSITION(5, 5);

    private static final int TYPE_BITS = 4;

    private final int id;
    private final int fieldCount;

    RecordType(int id, int fieldCount) {
        this.id = id;
        this.fieldCount = fieldCount;
    }

    /** Returns the type of the records with the key {@code streamKey}. */
    public static RecordType fromStreamKey(int streamKey) {
        return Stream.of(values())
                .filter(type -> type.id == streamKey % (1 << TYPE_BITS))
                .findFirst()
                .orElseThrow();
    }

    public static int getMember(int streamKey) {
        return streamKey >> TYPE_BITS;
    }

    public int getFieldCount() {
        return fieldCount;
    }

    /** Returns the key of a stream, which is one member's records of this type. */
    public int getStreamKey(int member) {
        return member << TYPE_BITS | id;
    }

    /** Returns whether a settlement writes the records, so that they lie in the last segments of their day. */
    public boolean isPartOfStatement() {
        return this != FILL && this != TRANSFER;
    }
}
