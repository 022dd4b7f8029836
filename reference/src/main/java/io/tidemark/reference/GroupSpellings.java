package io.tidemark.reference;

import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * Refuses a new account group that differs from another only in letter case. A group is created by its first use, so such
 * a typing error would give the account a second, full position limit.
 */
public final class GroupSpellings {
    private final Map<String, String> namesByLowerCase = new HashMap<>();
    private final ReferenceData existing;
    private boolean hasLoadedExisting;

    public GroupSpellings(ReferenceData existing) {
        this.existing = existing;
    }

    /** Notes the use of {@code group}, which is empty for none, or throws an {@link InvalidInputException}. */
    public void addGroup(String group) {
        if (group.isEmpty() || existing.accounts.groupNames.findIndex(group) != ReferenceData.NOT_FOUND) {
            return;
        }
        for (int index = 0; !hasLoadedExisting && index < existing.getGroupCount(); index++) {
            String name = existing.getGroupName(index);
            namesByLowerCase.putIfAbsent(name.toLowerCase(Locale.ROOT), name);
        }
        hasLoadedExisting = true;
        String known = namesByLowerCase.putIfAbsent(group.toLowerCase(Locale.ROOT), group);
        if (known != null && !known.equals(group)) {
            throw new InvalidInputException("group " + Decimals.quote(group) + " differs from group "
                    + Decimals.quote(known) + " only in letter case");
        }
    }
}
