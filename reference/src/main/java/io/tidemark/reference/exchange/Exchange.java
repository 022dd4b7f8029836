package io.tidemark.reference.exchange;

import io.tidemark.reference.ReferenceData;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/**
 * The contents of an exchange directory: the state from which every replica starts. A state machine keeps the
 * reference data and copies the positions that it owns, so that the rest can be garbage collected.
 */
public record Exchange(ReferenceData referenceData, CarriedPositions positions, OpeningRule openingRule) {
    /** "TMEX", for the file of release 0.1.0. */
    private static final int VERSION_1_MAGIC = 0x544D4558;

    /** "TME2", for that of release 0.2.0. Its first value behind the positions is the engines' opening part of a limit. */
    private static final int VERSION_2_MAGIC = 0x544D4532;

    /** "TME3". */
    private static final int VERSION_3_MAGIC = 0x544D4533;

    private static final int BUFFER_SIZE = 1 << 16;

    public Exchange(ReferenceData referenceData, CarriedPositions positions) {
        this(referenceData, positions, OpeningRule.LATEST);
    }

    /** Creates an exchange without carried positions. */
    public Exchange(ReferenceData referenceData) {
        this(referenceData, CarriedPositions.EMPTY);
    }

    /** Returns a new store with the carried positions of the selected accounts and a profit of zero. */
    public PositionStore createPositionStore(IntPredicate accountFilter) {
        return positions.createStore(referenceData, accountFilter);
    }

    /** Returns a new array with the carried open interest of each contract. */
    public long[] computeOpenInterests() {
        return positions.computeOpenInterests(referenceData.getContractCount());
    }

    /** Writes and syncs the pre-parsed file that nodes load: magic number, reference data, positions, opening rule, CRC-32C. */
    public void writeBinaryFile(Path file) throws IOException {
        try (var stream = new FileOutputStream(file.toFile())) {
            CRC32C checksum = new CRC32C();
            var output = new DataOutputStream(
                    new CheckedOutputStream(new BufferedOutputStream(stream, BUFFER_SIZE), checksum));
            output.writeInt(VERSION_3_MAGIC);
            referenceData.writeTo(output);
            positions.writeTo(output);
            output.writeUTF(openingRule.name());
            output.writeInt((int) checksum.getValue());
            output.flush();
            stream.getFD().sync();
        }
    }

    /** Reads a file of {@link #writeBinaryFile}. The checksum is verified first, so damaged bytes are never parsed. */
    public static Exchange readBinaryFile(Path file) throws IOException {
        try (DataInputStream input = openInput(file)) {
            int magic = hasValidChecksum(file) ? input.readInt() : 0;
            if (magic != VERSION_1_MAGIC && magic != VERSION_2_MAGIC && magic != VERSION_3_MAGIC) {
                throw new IOException(file + " is damaged or is not a binary exchange file");
            }
            return new Exchange(
                    ReferenceData.readFrom(input),
                    CarriedPositions.readFrom(input),
                    switch (magic) {
                        case VERSION_1_MAGIC -> OpeningRule.V0_1_0;
                        case VERSION_2_MAGIC -> input.readInt() == 0 ? OpeningRule.V0_1_0 : OpeningRule.V0_2_0;
                        default -> OpeningRule.valueOf(input.readUTF());
                    });
        }
    }

    /** Returns whether {@code other} has the same reference data and positions. */
    public boolean hasOpeningDataOf(Exchange other) throws IOException {
        return Arrays.equals(encodeOpeningData(), other.encodeOpeningData());
    }

    private byte[] encodeOpeningData() throws IOException {
        var bytes = new ByteArrayOutputStream();
        var output = new DataOutputStream(bytes);
        referenceData.writeTo(output);
        positions.withAccountCount(referenceData.getAccountCount()).writeTo(output);
        return bytes.toByteArray();
    }

    private static boolean hasValidChecksum(Path file) throws IOException {
        long contentLength = Files.size(file) - Integer.BYTES;
        try (DataInputStream input = openInput(file)) {
            CRC32C checksum = new CRC32C();
            byte[] buffer = new byte[BUFFER_SIZE];
            for (long offset = 0; offset < contentLength; offset += BUFFER_SIZE) {
                int length = (int) Math.min(BUFFER_SIZE, contentLength - offset);
                input.readFully(buffer, 0, length);
                checksum.update(buffer, 0, length);
            }
            return contentLength > 0 && input.readInt() == (int) checksum.getValue();
        }
    }

    private static DataInputStream openInput(Path file) throws IOException {
        return new DataInputStream(new BufferedInputStream(Files.newInputStream(file), BUFFER_SIZE));
    }
}
