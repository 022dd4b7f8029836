package io.tidemark.replication.entry;

/** Keeps a state machine's prefetching one window of inputs ahead of their application. */
public abstract class WindowPrefetcher {
    public static final int WINDOW_LENGTH = 128;

    private InputCursor input = new InputCursor();

    /** The number of inputs of the last window that are not applied yet. */
    private int prefetchedCount;

    /** Java has no prefetch instruction, and the compiler would remove a load whose value is not stored. */
    protected long loadedValues;

    public void setInput(InputCursor input) {
        this.input = input;
        prefetchedCount = 0;
    }

    /** Must be called before each input is applied. */
    public final void beforeInput() {
        if (--prefetchedCount < 0) {
            prefetchedCount = WINDOW_LENGTH - 1;
            fillWindow(input);
            loadWindow();
        }
    }

    /** Notes what the next {@link #WINDOW_LENGTH} inputs will need, and moves {@code input} past them. */
    protected abstract void fillWindow(InputCursor input);

    /** Reads that into {@link #loadedValues}, and empties the window. */
    protected abstract void loadWindow();
}
