package dev.millrace.simulator.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.log.LogPage;
import dev.millrace.cluster.tables.TableVersion;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.Lookup;
import dev.millrace.records.Name;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.check.Reference;
import dev.millrace.simulator.history.StreamSpec;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Holds a restored cluster to the one that was backed up, which has gone on running. */
record Likeness(
        Site source,
        Site restored,
        ClusterView archived,
        @Nullable Reference serial) {
    Likeness(Site source, Site restored, ClusterView archived) {
        this(source, restored, archived, null);
    }

    /** A window that was open at the archive's end is marked on the restored cluster alone. */
    private record Result(long queryId, long start, long end, boolean gap, Bytes rows) {}

    private record Logged(long acceptedAt, Bytes rows, List<Integer> skipped) {}

    /**
     * Gives the number of windows that it compared.
     *
     * @param through both clusters had the same records through this time
     */
    long check(long through) {
        for (StreamInfo stream : archived.catalog().liveStreams()) {
            if (stream.schema().isTable()) {
                if (through > archived.time()) {
                    assertThat(rowsOf(restored, stream))
                            .as("table %s", stream.name())
                            .isEqualTo(rowsOf(source, stream));
                }
            } else if (!stream.schema().isDerived()) {
                checkLog(stream);
            }
        }
        long windows = archived.catalog().queries().stream()
                .map(QueryInfo::name)
                .distinct()
                .mapToLong(name -> checkResults(name, through))
                .sum();
        assertThat(restored.status().problems())
                .noneMatch(problem -> problem.matches(".*(is gone|has lost|no node that answers).*"));
        return windows;
    }

    private void checkLog(StreamInfo stream) {
        long end = archived.nextOffset(stream.id());
        assertThat(restored.ask(node -> node.read(stream, end)).endOffset()).isEqualTo(end);
        if (stream.retentionMs() >= StreamSpec.DEFAULT_RETENTION_MS) {
            assertThat(logOf(restored, stream))
                    .as("the log of %s", stream.name())
                    .isEqualTo(logOf(source, stream).headMap(end));
        }
    }

    private long checkResults(Name name, long through) {
        if (archived.catalog().lives(name).stream().anyMatch(life -> life.retentionMs() < 3_600_000)) {
            return 0;
        }
        QueryInfo newest = archived.catalog()
                .lives(name)
                .get(archived.catalog().lives(name).size() - 1);
        if (newest.registration().keepsLatestRows()) {
            if (through > archived.time()) {
                assertThat(latestRowsOf(restored, name)).isEqualTo(latestRowsOf(source, name));
            }
            return 0;
        }
        // An alarm holds back at a gap, and a reader of results waits for one.
        boolean seesMarks = archived.catalog().lives(name).stream()
                .anyMatch(life -> life.registration().isAlarm()
                        || archived.catalog().stream(life.registration().streamId())
                                .schema()
                                .isDerived());
        long after = source.ask(node -> node.keptResults(name)).firstCursor();
        long last = seesMarks || through <= archived.time() ? closedThrough(name) : through;
        List<Result> expected = resultsOf(source, name, after, last);
        List<Result> actual = resultsOf(restored, name, after, last);
        for (ResultLine line : source.read(name.written(), after, last)) {
            if (line instanceof ResultLine.Stopped stopped
                    && archived.catalog().query(stopped.query().id()) != null
                    && archived.catalog().stop(stopped.query().id()) == null
                    && source.view().catalog().stop(stopped.query().id()) != null) {
                takeGivenUp(stopped.query(), last, actual);
            }
        }
        assertThat(actual).as("the results of %s", name).isEqualTo(expected);
        return expected.size();
    }

    /** The source gave the query up after the archive's end. The restored cluster rightly goes further, and those windows are held to the serial run. */
    private void takeGivenUp(QueryInfo life, long through, List<Result> actual) {
        long after = Objects.requireNonNull(source.view().catalog().stop(life.id()))
                        .stop()
                        .at()
                - 1;
        List<Result> further = actual.stream()
                .filter(result -> result.queryId == life.id() && result.end > after)
                .toList();
        if (serial != null && !further.isEmpty()) {
            List<ResultLine.Window> windows = further.stream()
                    .map(result -> new ResultLine.Window(life, result.end, 0, result.rows))
                    .toList();
            Change.QueryStopped own = restored.view().catalog().stop(life.id());
            long last = Math.min(
                    through,
                    own == null
                            ? Objects.requireNonNull(archived.catalog().query(life.id()))
                                    .endsAt()
                            : own.stop().at() - 1);
            assertThat(serial.gives(life.name().written(), after, last, windows))
                    .as("%s equals the serial run after %d", life.name(), after)
                    .isTrue();
            actual.removeAll(further);
        }
    }

    /** A watermark, or a reader of results, may be well behind the log. */
    private long closedThrough(Name name) {
        return archived.catalog().lives(name).stream()
                .mapToLong(life -> life.clock().endAt(archived.sealedThrough(), archived))
                .reduce(archived.sealedThrough(), Math::min);
    }

    private static Bytes latestRowsOf(Site site, Name name) {
        List<ResultLine> found = site.ask(node -> node.latest(name.written(), new Lookup.Parts(0, Lookup.PARTS)));
        return found.get(0) instanceof ResultLine.Raised rows ? rows.keys().rows() : Bytes.EMPTY;
    }

    private List<Result> resultsOf(Site site, Name name, long after, long through) {
        List<Result> results = new ArrayList<>();
        for (ResultLine line : site.read(name.written(), after, through)) {
            assertThat(line).isNotInstanceOf(ResultLine.Failed.class);
            if (line instanceof ResultLine.Window window && window.end() <= through && window.rowCount() > 0) {
                boolean gap = window.gap() && window.end() <= closedThrough(name);
                results.add(new Result(window.query().id(), window.start(), window.end(), gap, window.rows()));
            }
        }
        return results;
    }

    private static TreeMap<Long, Logged> logOf(Site site, StreamInfo stream) {
        TreeMap<Long, Logged> byOffset = new TreeMap<>();
        for (LogPage page = site.ask(node -> node.read(stream, 0));
                !page.batches().isEmpty(); ) {
            page.batches()
                    .forEach(batch -> byOffset.put(
                            batch.firstOffset(),
                            new Logged(
                                    batch.acceptedAt(),
                                    batch.rows(),
                                    IntStream.of(batch.skipped()).boxed().toList())));
            long next = page.nextOffset();
            page = site.ask(node -> node.read(stream, next));
        }
        return byOffset;
    }

    private static Set<Bytes> rowsOf(Site site, StreamInfo table) {
        TableVersion version = site.ask(node -> node.table(table.name().written()));
        Set<Bytes> rows = new HashSet<>();
        version.table().forEachRowAt(version.time(), batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
                ByteWriter values = new ByteWriter();
                for (int column = 0; column < table.schema().declaredColumns().size(); column++) {
                    ResultValues.write(batch.column(column), row, values);
                }
                rows.add(values.view());
            }
        });
        return rows;
    }
}
