package io.tidemark.server.api;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import io.tidemark.protocol.user.Permission;
import io.tidemark.server.http.HttpException;
import io.tidemark.server.http.Response;
import io.tidemark.server.http.Router;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;

/** Serves the console and the OpenAPI file from the class path. The console's files hold no data and need no token. */
public final class StaticFiles {
    /** No inline code, no other origin, and no assignment of text to an HTML sink. */
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'";

    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "svg", "image/svg+xml",
            "yaml", "application/yaml");

    private StaticFiles() {}

    public static void addRoutes(Router router) {
        router.addPublicRoute("/", request -> readFile("/console/", "index.html"));
        router.addPublicRoute("/console/{file}", request -> readFile("/console/", request.getPathParameter("file")));
        router.addRoute(
                "GET",
                ApiRouter.PREFIX + "/openapi.yaml",
                Permission.READ_MARKET,
                request -> readFile("/api/", "openapi.yaml"));
    }

    private static Response readFile(String directory, String name) throws IOException {
        String contentType = CONTENT_TYPES.get(name.substring(name.lastIndexOf('.') + 1));
        if (contentType != null && name.matches("[a-z-]+\\.[a-z]+")) {
            try (InputStream input = StaticFiles.class.getResourceAsStream(directory + name)) {
                if (input != null) {
                    return Response.create(HTTP_OK, contentType, input.readAllBytes())
                            .withHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
                }
            }
        }
        throw new HttpException(HTTP_NOT_FOUND, "no resource has this path");
    }
}
