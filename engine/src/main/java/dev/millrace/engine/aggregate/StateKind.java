package dev.millrace.engine.aggregate;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Aggregate;

/** The states that aggregates are computed from. Stored by position, so new ones go last. */
public enum StateKind {
    COUNT,
    INTEGER_SUM,
    DOUBLE_SUM,
    NUMBER_MIN,
    NUMBER_MAX,
    TEXT_MIN,
    TEXT_MAX,
    MOMENTS,
    NUMBER_FIRST,
    NUMBER_LAST,
    TEXT_FIRST,
    TEXT_LAST,
    LATER_SUM,
    ROWS;

    /** SUM and AVG of one argument share a state, and so do its variances and standard deviations. */
    public static StateKind of(Aggregate aggregate) {
        ColumnType argument = aggregate.argument().type();
        return switch (aggregate.kind()) {
            case COUNT -> COUNT;
            case LATER_SUM -> LATER_SUM;
            case ROWS -> ROWS;
            case SUM, AVG -> argument == ColumnType.DOUBLE ? DOUBLE_SUM : INTEGER_SUM;
            case MIN -> argument == ColumnType.VARCHAR ? TEXT_MIN : NUMBER_MIN;
            case MAX -> argument == ColumnType.VARCHAR ? TEXT_MAX : NUMBER_MAX;
            case VAR_SAMP, VAR_POP, STDDEV_SAMP, STDDEV_POP -> MOMENTS;
            case FIRST_VALUE -> argument == ColumnType.VARCHAR ? TEXT_FIRST : NUMBER_FIRST;
            case LAST_VALUE -> argument == ColumnType.VARCHAR ? TEXT_LAST : NUMBER_LAST;
            case COUNT_DISTINCT, SUM_DISTINCT, AVG_DISTINCT, PERCENTILE_CONT, PERCENTILE_DISC ->
                throw new IllegalArgumentException(aggregate.kind() + " has no state of its own");
        };
    }

    public boolean isText() {
        return this == TEXT_MIN || this == TEXT_MAX || this == TEXT_FIRST || this == TEXT_LAST;
    }

    public boolean dependsOnOrder() {
        return this == NUMBER_FIRST
                || this == NUMBER_LAST
                || this == TEXT_FIRST
                || this == TEXT_LAST
                || this == LATER_SUM;
    }

    AggregateState newState() {
        return switch (this) {
            case COUNT -> new Count();
            case INTEGER_SUM -> new IntegerSum();
            case DOUBLE_SUM -> new DoubleSum();
            case NUMBER_MIN, NUMBER_MAX -> new NumberExtreme(this == NUMBER_MAX);
            case TEXT_MIN, TEXT_MAX -> new TextExtreme(this == TEXT_MAX);
            case MOMENTS -> new Moments();
            case LATER_SUM -> new LaterSum();
            case ROWS -> new RowPile();
            case NUMBER_FIRST, NUMBER_LAST -> new EdgeValue(this == NUMBER_LAST, false);
            case TEXT_FIRST, TEXT_LAST -> new EdgeValue(this == TEXT_LAST, true);
        };
    }
}
