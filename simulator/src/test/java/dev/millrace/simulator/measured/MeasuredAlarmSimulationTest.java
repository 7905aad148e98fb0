package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.records.Notice;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.simulator.check.SameOnReplicas;
import dev.millrace.simulator.fault.Nemesis;
import dev.millrace.simulator.fleet.Dice;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.fleet.Operator;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.measured.SerialRun.Reading;
import dev.millrace.simulator.workload.WholeWindows;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Alarms on both kinds of watermark under the simulator's faults, while an operator clears and replaces some. Every replica and every
 * subscriber must have the same lines, and marks are judged by what the producer saw. {@code -DalarmSeeds=500} runs more.
 */
final class MeasuredAlarmSimulationTest {
    private static final long LIMIT_MS = 120_000;
    private static final long WINDOW_MS = 400;

    /** How long before the watermark reaches it a row must be sent, to be on time. */
    private static final long MARGIN_MS = 2 * SerialRun.DELAY_MS / 3;

    private static final String QUIET =
            "ALARM quiet_%1$s ON %1$s PER k TIMED BY ts RAISE WHEN SILENT FOR %2$d MILLISECONDS";

    private static final String QUERIES = "CREATE ALARM sag_%1$s ON %1$s " + SerialSag.RULE + ";"
            + "CREATE ALARM band_%1$s ON %1$s PER k RAISE WHEN v < -800 CLEAR WHEN v > 950;"
            + "CREATE ALARM low_%1$s ON TUMBLE(%1$s, ts, INTERVAL '400 ms') PER k RAISE WHEN COUNT(*) < 3;"
            + "CREATE QUERY rare_%1$s AS SELECT COUNT(*) FROM TUMBLE(%1$s, ts, INTERVAL '400 ms') WHERE v > 950 GROUP BY window_end;"
            + "CREATE " + QUIET + ";";

    /** A window, or with no values a loss. */
    private record Told(long start, long end, boolean gap, List<Object> values) {}

    private final Map<String, Notice> notices = new TreeMap<>();
    private final Map<String, NavigableMap<Long, Told>> told = new TreeMap<>();
    private final List<Follower> followers = new ArrayList<>();
    private Fleet fleet;
    private long statements;
    private int unanswered;
    private boolean stopped;

    static LongStream seeds() {
        return LongStream.rangeClosed(Long.getLong("firstAlarmSeed", 1), Long.getLong("alarmSeeds", 4));
    }

    @ParameterizedTest
    @Execution(ExecutionMode.CONCURRENT)
    @MethodSource("seeds")
    void changesFollowFromTheLogAndLateRowsAreToldOf(long seed) {
        World world = new World(seed);
        fleet = new Fleet(world, Shape.draw(new Dice(world.random())), line -> {});
        Operator operator = new Operator(fleet);
        HoldLog holds = new HoldLog(fleet);
        List<Feed> feeds = List.of(new Feed(fleet, "live", false), new Feed(fleet, "replay", true));
        for (Feed feed : feeds) {
            define(feed.sql() + QUERIES.formatted(feed.name, 900));
            await(() -> unanswered == 0);
        }
        long begunAt = world.wallMs();
        Nemesis nemesis = new Nemesis(fleet, operator, new History());
        world.every(80, () -> feeds.stream().filter(feed -> !stopped).forEach(Feed::sendSome));
        world.every(700, () -> order(fleet.dice().oneOf(feeds).name));
        feeds.forEach(this::follow);

        world.runFor(fleet.dice().between(20_000, 45_000));
        nemesis.heal();
        stopped = true;
        await(() -> nemesis.isMended() && unanswered == 0 && feeds.stream().allMatch(Feed::isAnswered));
        feeds.forEach(this::follow);
        long end = 10_000
                + feeds.stream()
                        .flatMap(feed -> feed.sent.stream())
                        .mapToLong(sent -> sent.ack().acceptedAt())
                        .reduce(world.wallMs(), Math::max);
        await(() -> holds.hasReached(end));
        long closed = holds.of(0).values().stream().reduce(end, Math::max);
        await(() -> holds.hasReached(closed) && followers.stream().allMatch(follower -> follower.logTime >= closed));

        followers.forEach(Follower::checkHasAll);
        for (Feed feed : feeds) {
            SerialRun serial = new SerialRun(feed.followsData, feed.sent, holds.of(feeds.indexOf(feed)));
            checkSag(feed, serial, closed);
            if (!feed.followsData) {
                checkLateRows(feed, serial, begunAt);
            }
        }
        long pairs = SameOnReplicas.check(fleet);
        assertThat(pairs > 0 || fleet.hosts().size() < 3)
                .as("replicas were compared")
                .isTrue();
    }

