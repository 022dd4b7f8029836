package io.tidemark.cli.io;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The process's standard output. It keeps the cause of a failed write, which a {@code PrintStream} discards. */
public final class StandardOutput extends OutputStream {
    private final OutputStream output = new FileOutputStream(FileDescriptor.out);
    private volatile @Nullable IOException failure;

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        try {
            output.write(bytes, offset, length);
        } catch (IOException error) {
            failure = error;
            throw error;
        }
    }

    /** A reader such as {@code head} closes its pipe on purpose, so that failure needs no message. */
    public Optional<String> describeFailure() {
        return Optional.ofNullable(failure).map(IOException::getMessage).filter(cause -> !cause.equals("Broken pipe"));
    }
}
