package io.tidemark.protocol.net;

import io.tidemark.protocol.base.InvalidInputException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address, and a TCP port. */
public record Endpoint(String host, int port) {
    public static final int MAX_PORT = 65_535;

    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9:][A-Za-z0-9.:-]{0,252}");
    private static final Pattern HOST_AND_PORT = Pattern.compile("\\[?(.+?)]?:([0-9]{1,5})");

    public Endpoint {
        if (!HOST.matcher(host).matches()) {
            throw new InvalidInputException("host '" + host + "' is not a host name or an IP address");
        }
        if (port < 1 || port > MAX_PORT) {
            throw new InvalidInputException("port " + port + " is not between 1 and " + MAX_PORT);
        }
    }

    /** Parses {@code host:port}, or {@code [address]:port} for IPv6. */
    public static Endpoint parse(String text) {
        Matcher matcher = HOST_AND_PORT.matcher(text);
        if (!matcher.matches()) {
            throw new InvalidInputException("address '" + text + "' does not have the form host:port");
        }
        return new Endpoint(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    /** Returns the host's last known address, and refreshes it in the background. Only the host's first lookup is awaited. */
    public CompletableFuture<InetSocketAddress> lookUpAddress() {
        return HostResolver.resolveHost(host).thenApply(address -> new InetSocketAddress(address, port));
    }

    /** Like {@link #lookUpAddress}, so it blocks only during the first lookup of the host in this process. */
    public InetSocketAddress resolveAddress() throws UnknownHostException {
        try {
            return lookUpAddress().join();
        } catch (CompletionException error) {
            if (error.getCause() instanceof UnknownHostException unknownHost) {
                throw unknownHost;
            }
            throw error;
        }
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