    private void order(String stream) {
        if (!stopped && unanswered == 0) {
            define(fleet.dice()
                    .oneOf(List.of(
                            "CLEAR ALARM band_" + stream,
                            "CLEAR ALARM quiet_" + stream,
                            "CREATE OR REPLACE "
                                    + QUIET.formatted(stream, fleet.dice().between(100, 1500)))));
        }
    }

    private void follow(Feed feed) {
        Stream.of("sag_", "band_", "low_", "rare_", "quiet_")
                .forEach(name -> followers.add(new Follower(name + feed.name)));
    }

    private void checkSag(Feed feed, SerialRun serial, long now) {
        List<SerialSag.Change> changes = new ArrayList<>();
        for (Told line : linesOf("sag_" + feed.name).values()) {
            List<Object> values = line.values;
            for (int at = 0; at < values.size(); at += 5) {
                changes.add(new SerialSag.Change(
                        (Long) values.get(at), (String) values.get(at + 1), (Long) values.get(at + 2), (Long)
                                values.get(at + 3)));
            }
        }
        for (long key = 0; key <= 4; key++) {
            long wanted = key;
            assertThat(changes.stream().filter(change -> change.key() == wanted))
                    .as("key %d of %s", key, feed.name)
                    .isEqualTo(SerialSag.changesOf(key, serial, feed.followsData, now));
        }
    }

    /** A producer's stamps are true times, so this goes only as far as the cluster's time was. */
    private void checkLateRows(Feed feed, SerialRun serial, long begunAt) {
        for (SerialRun.Sent sent : serial.log) {
            Feed.Span span = Objects.requireNonNull(feed.spans.get(sent));
            long acceptedAt = sent.ack().acceptedAt();
            if (acceptedAt < span.sentAt() - 100 || acceptedAt > span.heardAt() + 100) {
                return;
            }
            for (Reading row : sent.rows()) {
                long stamp = Objects.requireNonNullElse(row.ts(), 0L);
                if (stamp > begunAt + WINDOW_MS
                        && stamp < acceptedAt
                        && span.sentAt() <= stamp + SerialRun.DELAY_MS - MARGIN_MS
                        && serial.isLate(row, acceptedAt)) {
                    if (span.layUnread()) {
                        checkNoticed(feed, serial, row, acceptedAt);
                    } else {
                        checkMarked(feed, row, span, acceptedAt);
                    }
                }
            }
        }
    }

    private void checkMarked(Feed feed, Reading row, Feed.Span span, long acceptedAt) {
        long stamp = Objects.requireNonNull(row.ts());
        for (String name : List.of("rare_", "low_")) {
            assertThat(linesOf(name + feed.name).higherEntry(stamp))
                    .as("%s for %s, sent in %s", name, row, span)
                    .matches(line -> line != null && line.getValue().gap && line.getValue().start <= stamp);
        }
        assertThat(linesOf("band_" + feed.name).subMap(stamp, acceptedAt + 1001).values())
                .as("an alarm for %s, sent in %s", row, span)
                .anyMatch(Told::gap);
    }

