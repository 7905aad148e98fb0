package dev.millrace.simulator.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.Cursor;
import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.delivery.Subscriber;
import dev.millrace.cluster.delivery.Subscription;
import dev.millrace.records.MillraceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A client. It checks each line's order as it comes, and keeps the cursors from which it can resume. */
final class Reader {
    final List<ResultLine> lines = new ArrayList<>();
    long progress;
    MillraceException error;
    long longestStallMs;
    long longestDelayMs;

    /** While it is blocked, that is its node's doing. */
    boolean isBlameless;

    private final Rig rig;
    private final Map<String, Long> firstCursors = new LinkedHashMap<>();
    private final Map<String, List<Long>> ends = new HashMap<>();
    private final ArrayDeque<Runnable> unsent = new ArrayDeque<>();
    private CompletableFuture<Subscription> connection;
    private int attempt;
    private long advancedAtMs;
    private long heardAtMs;
    private boolean blocked;

    Reader(Rig rig, List<String> names, Long after) {
        this.rig = rig;
        for (String name : names) {
            firstCursors.put(name, after);
            ends.put(name, new ArrayList<>());
        }
    }

    Reader connect(int nodeId) {
        cancel();
        error = null;
        heardAtMs = rig.world.nowMs();
        int current = attempt;
        List<Cursor> cursors = firstCursors.keySet().stream()
                .map(name -> new Cursor(name, cursorOf(name)))
                .toList();
        connection = rig.node(nodeId).subscribe(cursors, new Subscriber() {
            @Override
            public boolean holdsLinesUp() {
                return !isBlameless;
            }

            @Override
            public void deliver(List<ResultLine> batch, Runnable sent) {
                if (current == attempt) {
                    batch.forEach(Reader.this::take);
                    unsent.add(sent);
                    setBlocked(blocked);
                }
            }
        });
        var unused = connection.whenComplete((subscription, failure) -> {
            if (subscription != null) {
                subscription.start();
            } else if (current == attempt) {
                error = (MillraceException) failure;
            }
        });
        return this;
    }

    void cancel() {
        attempt++;
        if (connection != null) {
            var unused = connection.thenAccept(Subscription::cancel);
        }
    }

    boolean wasRefused() {
        return connection.isCompletedExceptionally();
    }

    long silenceMs() {
        return rig.world.nowMs() - heardAtMs;
    }

    /** While blocked, it takes nothing off its socket. */
    void setBlocked(boolean nowBlocked) {
        blocked = nowBlocked;
        while (!blocked && !unsent.isEmpty()) {
            unsent.remove().run();
        }
    }

    void resetMeasures() {
        longestStallMs = 0;
        longestDelayMs = 0;
        advancedAtMs = rig.world.nowMs();
    }

    <T> List<T> linesOf(Class<T> kind) {
        return lines.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** It is up to date, and has had exactly the windows of every life of its names. */
    void assertComplete() {
        assertThat(error).as("%s", rig.world).isNull();
        assertThat(progress).as("progress in %s", rig.world).isGreaterThan(rig.time() - 500);
        firstCursors.forEach((name, after) -> {
            List<Long> expected = rig.script.lives(name).stream()
                    .flatMapToLong(life -> LongStream.of(rig.script.windowEnds(life, after, progress)))
                    .boxed()
                    .toList();
            assertThat(ends.get(name).stream().filter(end -> end <= progress).toList())
                    .as("%s in %s", name, rig.world)
                    .isEqualTo(expected);
        });
    }

    private Long cursorOf(String name) {
        Long first = firstCursors.get(name);
        return first == null || lines.isEmpty()
                ? first
                : Long.valueOf(Math.max(first, Math.max(progress, lastEnd(name))));
    }

    private long lastEnd(String name) {
        List<Long> seen = ends.get(name);
        return seen.isEmpty() ? 0 : seen.get(seen.size() - 1);
    }

    private void take(ResultLine line) {
        assertThat(error).as("nothing follows a Failed line").isNull();
        lines.add(line);
        heardAtMs = rig.world.nowMs();
        if (line instanceof ResultLine.Window window) {
            String name = window.query().name().written();
            assertThat(window.end()).as("%s in %s", name, rig.world).isGreaterThan(Math.max(progress, lastEnd(name)));
            assertThat(window.rows()).isEqualTo(rig.script.rows(window.query().id(), window.end()));
            assertThat(window.rowCount())
                    .isEqualTo(rig.script.rowCount(window.query().id()));
            ends.get(name).add(window.end());
            longestDelayMs = Math.max(longestDelayMs, rig.world.wallMs() - window.end());
        } else if (line instanceof ResultLine.Progress mark && mark.time() > progress) {
            progress = mark.time();
            firstCursors.replaceAll((name, after) -> Objects.requireNonNullElse(after, progress));
            longestStallMs = Math.max(longestStallMs, heardAtMs - advancedAtMs);
            advancedAtMs = heardAtMs;
        } else if (line instanceof ResultLine.Failed failed) {
            error = failed.error();
        }
    }
}
