package io.tidemark.recovery.checkpoint;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/** Runs one task for each group on all cores. */
public final class GroupTasks {
    @FunctionalInterface
    public interface GroupTask<T> {
        T runTask(int group) throws IOException;
    }

    private GroupTasks() {}

    public static <T> List<T> mapGroups(int groupCount, GroupTask<T> task) throws IOException {
        try {
            return IntStream.range(0, groupCount)
                    .parallel()
                    .mapToObj(group -> {
                        try {
                            return task.runTask(group);
                        } catch (IOException error) {
                            throw new UncheckedIOException(error);
                        }
                    })
                    .toList();
        } catch (UncheckedIOException error) {
            throw error.getCause();
        }
    }
}
