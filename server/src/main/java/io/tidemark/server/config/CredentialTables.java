package io.tidemark.server.config;

import io.tidemark.protocol.Codes;
import io.tidemark.protocol.admin.Principal;
import io.tidemark.protocol.wire.UserRole;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The part that both credentials files share: one table for each role, which maps user names to strings. */
final class CredentialTables {
    static final int VERSION = 1;

    private static final List<UserRole> ROLES = List.of(UserRole.OPERATOR, UserRole.READ_ONLY, UserRole.MEMBER);

    private CredentialTables() {}

    static Map<Principal, String> readTables(TomlTable root) {
        Map<Principal, String> values = new LinkedHashMap<>();
        for (UserRole role : ROLES) {
            TomlTable table = root.getTable(Codes.getCode(role));
            for (String name : table.getKeys()) {
                if (!name.matches("[A-Za-z0-9_.-]{1,32}")) {
                    throw table.createError("a user name must be 1 to 32 characters of A-Z a-z 0-9 _ . -");
                }
                values.put(new Principal(name, role), table.getString(name));
            }
        }
        return values;
    }

    static String formatTables(Map<Principal, String> values) {
        StringBuilder text = new StringBuilder();
        for (UserRole role : ROLES) {
            text.append("\n[").append(Codes.getCode(role)).append("]\n");
            values.forEach((user, value) -> {
                if (user.role() == role) {
                    text.append(TomlTable.quoteString(user.name()) + " = " + TomlTable.quoteString(value) + "\n");
                }
            });
        }
        return text.toString();
    }
}