    /** No stream waits for a node that does not serve it. So each query that left the row out must say so, in the second in which it landed. */
    private void checkNoticed(Feed feed, SerialRun serial, Reading row, long acceptedAt) {
        long stamp = Objects.requireNonNull(row.ts());
        long lastInWindow = stamp - stamp % WINDOW_MS + WINDOW_MS - 1;
        List<String> names = new ArrayList<>(List.of("band_"));
        if (serial.isLate(new Reading(lastInWindow, row.key(), row.value()), acceptedAt)) {
            names.addAll(row.value() > 950 ? List.of("low_", "rare_") : List.of("low_"));
        }
        for (String name : names) {
            assertThat(notices.get(name + feed.name + " at " + (acceptedAt - acceptedAt % 1_000 + 1_000)))
                    .as("the notice of %s for %s", name, row)
                    .matches(notice -> notice != null && notice.from() <= stamp && stamp < notice.to());
        }
    }

    private NavigableMap<Long, Told> linesOf(String name) {
        return told.computeIfAbsent(name, unused -> new TreeMap<>());
    }

    private void define(String sql) {
        unanswered++;
        attempt(sql, new ProducerNumber("operator", statements++));
    }

    private void attempt(String sql, ProducerNumber number) {
        fleet.call("sql", fleet.anyHost(), node -> node.sql(sql, number), results -> unanswered--, error -> {
            assertThat(error == null || error.code().retryable())
                    .as("%s", error)
                    .isTrue();
            fleet.world().after(100, () -> attempt(sql, number));
        });
    }

    private void await(BooleanSupplier condition) {
        assertThat(fleet.world().runUntil(condition, LIMIT_MS)).as("converges").isTrue();
    }

    /** Follows one name from its start, and moves to another node from time to time. */
    private final class Follower {
        private final String name;
        private final List<Told> lines = new ArrayList<>();
        private long cursor;
        private long logTime;
        private int connection;
        private Runnable cancel = () -> {};

        Follower(String name) {
            this.name = name;
            reconnect();
        }

        void checkHasAll() {
            assertThat(lines)
                    .as(name)
                    .isEqualTo(List.copyOf(linesOf(name).headMap(cursor, true).values()));
        }

        private void reconnect() {
            int current = ++connection;
            cancel.run();
            Subscriber subscriber = (more, sent) -> {
                more.stream().filter(line -> current == connection).forEach(this::take);
                sent.run();
            };
            fleet.call(
                    "subscribe",
                    fleet.anyHost(),
                    node -> node.subscribe(List.of(new Cursor(name, cursor)), new WholeWindows(subscriber)),
                    opened -> {
                        if (current == connection) {
                            cancel = opened::cancel;
                            opened.start();
                        } else {
                            opened.cancel();
                        }
                    },
                    error -> {});
            fleet.world().after(fleet.dice().between(500, 6_000), this::reconnect);
        }

        private void take(ResultLine line) {
            if (line instanceof ResultLine.Window window) {
                List<Object> values = new ArrayList<>();
                for (ByteReader in = new ByteReader(window.rows()); in.remaining() > 0; ) {
                    values.add(Objects.requireNonNullElse(ResultValues.read(in), "null"));
                }
                add(new Told(window.start(), window.end(), window.gap(), values));
            } else if (line instanceof ResultLine.Lost lost) {
                assertThat(lost.from())
                        .as("%s covers no line", lost)
                        .isLessThan(lost.to())
                        .isGreaterThanOrEqualTo(lines.isEmpty() ? 0 : lines.get(lines.size() - 1).end);
                add(new Told(lost.from(), lost.to(), true, List.of()));
            } else if (line instanceof ResultLine.Progress progress) {
                cursor = Math.max(cursor, progress.time());
                logTime = Math.max(logTime, Objects.requireNonNullElse(progress.logTime(), progress.time()));
            } else if (line instanceof ResultLine.QueryNotice told) {
                assertThat(notices.computeIfAbsent(name + " at " + told.notice().at(), key -> told.notice()))
                        .isEqualTo(told.notice());
            } else if (!(line instanceof ResultLine.StreamNotice)) {
                assertThat(line).isInstanceOf(ResultLine.Failed.class);
            }
        }

        private void add(Told line) {
            assertThat(line.end).as("%s of %s", line, name).isGreaterThan(cursor);
            assertThat(linesOf(name).computeIfAbsent(line.end, end -> line))
                    .as(name)
                    .isEqualTo(line);
            cursor = line.end;
            lines.add(line);
        }
    }
}
