package dev.millrace.bench.subject;

import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.reference.ExpectedWindow;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.reference.Reference;
import dev.millrace.bench.workload.Query;
import dev.millrace.bench.workload.Readings;
import dev.millrace.bench.workload.StreamColumn;
import dev.millrace.records.ColumnBatch;
import java.util.List;
import java.util.function.Consumer;

/** A stream, the queries on it, and their right answers. All else in a run is the same for every subject. */
public interface Subject {
    List<StreamColumn> columns();

    /** What goes in the brackets of CREATE STREAM. */
    default String streamDefinition() {
        return StreamColumn.sql(columns());
    }

    /** Statements that create and fill the tables which queries join. Each is a request of its own. */
    default List<String> tableStatements(String stream) {
        return List.of();
    }

    /** Makes a record of each reading. {@code dueAt} is their request's due time. Safe for any number of threads. */
    void fill(Readings readings, long dueAt, ColumnBatch into);

    /** The queries that last the whole run, numbered from 0. */
    List<Query> standing(int count);

    /** A query to be created while the load runs. */
    Query passing(int id);

    /** A query whose filter has a shape that no standing or passing query's has. */
    Query ofNewShape(int id);

    /** The classes of delay that standing queries count in. */
    List<String> labels();

    /** {@code startedAt} is the time from which requests' due times count. */
    Reference reference(int region, List<LiveQuery> queries, long startedAt, Consumer<ExpectedWindow> out);

    /** Whether the watermark gives the count of late records in the request's ack. */
    default boolean canBeLate(AcceptedRequest accepted, long startedAt) {
        return false;
    }

    /** Tests whatever the reference takes for granted about these queries, and describes each thing that is untrue. */
    default List<String> falseAssumptions(List<Query> queries) {
        return List.of();
    }
}
