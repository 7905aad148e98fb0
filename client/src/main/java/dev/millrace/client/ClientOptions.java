package dev.millrace.client;

import java.time.Duration;

/**
 * The settings of a {@link MillraceClient}.
 *
 * @param threads the most threads for requests. Subscriptions may have as many again
 * @param connections about how many may be open for requests. A subscription has one of its own besides
 * @param timeout how long a statement or a read is retried
 */
public record ClientOptions(int threads, int connections, Duration timeout, Credentials credentials) {
    public static final ClientOptions DEFAULTS = new ClientOptions(
            Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2)),
            4096,
            Duration.ofSeconds(30),
            Credentials.NONE);

    public ClientOptions {
        if (threads < 1) {
            throw new IllegalArgumentException("the client needs at least one thread");
        }
    }

    public ClientOptions withThreads(int count) {
        return new ClientOptions(count, connections, timeout, credentials);
    }

    public ClientOptions withConnections(int count) {
        return new ClientOptions(threads, count, timeout, credentials);
    }

    public ClientOptions withTimeout(Duration duration) {
        return new ClientOptions(threads, connections, duration, credentials);
    }

    public ClientOptions withCredentials(Credentials given) {
        return new ClientOptions(threads, connections, timeout, given);
    }
}
