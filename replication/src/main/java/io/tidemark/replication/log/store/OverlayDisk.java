package io.tidemark.replication.log.store;

import io.tidemark.replication.io.Disk;
import io.tidemark.replication.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A view of a directory that keeps writes in memory, and never changes the directory. Writes must not overlap unless they start at
 * the same position, and must end before several threads read.
 */
final class OverlayDisk implements Disk {
    private final Disk disk;
    private final Map<String, NavigableMap<Long, byte[]>> writesByFile = new HashMap<>();

    OverlayDisk(Disk disk) {
        this.disk = disk;
    }

    @Override
    public List<String> listFiles() throws IOException {
        return disk.listFiles();
    }

    /** The result is for writes only, so a running replica may delete the file meanwhile. */
    @Override
    public DiskFile openFile(String name) {
        return new OverlayFile(null, writesByFile.computeIfAbsent(name, key -> new TreeMap<>()));
    }

    @Override
    public DiskFile openReadOnlyFile(String name) throws IOException {
        DiskFile file = disk.openReadOnlyFile(name);
        NavigableMap<Long, byte[]> writes = writesByFile.get(name);
        return writes == null ? file : new OverlayFile(file, writes);
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        throw new UnsupportedOperationException("an overlay cannot rename " + sourceName);
    }

    @Override
    public void deleteFile(String name) {
        throw new UnsupportedOperationException("an overlay cannot delete " + name);
    }

    @Override
    public void syncDirectory() {}

    @Override
    public void submitTask(Queue queue, Task task) {
        throw new UnsupportedOperationException("an overlay runs no tasks");
    }

    @Override
    public void pollCompletions() {}

    @Override
    public String toString() {
        return disk.toString();
    }

    private record OverlayFile(@Nullable DiskFile file, NavigableMap<Long, byte[]> writes) implements DiskFile {
        @Override
        public long getSize() throws IOException {
            Map.Entry<Long, byte[]> last = writes.lastEntry();
            return Math.max(
                    Objects.requireNonNull(file).getSize(), last == null ? 0 : last.getKey() + last.getValue().length);
        }

        @Override
        public int read(long position, ByteBuffer target) throws IOException {
            int length = (int) Math.max(0, Math.min(target.remaining(), getSize() - position));
            byte[] bytes = new byte[length];
            Objects.requireNonNull(file).read(position, ByteBuffer.wrap(bytes));
            long firstPosition = Objects.requireNonNullElse(writes.floorKey(position), position);
            writes.subMap(firstPosition, position + length).forEach((writePosition, content) -> {
                long start = Math.max(position, writePosition);
                long end = Math.min(position + length, writePosition + content.length);
                if (start < end) {
                    System.arraycopy(content, (int) (start - writePosition), bytes, (int) (start - position), (int)
                            (end - start));
                }
            });
            target.put(bytes);
            return length;
        }

        @Override
        public void write(long position, ByteBuffer source) {
            byte[] content = new byte[source.remaining()];
            source.get(content);
            writes.put(position, content);
        }

        @Override
        public void sync() {}

        @Override
        public void close() throws IOException {
            if (file != null) {
                file.close();
            }
        }
    }
}
