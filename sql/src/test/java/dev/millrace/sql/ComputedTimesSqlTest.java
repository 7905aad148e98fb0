package dev.millrace.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.records.Name;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.QueryPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ComputedTimesSqlTest implements Cohorts {
    @ParameterizedTest
    @ValueSource(strings = {"TO_TIMESTAMP(x)", "accepted_at + x * INTERVAL '1' SECOND"})
    void theReplacementOfAnAlarmFromLevelSevenComparesTheRoundedTime(String time) {
        List<Statement> statements = SqlCompiler.compile(
                "CREATE STREAM s (ts TIMESTAMP, x DOUBLE); CREATE QUERY q AS SELECT " + time + " AS t FROM s;"
                        + "CREATE OR REPLACE ALARM a ON s WHERE ts > " + time + " RAISE WHEN x > 1",
                name -> null,
                name -> null,
                this,
                statement -> {});

        assertThat(((Expr.Call) planOf(statements.get(2)).source().filter()).operands())
                .containsAll(planOf(statements.get(1)).outputs());
    }

    @Override
    public String fresh() {
        return "";
    }

    @Override
    public @Nullable String ofRunning(Name query) {
        return null;
    }

    @Override
    public int levelOfRunning(Name alarm) {
        return EIGHTH - 1;
    }

    private static QueryPlan planOf(Statement create) {
        return ((Statement.CreateQuery) create).plan();
    }
}
