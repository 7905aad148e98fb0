package dev.millrace.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.millrace.cluster.access.Session;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.lang.management.ManagementFactory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps clients' connections within limits, so that neither strangers nor any one user can shut the others out. Safe from
 * any thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
final class Connections {
    /** Fewer connections than this fit under any limit on open files, so most nodes never load the classes that ask. */
    private static final int FEW = 256;

    private static final long RETRY_AFTER_MS = 1000;
    private static final AttributeKey<String> USER = AttributeKey.valueOf("millrace.user");

    /** An event on each connection: some token has been revoked. */
    static final Object REVOCATION = new Object();

    /** Another: the node is about to stop. */
    static final Object STOP = new Object();

    /** Another: a connection that carries a subscription is to close. */
    static final Object UNSUBSCRIBE = new Object();

    private final boolean needsTokens;
    private final int limit;

    /** Those that have yet to show a valid token, oldest first. */
    private final Set<Channel> strangers = new LinkedHashSet<>();

    private final Map<Channel, Session> known = new HashMap<>();
    private final Set<Channel> all = new HashSet<>();
    private final Map<String, Integer> countsByUser = new HashMap<>();

    /** Those that have had a subscription, which may have ended. */
    private final Set<Channel> subscribers = new HashSet<>();

    private boolean isStopping;

    Connections(boolean needsTokens, int limit) {
        this.needsTokens = needsTokens;
        this.limit = limit;
    }

    /** Closes the channel if there is no room. A stranger makes way first, since the newcomer may have a token. */
    synchronized boolean accept(Channel channel) {
        all.add(channel);
        channel.closeFuture().addListener(closed -> forget(channel));
        boolean isFull = exceeds(all.size(), 1);
        if (!strangers.isEmpty() && (isFull || strangers.size() >= HttpLimits.STRANGERS)) {
            Channel oldest = strangers.iterator().next();
            strangers.remove(oldest);
            oldest.close();
        } else if (isFull) {
            channel.close();
            return false;
        }
        if (needsTokens) {
            strangers.add(channel);
        }
        return true;
    }

    /** A connection counts against the first user who is seen on it. Throws if that user has too many. */
    void identify(Channel channel, Session session) {
        if (session.caller().isNamed() && isStranger(channel)) {
            charge(channel, session);
        }
    }

    /** Throws if the node is stopping. */
    synchronized void noteSubscriber(Channel channel) {
        if (isStopping) {
            throw new MillraceException(ErrorCode.UNAVAILABLE, "this node is stopping; resume on another node");
        }
        if (all.contains(channel)) {
            subscribers.add(channel);
        }
    }

    synchronized boolean isStopping() {
        return isStopping;
    }

    /** Gives those that came before. */
    synchronized List<Channel> refuseSubscribers() {
        isStopping = true;
        return List.copyOf(subscribers);
    }

    boolean isStranger(Channel channel) {
        return needsTokens && channel.attr(USER).get() == null;
    }

    /** A connection that counted against a token which is now revoked is a stranger again. */
    synchronized void onRevocation() {
        Map.copyOf(known).forEach((channel, session) -> {
            if (session.isRevoked()) {
                discharge(channel);
                strangers.add(channel);
            }
        });
        var unused = tellAll(REVOCATION);
    }

    /** The future completes once every connection has dealt with it. */
    synchronized CompletableFuture<Void> tellAll(Object event) {
        return CompletableFuture.allOf(all.stream()
                .map(channel -> CompletableFuture.runAsync(
                        () -> channel.pipeline().fireUserEventTriggered(event), channel.eventLoop()))
                .toArray(CompletableFuture<?>[]::new));
    }

    synchronized List<Channel> all() {
        return List.copyOf(all);
    }

    synchronized int count() {
        return all.size();
    }

    private synchronized void charge(Channel channel, Session session) {
        String user = session.caller().user();
        if (exceeds(countsByUser.getOrDefault(user, 0) + 1, HttpLimits.USERS_SHARE)) {
            throw new MillraceException(
                    ErrorCode.OVERLOADED, "the user " + user + " has too many connections here", RETRY_AFTER_MS);
        }
        if (strangers.remove(channel)) {
            known.put(channel, session);
            channel.attr(USER).set(user);
            countsByUser.merge(user, 1, Integer::sum);
        }
    }

    private synchronized void forget(Channel channel) {
        all.remove(channel);
        subscribers.remove(channel);
        strangers.remove(channel);
        discharge(channel);
    }

    private void discharge(Channel channel) {
        known.remove(channel);
        String user = channel.attr(USER).getAndSet(null);
        if (user != null) {
            countsByUser.computeIfPresent(user, (name, held) -> held == 1 ? null : held - 1);
        }
    }

    private boolean exceeds(int held, double share) {
        return held > share * limit || (held > FEW && held > share * OpenFiles.FOR_CLIENTS);
    }

    /** Clients get half of the process's open files. A node that could not open a data file would have to stop. */
    private static final class OpenFiles {
        static final long FOR_CLIENTS =
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                        ? unix.getMaxFileDescriptorCount() / 2
                        : Integer.MAX_VALUE;
    }
}
