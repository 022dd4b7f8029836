package io.tidemark.protocol.admin;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.TokenStatusDecoder;
import io.tidemark.protocol.wire.TokenStatusEncoder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** A group's replicated record of the token hashes that credentials files have listed. A revocation is permanent. */
public final class TokenRegistry {
    /** The hash that follows the last token of a file. */
    public static final String END_OF_LIST = "";

    private final Map<String, Boolean> isRevokedByHash = new TreeMap<>();

    public static byte[] encodeCommand(String tokenHash, boolean isRevoked) {
        return Messages.encode(
                new TokenStatusEncoder(),
                status -> status.revoked(Messages.toFlag(isRevoked)).tokenHash(tokenHash));
    }

    public void applyCommand(DirectBuffer buffer, int offset) {
        TokenStatusDecoder status = Messages.wrapDecoder(new TokenStatusDecoder(), buffer, offset);
        isRevokedByHash.merge(status.tokenHash(), status.revoked() == Flag.TRUE, Boolean::logicalOr);
    }

    /** Returns whether every token of at least one file has been recorded. */
    public boolean isComplete() {
        return isKnown(END_OF_LIST);
    }

    public boolean isKnown(String tokenHash) {
        return isRevokedByHash.containsKey(tokenHash);
    }

    public boolean isRevoked(String tokenHash) {
        return isRevokedByHash.getOrDefault(tokenHash, false);
    }

    public void writeSnapshot(DataOutput output) throws IOException {
        Snapshots.writeEach(output, isRevokedByHash.entrySet(), entry -> {
            output.writeUTF(entry.getKey());
            output.writeBoolean(entry.getValue());
        });
    }

    public void readSnapshot(DataInput input) throws IOException {
        Snapshots.readEach(input, () -> isRevokedByHash.put(input.readUTF(), input.readBoolean()));
    }
}
