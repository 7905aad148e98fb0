package dev.millrace.sql.planner;

/** Where an expression stands, which decides what it may name. */
enum Clause {
    ALERT_SELECT("a query with no window"),
    UNGROUPED_SELECT("a query with no GROUP BY"),
    WINDOWED_SELECT("SELECT"),
    ON("ON"),
    TABLE_CHANGE("a change to a table"),
    WHERE("WHERE"),
    GROUP_BY("GROUP BY"),
    HAVING("HAVING"),
    ORDER_BY("ORDER BY"),
    PER("PER"),
    PARTITION_BY("PARTITION BY"),
    PATTERN("MATCH_RECOGNIZE"),
    LAG_ARGUMENT("another LAG"),
    AGGREGATE_ARGUMENT("an aggregate's argument");

    final String description;

    Clause(String description) {
        this.description = description;
    }

    boolean allowsAggregates() {
        return this == WINDOWED_SELECT || this == HAVING || this == ORDER_BY;
    }

    boolean allowsLag() {
        return this == ALERT_SELECT || this == UNGROUPED_SELECT || this == AGGREGATE_ARGUMENT;
    }

    boolean allowsWindowBounds() {
        return allowsAggregates() || this == GROUP_BY;
    }

    boolean allowsAliases() {
        return this == GROUP_BY || this == HAVING || this == ORDER_BY;
    }
}
