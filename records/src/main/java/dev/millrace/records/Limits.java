package dev.millrace.records;

/** The fixed limits. Past most, a request gets {@link ErrorCode#LIMIT_EXCEEDED}. Keep docs/limits.md in step. */
public final class Limits {
    public static final int INGEST_BODY_BYTES = 16 << 20;

    /** More rows than the largest text body can hold, so only a binary body can reach it. */
    public static final int INGEST_ROWS = 1 << 23;

    /** Bounds a request's encoded rows, and also its text with every repeat of a value counted. */
    public static final int INGEST_EXPANDED_BYTES = 64 << 20;

    public static final int SQL_REQUEST_BYTES = 32 << 20;
    public static final int STATEMENT_BYTES = 64 << 10;
    public static final int NESTING_DEPTH = 200;
    public static final int EXPRESSION_DEPTH = 500;
    public static final int STATEMENT_TERMS = 100_000;
    public static final int SQL_REQUEST_TERMS = 8_000_000;
    public static final int AGGREGATES = 1024;

    /** Different arguments of COUNT(DISTINCT) and the percentiles in one query. */
    public static final int KEPT_ARGUMENTS = 16;

    public static final int SORT_KEYS = 16;
    public static final int CONCATENATED_CHARS = 64 << 10;
    public static final int COLUMNS = 256;
    /** In a SELECT that is answered once, which reads a result with its bounds and marks. */
    public static final int SELECT_COLUMNS = 2 * COLUMNS;

    public static final int NAME_CHARS = 256;
    public static final int STREAMS = 10_000;

    /** Dropped streams included, since the log names a stream by its position. */

    /** Of each kind, in the logs of releases before 0.3.0. */
    public static final int STREAMS_EVER = 100_000;

    /** SHOW, DESCRIBE and EXPLAIN statements in one request, and the size of their answers. */
    public static final int INQUIRIES = 100;

    /** In one request. Each goes through all that its alarm has raised. */
    public static final int ALARM_ACTIONS = 100;

    public static final int LISTING_BYTES = 64 << 20;

    public static final int TABLES = 256;
    /** From the start of the replacement of a table's rows to its commit. */
    public static final long REPLACEMENT_MS = 3_600_000;

    public static final int JOINS = 8;

    /** How many queries may lie under one that reads results, each reading the next. */
    public static final int LAYERS = 16;

    /** They have limits of their own, so that queries cannot keep a stream from being created. */
    public static final int DERIVED_STREAMS = 2_000;

    public static final int UNION_BRANCHES = 64;

    public static final int PATTERN_VARIABLES = 63;
    public static final int PATTERN_DEPTH = 16;

    /** Three more go with them to the shard. */
    public static final int PATTERN_COLUMNS = COLUMNS - 3;

    /** The variables that a pattern names once its quantifiers' bounds are written out. */
    public static final int PATTERN_SIZE = 10_000;

    /** Of FIRST, LAST and PREV. */
    public static final int PATTERN_OFFSET = 100;

    /** The different navigations and aggregates of one pattern, and likewise the columns under its PREVs. */
    public static final int PATTERN_VALUES = 256;

    /** The rows that a join of results may make of one window. */
    public static final int JOINED_ROWS = 10_000_000;

    /** The rows that one SQL request writes to tables, which travel in its tick. */
    public static final int SQL_TABLE_ROWS = 10_000;

    public static final int SQL_TABLE_BYTES = 1 << 20;
    public static final int QUERIES = 200_000;
    public static final int PRODUCERS = 200_000;
    public static final int PRODUCERS_PER_USER = 100_000;

    /** For the numbers and replies of producers that have been silent for a day. */
    public static final int IDLE_PRODUCER_BYTES = 8 << 20;

    /** Past those bytes, so many more keep their highest number. */
    public static final int IDLE_PRODUCERS = 500_000;

    /** Room past both limits that only statements may take, so that producers of records cannot keep a DROP out. */
    public static final int MORE_PRODUCERS_OF_STATEMENTS = 50_000;

    public static final int REMEMBERED_SEQUENCES = 64;
    /** Sources that have a position, in all streams together. */
    public static final int SOURCES = 100_000;

    /** Sources that state their progress, in all streams together. */
    public static final int STATED_SOURCES = 10_000;

    /** Of line protocol: a point is known until this many others have come, or the cluster has run for this long. */
    public static final int REMEMBERED_POINTS = 2_000_000;

    public static final long REMEMBERED_POINTS_MS = 3_600_000;

    /** After that, a body's points for one stream are known only all together, for this many of the newest. */
    public static final int REMEMBERED_BODIES = 250_000;

    /** Of older points, each series keeps the stretches of time that they lay in. Past this many series, those of a stream share theirs. */
    public static final int REMEMBERED_SERIES = 500_000;

    public static final int LINE_MEASUREMENTS = 1000;
    public static final int LINE_PAIRS = 1024;
    public static final int LINE_EXPANDED_BYTES = 32 << 20;

    public static final long MIN_SLIDE_MS = 10;
    public static final long MAX_SIZE_MS = 31L * 24 * 3_600_000;
    public static final int SLIDES_IN_SIZE = 10_000;

    /** Release 0.1.0's limit on a window's rows, for replaying its log. Today only memory limits them. */
    public static final int WINDOW_ROWS = 1_000_000;

    /** The raised rows that one shard gives for one request. In release 0.1.0, also one alarm's changes in one result. */
    public static final int ALARM_RESULT_BYTES = 128 << 20;

    public static final long MAX_RETENTION_MS = 36_500L * 24 * 3_600_000;
    public static final long DEFAULT_RETENTION_MS = 24L * 3_600_000;

    public static final long MAX_BACKFILL_MS = 3_650L * 24 * 3_600_000;
    /** Under way at once. One serves all the queries of a request that have the same stream and lane. */
    public static final int BACKFILLS = 256;
    /** In a request with a backfill, since they must all be created in one tick to share it. */
    public static final int QUERIES_BESIDE_BACKFILL = 10_000;

    /** Past either of these two, a new subscription gets {@link ErrorCode#OVERLOADED}, and can go to another node. */
    public static final int SUBSCRIPTIONS_PER_NODE = 10_000;

    public static final int FOLLOWED_QUERIES_PER_NODE = 1_000_000;

    public static final int TOKENS = 10_000;

    public static final int SINKS = 256;
    /** In one request: enough to drop, create and pause every sink. */
    public static final int SINK_STATEMENTS = 3 * SINKS;
    /** Of a sink's URL, and of its authorization. */
    public static final int SINK_OPTION_CHARS = 8192;
    /** Of the sinks, since each of these has state for every alarm that it follows. */
    public static final int SINKS_OF_MANY_ALARMS = 32;

    public static final int SINK_PATTERN_CHARS = 256;
    /** Of an alarm's option {@code labels}. */
    public static final int LABEL_CHARS = 1024;

    /** Past this, entries of the audit record move from the voters' memory to the log. */
    public static final int AUDIT_CHARS = 8 << 20;

    /** How long the log keeps them. */
    public static final long AUDIT_RETENTION_MS = 7L * 24 * 3_600_000;

    private Limits() {}
}
