package io.tidemark.systemtests;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the external programs that tests need. */
final class Executables {
    private Executables() {}

    /** Returns the first of {@code names} on {@code PATH}. Without one the test is skipped, or fails if {@code CI} is true. */
    static File findExecutable(String packageName, String... names) {
        Optional<File> file = Stream.of(names)
                .flatMap(name -> Stream.of(System.getenv("PATH").split(File.pathSeparator))
                        .map(directory -> new File(directory, name)))
                .filter(File::canExecute)
                .findFirst();
        String message = names[0] + " is not on PATH; install the package " + packageName;
        assumeTrue(file.isPresent() || Boolean.parseBoolean(System.getenv("CI")), message);
        return file.orElseThrow(() -> new AssertionError(message));
    }
}
