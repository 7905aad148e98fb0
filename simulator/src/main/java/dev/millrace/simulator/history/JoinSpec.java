package dev.millrace.simulator.history;

import java.util.List;

/** How a query joins the table of {@link TableWrite}, as SQL and as a test of the feeder that a record finds, if any. */
public enum JoinSpec {
    NONE("", ""),
    ANY_FEEDER(" JOIN t USING (k)", ""),
    ONE_FEEDER(" JOIN t USING (k)", " AND t.feeder = 1"),
    OTHER_OR_NO_FEEDER(" LEFT JOIN t USING (k)", " AND COALESCE(feeder, 0) <> 1");

    private final String clause;
    private final String condition;

    JoinSpec(String clause, String condition) {
        this.clause = clause;
        this.condition = condition;
    }

    /** What follows the query's source, up to the end of WHERE. */
    String sql(String filter) {
        return clause + " WHERE " + filter + condition;
    }

    public boolean keeps(Logged record, List<TableWrite> writes) {
        return keeps(record.row().k(), record.acceptedAt(), writes);
    }

    public boolean keeps(long k, long time, List<TableWrite> writes) {
        Long feeder = TableWrite.feederAt(time, k, writes);
        boolean isOne = feeder != null && feeder == 1;
        return switch (this) {
            case NONE -> true;
            case ANY_FEEDER -> feeder != null;
            case ONE_FEEDER -> isOne;
            case OTHER_OR_NO_FEEDER -> !isOne;
        };
    }
}
