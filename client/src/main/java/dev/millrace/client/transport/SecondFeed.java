package dev.millrace.client.transport;

import dev.millrace.records.wire.Bytes;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Follows what a {@link LineFeed} does, on another node. Nothing depends on it: whatever goes wrong, it hangs up and tries again later, and
 * says nothing of its node's health. Used only on the route's thread.
 */
public final class SecondFeed {
    /** What the lines mean. An exception from either method ends the first feed too. */
    public interface Reader {
        /** Asks for everything after what either feed has brought. Null while that is not worth asking twice. */
        @Nullable
        Request nextRequest();

        /** Takes one or more whole lines, valid during the call. Returns whether the reply is of any further use. */
        boolean onLines(Bytes lines) throws IOException;
    }

    private static final long SHORTEST_REST_MS = 500;
    private static final long LONGEST_REST_MS = 16_000;
    private static final long SILENCE_MS = 2000;
    private static final long LASTING_MS = 4000;

    /** Half of the nodes may refuse, since their hosts are robbed. If so many do, the cluster is probably busy. */
    private static final int MOST_ASKED_IN_A_ROW = 6;

    private final Route route;
    private final Reader reader;
    private final Executor guard;
    private @Nullable Reply current;
    private final Set<Node> tried = new HashSet<>();
    private boolean isSeeking;
    private long restMs = SHORTEST_REST_MS;

    /** Feeds begin in crowds, just when the nodes are coldest or one has been lost. So a second begins as after the longest rest. */
    private long restsUntilMs = endOfRest(LONGEST_REST_MS);

    /** The guard runs the reader's steps, and hands their failures to whoever waits for the first feed. */
    SecondFeed(Route route, Reader reader, Executor guard) {
        this.route = route;
        this.reader = reader;
        this.guard = guard;
    }

    /** Call it often, with the first feed's node. */
    void review(Node first, boolean isWelcome) {
        long nowMs = Dispatcher.nowMs();
        if (current == null) {
            if (isWelcome && !isSeeking && nowMs >= restsUntilMs) {
                seek(first);
            }
        } else if (current.node == first || nowMs - current.heardAtMs > SILENCE_MS) {
            hangUp();
        }
    }

    /** The rest doubles unless the reply lasted. */
    void hangUp() {
        if (current != null) {
            long nowMs = Dispatcher.nowMs();
            if (!current.isRefused() || tried.size() >= MOST_ASKED_IN_A_ROW) {
                boolean lasted = nowMs - current.begunAtMs > LASTING_MS;
                restMs = lasted ? SHORTEST_REST_MS : Math.min(LONGEST_REST_MS, 2 * restMs);
                restsUntilMs = endOfRest(restMs);
                tried.retainAll(Set.of(current.node));
            }
            current.abandon();
            current = null;
        }
    }

    /** It is drawn at random, so that a node which sends all away does not get them back together. */
    private static long endOfRest(long longestMs) {
        return Dispatcher.nowMs() + ThreadLocalRandom.current().nextLong(longestMs / 2, longestMs);
    }

    private void seek(Node first) {
        Predicate<Node> excluded = each -> each == first || tried.contains(each);
        Node asked = route.best(excluded);
        if (asked == null || asked.health() != Node.Health.WELL) {
            rest();
            return;
        }
        isSeeking = true;
        route.findSubscribersHome(asked, found -> {
            isSeeking = false;
            guard.execute(() -> connect(excluded.test(found) ? asked : found));
        });
    }

    private void rest() {
        tried.clear();
        restsUntilMs = Dispatcher.nowMs() + restMs;
    }

    private void connect(Node node) {
        Request request = reader.nextRequest();
        if (request == null) {
            rest();
            return;
        }
        tried.add(node);
        Reply attempt = new Reply(node);
        current = attempt;
        attempt.connection.send(request, attempt);
    }

    private final class Reply extends FeedAttempt {
        private final long begunAtMs = Dispatcher.nowMs();
        private long heardAtMs = begunAtMs;

        Reply(Node node) {
            super(route, node);
        }

        @Override
        public void onContent(ByteBuf content) {
            heardAtMs = Dispatcher.nowMs();
            if (isServed()) {
                buffer.append(content);
                guard.execute(() -> passLines(this::read));
            }
        }

        private void read(Bytes lines) throws IOException {
            if (!reader.onLines(lines)) {
                hangUp();
            }
        }

        @Override
        void onEnded() {
            giveUp();
        }

        @Override
        public void onFailure(Throwable cause) {
            giveUp();
        }

        private void giveUp() {
            if (current == this) {
                hangUp();
            }
        }
    }
}
