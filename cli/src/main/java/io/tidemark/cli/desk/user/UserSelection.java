package io.tidemark.cli.desk.user;

import static io.tidemark.cli.desk.api.ApiClient.formatPath;

import io.tidemark.cli.desk.api.ApiClient;
import io.tidemark.reference.model.Bounds;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The arguments that name a user. */
final class UserSelection {
    @Parameters(index = "0", paramLabel = "NAME", description = "The user's name.")
    String name;

    @Option(
            names = "--member",
            paramLabel = "MEMBER",
            description =
                    "The user's member. Default: your own, or for an operator none, which selects a user of the exchange")
    @Nullable
    String member;

    static String formatListPath(@Nullable String member) {
        return member == null ? "/users" : formatPath("members", member, "users");
    }

    /** Checks the name, and applies the default of {@link #member}. */
    void resolveMember(ApiClient client) throws IOException {
        Bounds.checkIdentifier("NAME", name);
        member = client.findMember(member);
    }

    String formatUserPath() {
        return formatListPath(member) + formatPath(name);
    }

    boolean isCaller(ApiClient client) throws IOException {
        JsonNode caller = client.readJson("/user");
        return name.equals(caller.get("name").asString())
                && Objects.equals(member, caller.path("member").stringValue(null));
    }
}
