package io.tidemark.protocol.user;

import io.tidemark.protocol.Messages;
import io.tidemark.protocol.wire.Flag;
import io.tidemark.protocol.wire.MemberTokenDecoder;
import io.tidemark.protocol.wire.MemberTokenEncoder;
import io.tidemark.protocol.wire.TokenStatusEncoder;
import io.tidemark.protocol.wire.UserRemovalDecoder;
import io.tidemark.protocol.wire.UserRemovalEncoder;
import io.tidemark.protocol.wire.UserUpdateDecoder;
import io.tidemark.protocol.wire.UserUpdateEncoder;
import io.tidemark.protocol.wire.UsersImportedEncoder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.agrona.DirectBuffer;

/** The messages by which shard 0 changes the {@link UserStore} of every group. */
public final class UserMessages {
    private UserMessages() {}

    public static byte[] encodeUpdate(User user, boolean isNew) {
        var bytes = new ByteArrayOutputStream();
        try (var output = new DataOutputStream(bytes)) {
            user.writeTo(output);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return Messages.encode(
                new UserUpdateEncoder(),
                update -> update.isNew(Messages.toFlag(isNew)).putUser(bytes.toByteArray(), 0, bytes.size()));
    }

    public static byte[] encodeRemoval(int userId) {
        return Messages.encode(new UserRemovalEncoder(), removal -> removal.userId(userId));
    }

    public static byte[] encodeMemberToken(int member, String tokenHash) {
        return Messages.encode(
                new MemberTokenEncoder(), token -> token.member(member).tokenHash(tokenHash));
    }

    public static byte[] encodeRevocation(String tokenHash) {
        return Messages.encode(
                new TokenStatusEncoder(), status -> status.revoked(Flag.TRUE).tokenHash(tokenHash));
    }

    public static byte[] encodeImportEnd(int fileRevision) {
        return Messages.encode(new UsersImportedEncoder(), end -> end.fileRevision(fileRevision));
    }

    /** Returns whether {@code message}, as the only one of its change, can take a right from a token. */
    public static boolean mayRevokeAccess(DirectBuffer message) {
        return switch (Messages.getTemplateId(message, 0)) {
            case MemberTokenDecoder.TEMPLATE_ID, UserRemovalDecoder.TEMPLATE_ID -> true;
            case UserUpdateDecoder.TEMPLATE_ID ->
                Messages.wrapDecoder(new UserUpdateDecoder(), message, 0).isNew() != Flag.TRUE;
            default -> false;
        };
    }

    static User decodeUpdate(DirectBuffer buffer, int offset) {
        UserUpdateDecoder update = Messages.wrapDecoder(new UserUpdateDecoder(), buffer, offset);
        byte[] bytes = new byte[update.userLength()];
        update.getUser(bytes, 0, bytes.length);
        try {
            return User.readFrom(new DataInputStream(new ByteArrayInputStream(bytes)));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
