package io.tidemark.control.user;

import io.tidemark.protocol.admin.Command;
import io.tidemark.protocol.base.UserIds;
import io.tidemark.protocol.user.AccessRole;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserMessages;
import io.tidemark.protocol.user.UserStore;
import io.tidemark.reference.ReferenceData;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.stream.Collectors;

/** Plans the import of a credentials file. It adds only hashes that the store has never had, so no file brings a revoked token back. */
record FileImport(ReferenceData referenceData, UserStore users) {
    List<byte[]> planMessages(Command.ImportUsers file) {
        List<byte[]> messages = new ArrayList<>();
        file.revokedHashes().forEach(hash -> messages.add(UserMessages.encodeRevocation(hash)));
        if (file.fileRevision() <= users.getFileRevision()) {
            return messages;
        }
        PrimitiveIterator.OfInt freeIds = users.streamFreeIds(UserIds.NO_MEMBER).iterator();
        Map<String, User> exchangeUsersByName = users.listUsers(user -> user.member() == null).stream()
                .collect(Collectors.toMap(User::name, user -> user));
        for (Command.FileUser entry : file.users()) {
            if (users.isKnown(entry.tokenHash())) {
                continue;
            }
            if (entry.role() == AccessRole.MEMBER) {
                addMemberToken(entry, messages);
            } else {
                User previous = exchangeUsersByName.get(entry.name());
                int id = previous == null ? freeIds.nextInt() : previous.id();
                var user = new User(
                        id, /* member= */ null, entry.name(), entry.role(), /* accounts= */ null, entry.tokenHash());
                messages.add(UserMessages.encodeUpdate(user, /* isNew= */ previous == null));
            }
        }
        messages.add(UserMessages.encodeImportEnd(file.fileRevision()));
        return messages;
    }

    /** If the member has a user, a command has replaced the file's token. */
    private void addMemberToken(Command.FileUser entry, List<byte[]> messages) {
        int member = referenceData.findMember(entry.name());
        if (member != ReferenceData.NOT_FOUND) {
            messages.add(
                    users.findById(member) == null
                            ? UserMessages.encodeUpdate(
                                    User.createForMember(member, entry.name(), entry.tokenHash()), /* isNew= */ true)
                            : UserMessages.encodeRevocation(entry.tokenHash()));
        }
    }
}
