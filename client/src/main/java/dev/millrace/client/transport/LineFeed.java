package dev.millrace.client.transport;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Follows a reply that is a stream of lines, and asks another node for the rest when its own fails, falls silent or
 * stops getting anywhere.
 *
 * <p>A node is silent once its heartbeat is overdue and nothing else has come for a moment. That is counted in checks, not read from a clock. The thread reads its sockets between two checks, so a pause of
 * the client's own, or a slow listener, is not mistaken for the node's.
 */
public final class LineFeed {
    /** What the lines mean. Called on the route's thread. An exception from any method ends the feed. */
    public interface Reader {
        /** Asks for everything after the lines read so far. */
        Request nextRequest();

        /** Takes one or more whole lines, valid during the call. Returns whether they held anything new. */
        boolean onLines(Bytes lines) throws IOException;

        /** Whether the lines that were last read held a heartbeat. Where a reply has none of its own, any line is one. */
        default boolean hadHeartbeat() {
            return true;
        }

        /** Whether the next request will differ so that this final refusal no longer applies. */
        default boolean recoversFrom(MillraceException refusal) {
            return false;
        }

        /** The node ended its reply in good order. Returns whether that completes the feed. */
        boolean onEnd();

        /** The feed is about to try another node. */
        void onInterrupted(String reason);
    }

    private static final long CHECK_MS = 25;
    private static final int CHECKS_FOR_FIRST_LINE = 40;

    /** A heartbeat may be queued behind other lines. */
    private static final int CHECKS_BETWEEN_LINES = 3;

    private static final int CHECKS_FOR_NEWS = 80;
    private static final int CHECKS_TO_FORGIVE = 200;

    /** A new feed has twice the patience. Feeds begin in crowds, whose first windows give a node its longest pauses. */
    private static final int CHECKS_WHILE_NEW = 400;

    private static final long GONE_AFTER_MS = 100;
    private static final int MOST_DOUBLINGS = 5;

    private final Route route;
    private final Reader reader;
    private final int checksOfSilence;
    private final CompletableFuture<Void> done;
    private final Set<Node> tried = new HashSet<>();
    private @Nullable Reply current;
    private int failures;
    private long checksInAll;

    /** Patience doubles with each node that runs it out, so a cluster that is slow all over is not besieged. */
    private int doublings;

    /** @param silenceMs how long a node may go without a heartbeat, once it has begun */
    public LineFeed(Route route, Reader reader, long silenceMs) {
        this.route = route;
        this.reader = reader;
        checksOfSilence = (int) (silenceMs / CHECK_MS);
        done = route.dispatcher().newFuture();
    }

    public void start() {
        start(this::connect);
    }

