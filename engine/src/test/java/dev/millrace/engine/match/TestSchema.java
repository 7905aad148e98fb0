package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.Schema;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Expr;

/** A stream's columns, with the means to make filters and blocks for them. */
final class TestSchema {
    private final Schema schema;

    TestSchema(String columns) {
        Statement stream = SqlCompiler.compile("CREATE STREAM s (" + columns + ")", name -> null)
                .get(0);
        schema = ((Statement.CreateStream) stream).schema();
    }

    Expr compile(String condition) {
        Statement query = SqlCompiler.compile(
                        "CREATE QUERY q AS SELECT 1 AS one FROM s WHERE " + condition, name -> schema)
                .get(0);
        return ((Statement.CreateQuery) query).plan().filter();
    }

    ColumnBatch newBatch() {
        return new ColumnBatch(schema.types());
    }
}
