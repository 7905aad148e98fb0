package dev.millrace.sql;

import dev.millrace.records.Schema;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;

/** Compiles test statements against one existing stream. */
final class Requests {
    static final String TUMBLE = " FROM TUMBLE(readings, accepted_at, INTERVAL '1' SECOND) ";

    private static final Schema READINGS = ((Statement.CreateStream) SqlCompiler.compile(
                            "CREATE STREAM readings (meter BIGINT, feeder INT, kw DOUBLE, state VARCHAR, ok BOOLEAN)",
                            name -> null)
                    .get(0))
            .schema();

    private Requests() {}

    static List<Statement> compile(String request) {
        return SqlCompiler.compile(request, name -> name.key().equals("readings") ? READINGS : null);
    }

    static Statement.CreateQuery query(String select) {
        return (Statement.CreateQuery) compile("CREATE QUERY q AS " + select).get(0);
    }

    static QueryPlan plan(String select) {
        return query(select).plan();
    }

    static Expr filter(String condition) {
        return plan("SELECT kw FROM readings WHERE " + condition).filter();
    }
}
