package dev.millrace.simulator.workload;

import dev.millrace.cluster.access.NodeApi;
import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Host;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Session;
import dev.millrace.simulator.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A subscriber. Whenever its connection ends, and sometimes on a whim, it resumes on another node. */
public final class Follower {
    private static final long WATCH_GAP_MS = 100;
    private static final long DOZE_MS = 20;

    /** Where it begins, and how it reads. */
    public record Habits(
            boolean fromNow,
            boolean slow,
            boolean restless,
            @Nullable Host onlyHost) {}

    private final Fleet fleet;
    private final World world;
    private final Dice dice;
    private final History history;
    private final List<String> names;
    private final Habits habits;
    private final Map<String, Long> positions = new HashMap<>();
    private final Map<String, Long> noticePositions = new HashMap<>();
    private final Map<String, Long> lives = new HashMap<>();
    private @Nullable Connection connection;
    private boolean finished;

    public Follower(Fleet fleet, History history, List<String> names, Habits habits) {
        this.fleet = fleet;
        this.history = history;
        this.names = names;
        this.habits = habits;
        world = fleet.world();
        dice = fleet.dice();
        if (!habits.fromNow()) {
            names.forEach(name -> positions.put(name, 0L));
        }
        connect();
    }

    /** True also once it has been refused for good. */
    public boolean hasReached(long time) {
        return finished || names.stream().allMatch(name -> positions.getOrDefault(name, 0L) >= time);
    }

    public void stop() {
        finished = true;
        if (connection != null) {
            connection.close();
        }
    }

    @Override
    public String toString() {
        return "the follower of " + new TreeMap<>(positions)
                + (connection == null ? "" : " with " + connection.session);
    }

    private List<Cursor> cursors() {
        return names.stream()
                .map(name -> new Cursor(name, positions.get(name))
                        .withNoticesAfter(noticePositions.get(name))
                        .withLife(lives.get(name)))
                .toList();
    }

    private void connect() {
        if (finished) {
            return;
        }
        Host host = Objects.requireNonNullElseGet(habits.onlyHost(), fleet::anyHost);
        List<Cursor> cursors = cursors();
        Connection next = new Connection(host, new Session(host.address(), cursors, world.wallMs(), habits.slow()));
        connection = next;
        fleet.call("subscribe", host, node -> node.subscribe(cursors, next.pieces), next::open, next::fail);
    }

    private final class Connection implements Subscriber {
        private final Host host;
        private final @Nullable NodeApi node;
        private final Session session;
        private final WholeWindows pieces = new WholeWindows(this);
        private @Nullable Subscription subscription;
        private boolean closed;
        private int unread;
        private long silenceMs;
        private long cutOffMs;

        Connection(Host host, Session session) {
            this.host = host;
            this.session = session;
            node = host.node();
        }

        void open(Subscription opened) {
            subscription = opened;
            if (closed) {
                opened.cancel();
                return;
            }
            history.sessions.add(session);
            opened.start();
            watch();
            if (habits.restless()) {
                world.after(dice.anyScale(100, 15_000), this::moveOn);
            }
        }

        @Override
        public void deliver(List<ResultLine> lines, Runnable sent) {
            silenceMs = 0;
            for (ResultLine line : lines) {
                if (!closed) {
                    take(line);
                }
            }
            unread++;
            boolean dawdles = habits.slow() && history.calmFrom == Long.MAX_VALUE && dice.chance(0.2);
            readAfter(dawdles ? dice.anyScale(20, 6000) : 0, () -> {
                unread--;
                sent.run();
            });
        }

        /** A slow reader wakes when all is calm, and from then on is owed results as promptly as any other. */
        private void readAfter(long delayMs, Runnable read) {
            long stepMs = Math.min(delayMs, DOZE_MS);
            world.after(stepMs, () -> {
                if (stepMs == delayMs || history.calmFrom != Long.MAX_VALUE) {
                    read.run();
                } else {
                    readAfter(delayMs - stepMs, read);
                }
            });
        }

        private void take(ResultLine line) {
            session.lines.add(new Session.Heard(line, world.wallMs()));
            if (line instanceof ResultLine.Window window) {
                positions.merge(window.query().name().written(), window.end(), Math::max);
            } else if (line instanceof ResultLine.Progress progress) {
                names.forEach(name -> positions.merge(name, progress.time(), Math::max));
                lives.putAll(progress.lives());
                ResultLine.NoticeProgress notices = progress.notices();
                if (notices != null && notices.time() != ResultLine.NoticeProgress.UNTOLD) {
                    names.forEach(name ->
                            noticePositions.merge(name, notices.ahead().getOrDefault(name, notices.time()), Math::max));
                }
            } else if (line instanceof ResultLine.QueryNotice told) {
                noticePositions.put(told.query().name().written(), told.notice().at());
            } else if (line instanceof ResultLine.Failed failed) {
                fail(failed.error());
            }
        }

        void fail(@Nullable MillraceException error) {
            history.noteFailure(host.address(), new History.Asked.Results(cursors()), error, world.wallMs());
            if (error != null && error.code() == ErrorCode.PAST_RETENTION) {
                positions.clear();
                noticePositions.clear();
                lives.clear();
            } else if (error != null && !error.code().retryable()) {
                finished = true;
            }
            moveOn();
        }

        @SuppressWarnings("ReferenceEquality") // Each start of a node is another object.
        private void watch() {
            if (closed || host.node() != node) {
                moveOn();
                return;
            }
            boolean excused = unread > 0 || host.machine().isPaused();
            silenceMs = excused ? 0 : silenceMs + WATCH_GAP_MS;
            cutOffMs = excused || !isCutOff() ? 0 : cutOffMs + WATCH_GAP_MS;
            if (pieces.isInsideWindow()) {
                session.longestBreakInWindowMs = Math.max(session.longestBreakInWindowMs, silenceMs);
            } else {
                session.longestSilenceMs = Math.max(session.longestSilenceMs, silenceMs);
            }
            session.longestCutOffMs = Math.max(session.longestCutOffMs, cutOffMs);
            world.after(WATCH_GAP_MS, this::watch);
        }

        private boolean isCutOff() {
            return fleet.hosts().size() >= ClusterView.COPIES && world.network().isDeaf(host.address());
        }

        private void moveOn() {
            if (!closed) {
                close();
                world.after(dice.anyScale(5, 500), Follower.this::connect);
            }
        }

        private void close() {
            closed = true;
            if (subscription != null) {
                subscription.cancel();
            }
        }
    }
}
