package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.protocol.Release;
import io.tidemark.server.config.tuning.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentationTest {
    private static final Path ROOT = Path.of("../..");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?![a-z]+:)([^)#\\s]*)#?([^)\\s]*)\\)");
    private static final Pattern ARTIFACT_VERSION = Pattern.compile("tidemark-(?:client:)?(\\d+\\.\\d+\\.\\d+)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

    static List<Path> listPages() throws IOException {
        List<Path> pages = new ArrayList<>();
        for (String directory : List.of("", "docs", "journal", "journal/bugs")) {
            try (Stream<Path> files = Files.list(ROOT.resolve(directory))) {
                files.filter(file -> file.toString().endsWith(".md")).forEach(pages::add);
            }
        }
        return pages;
    }

    @ParameterizedTest
    @MethodSource("listPages")
    void relativeLinksResolve(Path page) throws IOException {
        checkLinks(page);
    }

    static void checkLinks(Path page) throws IOException {
        for (var link : RELATIVE_LINK.matcher(readProse(page)).results().toList()) {
            Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
            assertThat(target).as("a link in %s", page).exists();
            if (!link.group(2).isEmpty()) {
                assertThat(listAnchors(target))
                        .as("a link from %s to %s", page, target)
                        .contains(link.group(2));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void settingIsDocumented(Setting setting) throws IOException {
        assertThat(readProse(ROOT.resolve("docs/configuration.md"))).contains("`" + setting.getKey() + "`");
    }

    @ParameterizedTest
    @ValueSource(strings = {"docs/install.md", "docs/client.md"})
    void artifactsHaveTheCurrentVersion(String page) throws IOException {
        assertThat(ARTIFACT_VERSION
                        .matcher(Files.readString(ROOT.resolve(page)))
                        .results())
                .map(match -> match.group(1))
                .containsOnly(Release.VERSION);
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return HEADING.matcher(readProse(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String readProse(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?s)```.*?```", "");
    }
}
