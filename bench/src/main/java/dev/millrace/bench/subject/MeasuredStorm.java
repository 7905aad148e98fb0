package dev.millrace.bench.subject;

import dev.millrace.bench.mix.LateRecords;
import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.MeasuredReference;
import dev.millrace.bench.reference.Reference;
import dev.millrace.bench.workload.MeasuredQuery;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.StormQuery;
import dev.millrace.bench.workload.StreamColumn;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The storm, where each record is stamped with its request's due time, and the standing queries' windows go by that. */
public record MeasuredStorm(StormSubject storm) implements Subject {
    @Override
    public List<StreamColumn> columns() {
        StreamColumn stamp = new StreamColumn(MeasuredQuery.STAMP, ColumnType.TIMESTAMP, 0);
        return Stream.concat(storm.columns().stream(), Stream.of(stamp)).toList();
    }

    @Override
    public String streamDefinition() {
        return "%s, WATERMARK FOR %s AS accepted_at - %s"
                .formatted(StreamColumn.sql(columns()), MeasuredQuery.STAMP, Query.interval(LateRecords.DELAY_MS));
    }

    @Override
    public void fill(Readings readings, long dueAt, ColumnBatch into) {
        storm.fill(readings, dueAt, into);
        Arrays.fill(into.column(storm.columns().size()).longs, 0, readings.count, dueAt);
    }

    @Override
    public List<Query> standing(int count) {
        return storm.standing(count).stream()
                .map(query -> query.slideMs() == Query.INSTANT_MS
                        ? query
                        : new MeasuredQuery((StormQuery) query, LateRecords.DELAY_MS))
                .toList();
    }

    @Override
    public Query passing(int id) {
        return storm.passing(id);
    }

    @Override
    public Query ofNewShape(int id) {
        return storm.ofNewShape(id);
    }

    @Override
    public List<String> labels() {
        return storm.labels();
    }

    /** Whether a late record counts depends on the slide, so each slide has a reference of its own. */
    @Override
    public Reference reference(int region, List<LiveQuery> queries, long startedAt, Consumer<ExpectedWindow> out) {
        List<Reference> parts = new ArrayList<>();
        List<LiveQuery> onArrival =
                queries.stream().filter(live -> live.query().waitMs() == 0).toList();
        parts.add(storm.reference(region, onArrival, startedAt, out));
        queries.stream()
                .filter(live -> live.query().waitMs() > 0)
                .collect(Collectors.groupingBy(live -> live.query().slideMs(), TreeMap::new, Collectors.toList()))
                .values()
                .forEach(alike -> parts.add(
                        new MeasuredReference(region, alike, storm.workload().generator(), startedAt, out)));
        return new Together(parts);
    }

    @Override
    public boolean canBeLate(AcceptedRequest accepted, long startedAt) {
        return startedAt + accepted.request().dueMs() < LateRecords.watermarkOf(accepted)
                && accepted.late() == accepted.request().rows();
    }

    private record Together(List<Reference> parts) implements Reference {
        @Override
        public void add(AcceptedRequest accepted) {
            parts.forEach(part -> part.add(accepted));
        }

        @Override
        public void advanceTo(long time) {
            parts.forEach(part -> part.advanceTo(time));
        }

        @Override
        public void finish(long time) {
            parts.forEach(part -> part.finish(time));
        }
    }
}
