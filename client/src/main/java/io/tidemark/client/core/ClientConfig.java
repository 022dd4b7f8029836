package io.tidemark.client.core;

import io.tidemark.protocol.SessionProtocol;
import io.tidemark.protocol.base.InvalidInputException;
import io.tidemark.protocol.net.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Where a client connects, and as whom. Start from {@link #create} and change settings with the {@code with} methods.
 *
 * @param seeds any nodes of the cluster; the client learns the others from the first that answers
 * @param tokens one for each member that the client acts for, or one of an operator or a read-only user
 * @param tlsContext null for plain TCP
 * @param requestTimeout after which an unanswered request's outcome is reported as unknown
 * @param queueCapacity the most requests that wait for one replica group; a power of two
 */
public record ClientConfig(
        List<Endpoint> seeds,
        List<String> tokens,
        @Nullable SSLContext tlsContext,
        Duration requestTimeout,
        int queueCapacity) {
    public static final int MAX_QUEUE_CAPACITY = 1 << 24;

    public ClientConfig {
        seeds = List.copyOf(seeds);
        tokens = List.copyOf(tokens);
        if (seeds.isEmpty()) {
            throw new InvalidInputException("seeds is empty");
        }
        if (tokens.isEmpty() || tokens.size() > SessionProtocol.MAX_TOKEN_COUNT) {
            throw new InvalidInputException(
                    "tokens has " + tokens.size() + " entries; expected 1 to " + SessionProtocol.MAX_TOKEN_COUNT);
        }
        if (requestTimeout.isNegative() || requestTimeout.isZero() || requestTimeout.toDays() > 0) {
            throw new InvalidInputException("requestTimeout " + requestTimeout + " must be positive and under a day");
        }
        if (queueCapacity < 1 || queueCapacity > MAX_QUEUE_CAPACITY || Integer.bitCount(queueCapacity) != 1) {
            throw new InvalidInputException(
                    "queueCapacity " + queueCapacity + " must be a power of two up to " + MAX_QUEUE_CAPACITY);
        }
    }

    /** {@code addresses} is a comma-separated list of {@code host:port}. */
    public static ClientConfig create(String addresses, String token) {
        return create(
                Stream.of(addresses.split(",", -1))
                        .map(String::strip)
                        .map(Endpoint::parse)
                        .toList(),
                List.of(token));
    }

    public static ClientConfig create(List<Endpoint> seeds, List<String> tokens) {
        return new ClientConfig(seeds, tokens, null, Duration.ofSeconds(10), 1 << 16);
    }

    /** See {@link io.tidemark.protocol.net.Tls#createClientContext}. */
    public ClientConfig withTls(@Nullable SSLContext context) {
        return new ClientConfig(seeds, tokens, context, requestTimeout, queueCapacity);
    }

    public ClientConfig withRequestTimeout(Duration timeout) {
        return new ClientConfig(seeds, tokens, tlsContext, timeout, queueCapacity);
    }

    public ClientConfig withQueueCapacity(int capacity) {
        return new ClientConfig(seeds, tokens, tlsContext, requestTimeout, capacity);
    }

    public ClientConfig withTokens(List<String> newTokens) {
        return new ClientConfig(seeds, newTokens, tlsContext, requestTimeout, queueCapacity);
    }

    /** Omits the tokens. */
    @Override
    public String toString() {
        return "ClientConfig[seeds=" + seeds + ", tls=" + (tlsContext != null) + "]";
    }
}
