package io.tidemark.fix.message;

import io.tidemark.protocol.base.SelfMatchKeys;

/** The fields of self-match prevention, as CME defines them. */
public final class SelfMatchFields {
    static final int ID_TAG = 7928;

    /** {@code O} cancels the oldest order, which is the resting one, and {@code N} the newest. */
    static final int INSTRUCTION_TAG = 8000;

    private SelfMatchFields() {}

    /** Returns the message's key of {@link SelfMatchKeys}. */
    public static int readKey(InboundMessage message) throws InvalidFieldException {
        return message.hasField(ID_TAG)
                ? SelfMatchKeys.createKey(
                        (int) message.getInteger(ID_TAG, 1, Integer.MAX_VALUE),
                        message.hasField(INSTRUCTION_TAG) && message.getChoice(INSTRUCTION_TAG, "ON") == 'N')
                : SelfMatchKeys.NONE;
    }
}