    /** Starts at the node that the cluster names for a subscriber. */
    public void startAtHome() {
        start(() -> route.settleSubscriber(this::connect));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback only queues a task.
    private void start(Runnable firstStep) {
        done.whenComplete((nothing, error) -> route.dispatcher().execute(this::disconnect));
        route.dispatcher().execute(firstStep);
        route.dispatcher().later(CHECK_MS, this::check);
    }

    /** Starts, and waits until the feed is over. An interrupt ends it. */
    public void runToEnd() {
        start();
        try {
            Transport.await(done);
        } finally {
            done.complete(null);
        }
    }

    /** Completes when the feed is over. Completing it ends the feed. */
    public CompletableFuture<Void> done() {
        return done;
    }

    /** For the reader to call when a line holds an error. */
    public void onRefused(Refusal refusal) {
        if (!refusal.retryable() && reader.recoversFrom(refusal.error())) {
            moveOn(String.valueOf(refusal.error().getMessage()), 0);
        } else if (!refusal.retryable()) {
            done.completeExceptionally(refusal.error());
        } else if (current != null) {
            current.node.onFailedToServe();
            moveOn(
                    current.node.url() + ": " + refusal.error().getMessage(),
                    refusal.error().retryAfterMs());
        }
    }

    private void connect() {
        guarded(() -> {
            Request request = reader.nextRequest();
            Reply attempt = new Reply(route.next(tried));
            current = attempt;
            attempt.connection.send(request, attempt);
        });
    }

    private void disconnect() {
        if (current != null) {
            current.abandon();
            current = null;
        }
    }

    private void moveOn(String reason, long waitMs) {
        disconnect();
        route.dispatcher().later(waitMs + Dispatcher.backoffMs(failures++), this::connect);
        reader.onInterrupted(reason);
    }

    private void check() {
        checksInAll++;
        guarded(() -> {
            if (current != null) {
                current.check();
            }
            route.dispatcher().later(CHECK_MS, this::check);
        });
    }

    /** Hands a failure of the reader, or of the user's code behind it, to whoever waits for the feed. */
    private void guarded(Runnable step) {
        try {
            if (!done.isDone()) {
                step.run();
            }
        } catch (RuntimeException | Error e) {
            done.completeExceptionally(e);
        }
    }

    private final class Reply extends FeedAttempt {
        private boolean begun;
        private int checks;
        private int silentChecks;
        private int checksSinceHeartbeat;
        private int checksWithoutNews;

        Reply(Node node) {
            super(route, node);
        }

        void check() {
            if (++checks == CHECKS_TO_FORGIVE << doublings) {
                doublings = 0;
            }
            // A rack's subscribers all move at once, and some to a node that the rest have only just found silent.
            // In that rush a request to connect may be dropped too, and the system would repeat it only after a second.
            boolean isOpening =
                    !begun && node.health() != Node.Health.SILENT && (failures == 0 || connection.isConnected());
            int allowed = isOpening ? Math.max(checksOfSilence, CHECKS_FOR_FIRST_LINE) : checksOfSilence;
            int patience = Math.max(doublings, begun && checksInAll < CHECKS_WHILE_NEW ? 1 : 0);
            // A node that answers this client's other requests is only late, and to move would make work for another.
            boolean isOnlyLate = begun && node.silentForMs() < CHECKS_BETWEEN_LINES * CHECK_MS;
            // One that leaves those requests and a probe unanswered has no heartbeat on its way.
            boolean isGone = node.owesProbe() && node.silentForMs() >= GONE_AFTER_MS << patience;
            boolean isOverdue =
                    checksSinceHeartbeat++ >= Math.max(allowed << patience, isOnlyLate ? CHECKS_FOR_FIRST_LINE : 0)
                            || isGone;
            if (silentChecks++ >= CHECKS_BETWEEN_LINES << patience && isOverdue) {
                node.onSilent();
                losePatience("has sent nothing for " + (silentChecks - 1) * CHECK_MS + " ms");
            } else if (checksWithoutNews++ >= Math.max(allowed, CHECKS_FOR_NEWS) << doublings) {
                losePatience("has made no progress for " + (checksWithoutNews - 1) * CHECK_MS + " ms");
            }
        }

        private void losePatience(String reason) {
            doublings = Math.min(MOST_DOUBLINGS, doublings + 1);
            moveOn(node.url() + " " + reason, 0);
        }

        @Override
        public void onContent(ByteBuf content) {
            checksSinceHeartbeat = begun ? checksSinceHeartbeat : 0;
            begun = true;
            silentChecks = 0;
            guarded(() -> {
                buffer.append(content);
                if (isServed()) {
                    passLines(this::read);
                }
            });
        }

        private void read(Bytes lines) throws IOException {
            // Part of a long line is news too: it may take seconds to arrive.
            if (lines.length() == 0 || reader.onLines(lines)) {
                checksWithoutNews = 0;
                failures = 0;
                tried.retainAll(Set.of(node));
            }
            // In mid-line the heartbeat is behind a backlog, which over a long link comes in bursts.
            if (lines.length() < buffer.contents().length() || (lines.length() > 0 && reader.hadHeartbeat())) {
                checksSinceHeartbeat = 0;
            }
        }

        @Override
        void onEnded() {
            guarded(() -> {
                if (!isServed()) {
                    onRefused(refusal());
                } else if (reader.onEnd()) {
                    done.complete(null);
                } else {
                    moveOn(node.url() + " ended its reply", 0);
                }
            });
        }

        @Override
        public void onFailure(Throwable cause) {
            if (current != this) {
                return;
            }
            node.onSilent();
            String reason = Connection.describe(node, cause);
            if (route.leadsNowhere(tried)) {
                done.completeExceptionally(
                        new MillraceException(ErrorCode.UNAVAILABLE, "no node could be reached: " + reason));
            }
            guarded(() -> moveOn(reason, 0));
        }
    }
}
