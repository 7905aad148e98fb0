package dev.millrace.bench.subject;

import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.GridReference;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.Reference;
import dev.millrace.bench.reference.RegionReference;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.QueryKind;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.StreamColumn;
import dev.millrace.bench.workload.Workload;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import java.util.List;
import java.util.function.Consumer;

/** The storm's own meter readings and queries. */
public record StormSubject(Workload workload) implements Subject {
    private static final List<StreamColumn> COLUMNS = List.of(
            new StreamColumn("meter_id", ColumnType.BIGINT, 0),
            new StreamColumn("feeder_id", ColumnType.INT, 0),
            new StreamColumn("substation_id", ColumnType.INT, 0),
            new StreamColumn("region", ColumnType.INT, 0),
            new StreamColumn("kw", ColumnType.DOUBLE, 3),
            new StreamColumn("voltage", ColumnType.DOUBLE, 1));

    @Override
    public List<StreamColumn> columns() {
        return COLUMNS;
    }

    @Override
    public void fill(Readings readings, long dueAt, ColumnBatch into) {
        long[] meters = into.column(0).longs;
        long[] feeders = into.column(1).longs;
        long[] substations = into.column(2).longs;
        long[] regions = into.column(3).longs;
        for (int row = 0; row < readings.count; row++) {
            int meter = readings.region[row] * Grid.METERS_PER_REGION + readings.meter[row];
            meters[row] = meter;
            feeders[row] = meter / Grid.METERS_PER_FEEDER;
            substations[row] = meter / Grid.METERS_PER_SUBSTATION;
            regions[row] = readings.region[row];
        }
        System.arraycopy(readings.kw, 0, into.column(4).doubles, 0, readings.count);
        System.arraycopy(readings.voltage, 0, into.column(5).doubles, 0, readings.count);
        into.setRowCount(readings.count);
    }

    @Override
    public List<Query> standing(int count) {
        return List.copyOf(workload.queries().standing(count));
    }

    @Override
    public Query passing(int id) {
        return workload.queries().passing(id);
    }

    @Override
    public Query ofNewShape(int id) {
        return workload.queries().ofNewShape(id);
    }

    @Override
    public List<String> labels() {
        return QueryKind.MIXED.stream().map(QueryKind::label).toList();
    }

    @Override
    public Reference reference(int region, List<LiveQuery> queries, long startedAt, Consumer<ExpectedWindow> out) {
        return region == Grid.WHOLE
                ? new GridReference(queries, workload.generator(), out)
                : new RegionReference(region, queries, workload.generator(), out);
    }
}
