package io.tidemark.frozen.v040.margin.settings;

import static io.tidemark.upgrade.reflect.PrivateFields.getField;

import io.tidemark.frozen.v040.margin.ArrayCodec;
import io.tidemark.frozen.v040.margin.ReferenceData;
import io.tidemark.frozen.v040.margin.ReferenceDataCodec;
import io.tidemark.frozen.v040.margin.ReferenceUpdate;
import io.tidemark.frozen.v040.protocol.admin.TokenRegistry;
import io.tidemark.frozen.v040.protocol.wire.PartyType;
import io.tidemark.protocol.base.Snapshots;
import io.tidemark.protocol.user.User;
import io.tidemark.protocol.user.UserStore;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Converts the exchange settings. All kill switches are the exchange's, and each token that a command has set becomes a user. */
public final class SettingsSection {
    private static final List<PartyType> PARTY_TYPES = List.of(PartyType.MEMBER, PartyType.GROUP, PartyType.ACCOUNT);

    private SettingsSection() {}

    public static void writeSnapshot(ExchangeSettings settings, DataOutput output) throws IOException {
        output.writeByte(/* version */ 1);
        ReferenceDataCodec.write(
                settings.getReferenceData(), getField(settings, "openingData", ReferenceData.class), output);
        for (boolean isOfMember : List.of(false, true)) {
            for (PartyType partyType : PARTY_TYPES) {
                int[] parties = isOfMember
                        ? new int[0]
                        : settings.listBlocked(partyType).toArray();
                ArrayCodec.writeInts(output, parties, parties.length);
            }
        }
        writeUsers(settings.getTokenRegistry(), settings.getReferenceData(), output);
        output.writeInt(/* accountLimits */ 0);
        output.writeInt(/* priceBands */ 0);
        output.writeInt(/* maxOrderValues */ 0);
        output.writeInt(/* rateLimits */ 0);
        List<?> pendingUpdates = getField(settings, "pendingUpdates", List.class);
        Snapshots.writeEach(output, pendingUpdates, update -> ((ReferenceUpdate) update).writeTo(output));
    }

    /** A hash that an earlier release gave to several members is valid for none of them. */
    private static void writeUsers(TokenRegistry registry, ReferenceData referenceData, DataOutput output)
            throws IOException {
        Set<String> revokedHashes = new TreeSet<>(registry.listRevokedHashes());
        List<User> users = new ArrayList<>();
        for (int member = 0; member < referenceData.getMemberCount(); member++) {
            String hash = registry.findMemberHash(member);
            if (hash != null) {
                if (registry.listMembers(hash).size() > 1 || hash.equals(TokenRegistry.EMPTY_TOKEN_HASH)) {
                    revokedHashes.add(hash);
                }
                String name = referenceData.getMember(member).name();
                users.add(User.createForMember(member, name, revokedHashes.contains(hash) ? User.NO_TOKEN : hash));
            }
        }
        Snapshots.writeEach(output, users, user -> user.writeTo(output));
        Snapshots.writeEach(output, revokedHashes, output::writeUTF);
        output.writeInt(/* lastNumbersByMember */ 0);
        output.writeInt(UserStore.NOT_IMPORTED);
        output.writeInt(/* removedNames */ 0);
    }
}
