package dev.millrace.engine;

import dev.millrace.engine.table.TableBenchmark;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.records.encoding.RowsWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import java.util.function.Function;

/** A stream for tests, with the means to make its queries and batches. */
record TestStream(int id, Schema schema) {
    static TestStream of(int id, String columns) {
        Statement statement = SqlCompiler.compile("CREATE STREAM s (" + columns + ")", name -> null)
                .get(0);
        return new TestStream(id, ((Statement.CreateStream) statement).schema());
    }

    /** The SELECT, or the alarm from its ON, reads from {@code s}. */
    RegisteredQuery query(long queryId, long startsAt, int partitions, String select) {
        return query(
                queryId,
                startsAt,
                partitions,
                select,
                name -> name.key().equals("meters") ? TableBenchmark.METERS : schema);
    }

    RegisteredQuery query(long queryId, long startsAt, int partitions, String select, Function<Name, Schema> sources) {
        return registered(
                queryId, startsAt, partitions, compile(select, sources).plan());
    }

    /** The layer of the query that reads the stream, such as the one that finds the steps of an INCREASE. */
    RegisteredQuery lowestOf(long queryId, long startsAt, String select) {
        Statement.CreateQuery query = compile(select, name -> schema);
        while (query.derived() != null) {
            query = query.derived().subqueries().get(0);
        }
        return registered(queryId, startsAt, 1, query.plan());
    }

    private static Statement.CreateQuery compile(String select, Function<Name, Schema> sources) {
        return (Statement.CreateQuery) SqlCompiler.compile(
                        (select.startsWith("ON ") ? "CREATE ALARM q " : "CREATE QUERY q AS ") + select, sources)
                .get(0);
    }

    private RegisteredQuery registered(long queryId, long startsAt, int partitions, QueryPlan plan) {
        byte[] encoded = Codec.of(QueryPlan.class).encode(plan).toArray();
        return new RegisteredQuery(
                queryId, id, Lane.cheapestFor(plan), Engine.partitionOf(plan, partitions), startsAt, encoded);
    }

    static String hop(long slideMs, long sizeMs) {
        return " FROM HOP(s, accepted_at, INTERVAL '%d' MILLISECOND, INTERVAL '%d' MILLISECOND) "
                .formatted(slideMs, sizeMs);
    }

    /** Values are Long, Double, String or null. */
    Bytes encode(List<Object[]> rows) {
        RowsWriter writer = new RowsWriter(schema.types());
        for (Object[] row : rows) {
            for (int column = 0; column < row.length; column++) {
                if (row[column] instanceof Long value) {
                    writer.putLong(column, value);
                } else if (row[column] instanceof Double value) {
                    writer.putDouble(column, value);
                } else if (row[column] instanceof String value) {
                    writer.putText(column, value);
                }
            }
            writer.endRow();
        }
        return Bytes.of(writer.finish().bytes().toArray());
    }
}
