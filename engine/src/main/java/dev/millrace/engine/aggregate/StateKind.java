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
    TEXT_MAX;

    /** SUM and AVG of one argument share a state. */
    public static StateKind of(Aggregate aggregate) {
        ColumnType argument = aggregate.argument().type();
        return switch (aggregate.kind()) {
            case COUNT -> COUNT;
            case SUM, AVG -> argument == ColumnType.DOUBLE ? DOUBLE_SUM : INTEGER_SUM;
            case MIN -> argument == ColumnType.VARCHAR ? TEXT_MIN : NUMBER_MIN;
            case MAX -> argument == ColumnType.VARCHAR ? TEXT_MAX : NUMBER_MAX;
        };
    }

    AggregateState newState() {
        return switch (this) {
            case COUNT -> new Count();
            case INTEGER_SUM -> new IntegerSum();
            case DOUBLE_SUM -> new DoubleSum();
            case NUMBER_MIN, NUMBER_MAX -> new NumberExtreme(this == NUMBER_MAX);
            case TEXT_MIN, TEXT_MAX -> new TextExtreme(this == TEXT_MAX);
        };
    }
}
