package io.tidemark.cli.io;

import io.tidemark.protocol.base.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a command's output files before its work starts. */
public final class OutputFiles {
    private OutputFiles() {}

    /** Creates each output that is not null, with its directory, and refuses one that is an input or another output. */
    public static void prepareFiles(List<Path> inputs, @Nullable Path... outputs) throws IOException {
        List<Path> usedFiles = new ArrayList<>(inputs);
        for (Path output : outputs) {
            if (output == null) {
                continue;
            }
            Path directory = output.toAbsolutePath().resolveSibling("");
            if (!Files.isDirectory(directory)) {
                Files.createDirectories(directory);
            }
            Files.write(output, new byte[0], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
            for (Path usedFile : usedFiles) {
                if (Files.isSameFile(output, usedFile)) {
                    throw new InvalidInputException("the output " + output + " would overwrite " + usedFile);
                }
            }
            usedFiles.add(output);
        }
    }
}
