package io.tidemark.protocol.base;

/**
 * A user's id in logs: its member's index in the low 16 bits, and its number within that member above them. The number of a
 * member's own token is 0, so its id is the member's index.
 */
public final class UserIds {
    /** Stands for the member of an operator or a read-only user. It exceeds every member's index. */
    public static final int NO_MEMBER = 0xFFFF;

    public static final int MAX_NUMBER = Short.MAX_VALUE;

    /** Stands in an event for the number of a user if no member's user has caused it. */
    public static final short NO_NUMBER = -1;

    private UserIds() {}

    public static int createId(int member, int number) {
        return number << Short.SIZE | member;
    }

    /** Returns a negative {@code userId}, which in a {@code RequestBatch} stands for all operators, as it is. */
    public static int getMember(int userId) {
        return userId < 0 ? userId : userId & NO_MEMBER;
    }

    public static short getNumber(int userId) {
        return (short) (userId >> Short.SIZE);
    }
}
