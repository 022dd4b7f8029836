package io.tidemark.cli.desk.api;

import io.tidemark.cli.cluster.ClusterDirectory;
import io.tidemark.protocol.Decimals;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import io.tidemark.protocol.net.Tls;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a cluster and a user. */
public final class ApiAccess {
    @Option(
            names = "--data",
            paramLabel = "DIR",
            description = "The cluster's directory. The command acts as its first operator.")
    public @Nullable Path dataDirectory;

    @Option(
            names = "--url",
            paramLabel = "URL",
            description = "Instead of --data: any node's HTTP address. Default: $TIDEMARK_URL")
    @Nullable
    String url;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "With --url: a file that holds the token. Default: $TIDEMARK_TOKEN_FILE")
    @Nullable
    String tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "With --url: the cluster's ca.pem. Default: $TIDEMARK_CA_FILE")
    @Nullable
    String authorityFile;

    ApiClient createClient() throws IOException {
        if (dataDirectory != null) {
            if (url != null || tokenFile != null || authorityFile != null) {
                throw new InvalidInputException("--data cannot be combined with --url, --token-file or --ca-file");
            }
            return ApiClient.create(ClusterDirectory.open(dataDirectory));
        }
        URI node = parseUrl(findSetting(url, "TIDEMARK_URL")
                .orElseThrow(() -> new InvalidInputException("--data or --url is required")));
        String token = readToken(findSetting(tokenFile, "TIDEMARK_TOKEN_FILE")
                .orElseThrow(() -> new InvalidInputException("--url requires --token-file")));
        SSLContext tlsContext = findSetting(authorityFile, "TIDEMARK_CA_FILE")
                .map(file -> Tls.createClientContext(Path.of(file)))
                .orElse(null);
        return new ApiClient(List.of(node), token, tlsContext);
    }

    private static Optional<String> findSetting(@Nullable String option, String variable) {
        return Optional.ofNullable(option == null ? System.getenv(variable) : option);
    }

    private static URI parseUrl(String text) {
        Matcher parts = Pattern.compile("(https?://)([^/]+)/?").matcher(text);
        if (!parts.matches()) {
            throw new InvalidInputException(
                    "--url " + Decimals.quote(text) + " must have the form http://HOST:PORT or https://HOST:PORT");
        }
        return URI.create(parts.group(1) + Endpoint.parse(parts.group(2)));
    }

    public static String readToken(String file) throws IOException {
        String token = Files.readString(Path.of(file)).strip();
        if (!token.matches("[!-~]+")) {
            throw new InvalidInputException(file + " must hold one token and nothing else");
        }
        return token;
    }
}
