package io.tidemark.model.search;

import java.util.ArrayList;
import java.util.List;

/** An exactly-once FIFO channel with unbounded delay, which also stands for a partition or a paused receiver. */
public final class Channel<M> {
    private final Cell<List<M>> messages;

    Channel(Cell<List<M>> messages) {
        this.messages = messages;
    }

    public void send(M message) {
        List<M> extended = new ArrayList<>(messages.get());
        extended.add(message);
        messages.set(extended);
    }

    /** Returns the messages in flight, oldest first. The caller must not change the list. */
    public List<M> getMessages() {
        return messages.get();
    }

    public int size() {
        return messages.get().size();
    }

    public boolean isEmpty() {
        return messages.get().isEmpty();
    }

    M peek() {
        return messages.get().get(0);
    }

    M receive() {
        M first = peek();
        messages.set(new ArrayList<>(messages.get().subList(1, size())));
        return first;
    }
}
