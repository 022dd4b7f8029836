package io.tidemark.replication.entry;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;

/**
 * What the earlier entries of a term predict of the next one's records: the latest message of each frequent type, and where each
 * channel continues. The {@link RecordPacker} and every {@link RecordUnpacker} derive the same context from the entries.
 *
 * <p>A packed entry is the length of its records, and then a sequence of operations. Numbers are unsigned LEB128, and a <em>body</em>
 * is the {@link ZeroSuppression} of a message behind its first word, after an XOR with the slot's previous body.
 *
 * <pre>
 * slot                     body                       a message with the first word and the length of that slot
 * NEW_SLOT + slot          length, first word, body   a message that replaces the slot, whose body was zero
 * LITERAL                  length, groups             any other message, or the rest of a command
 * COMMAND                                             starts a command, which consists of the following messages
 * MESSAGES                 group, position            starts a record with a frame for each following message
 * NEXT_MESSAGES + group                               the same, at the end of that group's previous record
 * ACKNOWLEDGEMENT          group, position, isStalled
 * </pre>
 */
final class PackingContext {
    static final int SLOT_COUNT = 32;
    static final int NEW_SLOT = SLOT_COUNT;
    static final int LITERAL = NEW_SLOT + SLOT_COUNT;
    static final int COMMAND = LITERAL + 1;
    static final int MESSAGES = LITERAL + 2;
    static final int ACKNOWLEDGEMENT = LITERAL + 3;
    static final int NEXT_MESSAGES = LITERAL + 4;

    /** Higher groups always state their position. */
    static final int PREDICTED_GROUP_COUNT = (1 << Byte.SIZE) - NEXT_MESSAGES;

    /** A slot has the length of its message, or 0, and then the words of that message. */
    private static final int WORDS_PER_SLOT = 16;

    static final int MAX_MESSAGE_LENGTH = (WORDS_PER_SLOT - 1) * Long.BYTES;
    private static final int FIRST_POSITION_INDEX = SLOT_COUNT * WORDS_PER_SLOT;

    private final long[] words = new long[FIRST_POSITION_INDEX + PREDICTED_GROUP_COUNT];

    int getLength(int slot) {
        return (int) words[slot * WORDS_PER_SLOT];
    }

    long getWord(int slot, int index) {
        return words[slot * WORDS_PER_SLOT + 1 + index];
    }

    void setWord(int slot, int index, long word) {
        words[slot * WORDS_PER_SLOT + 1 + index] = word;
    }

    void replaceSlot(int slot, int length, long firstWord) {
        Arrays.fill(words, slot * WORDS_PER_SLOT, (slot + 1) * WORDS_PER_SLOT, 0);
        words[slot * WORDS_PER_SLOT] = length;
        setWord(slot, 0, firstWord);
    }

    long getNextPosition(int group) {
        return words[FIRST_POSITION_INDEX + group];
    }

    void setNextPosition(int group, long position) {
        if (group < PREDICTED_GROUP_COUNT) {
            words[FIRST_POSITION_INDEX + group] = position;
        }
    }

    /** A leader's first entry starts with an empty context, because that leader may not have applied the earlier entries yet. */
    void clear() {
        Arrays.fill(words, 0);
    }

    void copyFrom(PackingContext source) {
        System.arraycopy(source.words, 0, words, 0, words.length);
    }

    /** Writes each word that is not zero behind its index, and then -1. */
    void writeSnapshot(DataOutput output) throws IOException {
        for (int index = 0; index < words.length; index++) {
            if (words[index] != 0) {
                output.writeShort(index);
                output.writeLong(words[index]);
            }
        }
        output.writeShort(-1);
    }

    void readSnapshot(DataInput input) throws IOException {
        for (int index = input.readShort(); index >= 0; index = input.readShort()) {
            words[index] = input.readLong();
        }
    }
}
