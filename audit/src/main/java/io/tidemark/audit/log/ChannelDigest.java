package io.tidemark.audit.log;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.LeaseGrantDecoder;
import io.tidemark.protocol.wire.LeaseRequestDecoder;
import io.tidemark.protocol.wire.PeerProbeDecoder;
import io.tidemark.protocol.wire.PeerReportDecoder;
import io.tidemark.protocol.wire.PollAgesDecoder;
import io.tidemark.protocol.wire.PollDecoder;
import io.tidemark.protocol.wire.PollResponseDecoder;
import io.tidemark.protocol.wire.PriceProbeDecoder;
import io.tidemark.replication.channel.packet.MessageFrames;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;

/**
 * One end's record of a channel: a checksum per block of the stream. Both ends count the same stream positions, so they
 * can be compared even if their logs start and end at different messages.
 */
final class ChannelDigest {
    private static final int BLOCK_BYTES = 1024;

    private final CRC32C checksum = new CRC32C();
    private final IntArrayList blockDigests = new IntArrayList();
    private final long startPosition;
    private byte[] messageBytes = new byte[0];
    private long position;

    /** The end of the last message that is part of a digest. */
    private long digestedPosition;

    ChannelDigest(long startPosition) {
        this.startPosition = startPosition;
        position = startPosition;
        digestedPosition = startPosition;
    }

    void addMessage(DirectBuffer buffer, int offset, int length) {
        int blockIndex = (int) (position / BLOCK_BYTES - startPosition / BLOCK_BYTES);
        position += MessageFrames.HEADER_LENGTH + length;
        if (isPeriodic(Messages.getTemplateId(buffer, offset))) {
            return;
        }
        if (length > messageBytes.length) {
            messageBytes = new byte[length];
        }
        buffer.getBytes(offset, messageBytes, 0, length);
        checksum.reset();
        checksum.update(messageBytes, 0, length);
        while (blockDigests.size() <= blockIndex) {
            blockDigests.addInt(0);
        }
        blockDigests.setInt(blockIndex, 31 * blockDigests.getInt(blockIndex) + (int) checksum.getValue());
        digestedPosition = position;
    }

    /** Returns whether both ends have seen the same messages, apart from leases and probes. */
    boolean isInSyncWith(ChannelDigest other) {
        return position >= other.digestedPosition && other.position >= digestedPosition;
    }

    /** Returns the stream position of the first block that both ends have seen completely and that differs. */
    OptionalLong findDifference(ChannelDigest other) {
        long firstBlock = (Math.max(startPosition, other.startPosition) + BLOCK_BYTES - 1) / BLOCK_BYTES;
        long endBlock = Math.min(position, other.position) / BLOCK_BYTES + (isInSyncWith(other) ? 1 : 0);
        return LongStream.range(firstBlock, endBlock)
                .filter(block -> getDigest(block) != other.getDigest(block))
                .map(block -> block * BLOCK_BYTES)
                .findFirst();
    }

    /** Leases, probes and polls move no credit, and an idle cluster always has some in transit. */
    private static boolean isPeriodic(int templateId) {
        return switch (templateId) {
            case LeaseRequestDecoder.TEMPLATE_ID,
                    LeaseGrantDecoder.TEMPLATE_ID,
                    PriceProbeDecoder.TEMPLATE_ID,
                    PollAgesDecoder.TEMPLATE_ID,
                    PollDecoder.TEMPLATE_ID,
                    PollResponseDecoder.TEMPLATE_ID,
                    PeerProbeDecoder.TEMPLATE_ID,
                    PeerReportDecoder.TEMPLATE_ID -> true;
            default -> false;
        };
    }

    private int getDigest(long block) {
        int blockIndex = (int) (block - startPosition / BLOCK_BYTES);
        return blockIndex < blockDigests.size() ? blockDigests.getInt(blockIndex) : 0;
    }
}
