package io.tidemark.model.protocol;

import io.tidemark.model.search.Channel;
import io.tidemark.model.search.Model;
import io.tidemark.model.search.Variable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the groups of one protocol model share. */
final class Context {
    static final String GATEWAY = "gateway";

    final Model model = new Model();
    final SearchBounds bounds;
    private final @Nullable ProtocolRule removedRule;
    private final Map<List<String>, Channel<Message>> channels = new HashMap<>();

    Context(SearchBounds bounds, @Nullable ProtocolRule removedRule) {
        this.bounds = bounds;
        this.removedRule = removedRule;
    }

    static String getEngineName(int engine) {
        return "engine-" + engine;
    }

    static String getShardName(int shard) {
        return "ledger-" + shard;
    }

    boolean hasRule(ProtocolRule rule) {
        return rule != removedRule;
    }

    Channel<Message> getChannel(String sender, String receiver) {
        return channels.computeIfAbsent(List.of(sender, receiver), key -> model.createChannel());
    }

    void addReceiver(String sender, String receiver, Consumer<Message> handler) {
        model.addReceiver(receiver + ", from " + sender + ",", getChannel(sender, receiver), handler);
    }

    Variable[] createVariables(int count) {
        return Stream.generate(() -> model.createVariable(0)).limit(count).toArray(Variable[]::new);
    }
}
