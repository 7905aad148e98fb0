package dev.millrace.server.postgres.wire;

import dev.millrace.records.ColumnType;
import dev.millrace.sql.plan.Flavour;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** PostgreSQL's types that have a counterpart here. The first of each {@link ColumnType} is the one that results have, but for dates and local times. */
public enum PgType {
    INT8(20, 8, ColumnType.BIGINT),
    INT4(23, 4, ColumnType.INT),
    FLOAT8(701, 8, ColumnType.DOUBLE),
    BOOL(16, 1, ColumnType.BOOLEAN),
    TEXT(25, -1, ColumnType.VARCHAR),
    TIMESTAMPTZ(1184, 8, ColumnType.TIMESTAMP),
    INT2(21, 2, ColumnType.INT),
    FLOAT4(700, 4, ColumnType.DOUBLE),
    NUMERIC(1700, -1, ColumnType.DOUBLE),
    VARCHAR(1043, -1, ColumnType.VARCHAR),
    BPCHAR(1042, -1, ColumnType.VARCHAR),
    TIMESTAMP(1114, 8, ColumnType.TIMESTAMP),
    DATE(1082, 4, ColumnType.TIMESTAMP),
    INTERVAL(1186, 16, ColumnType.BIGINT);

    /** Binary times count from the start of 2000. */
    static final long EPOCH_MS = 946_684_800_000L;

    private final int oid;
    private final int bytes;
    private final ColumnType columnType;

    PgType(int oid, int bytes, ColumnType columnType) {
        this.oid = oid;
        this.bytes = bytes;
        this.columnType = columnType;
    }

    public static PgType of(ColumnType type) {
        return first(known -> known.columnType == type).orElseThrow();
    }

    /** What a parameter is sent as, if its place implies this. */
    public static PgType of(ColumnType type, Flavour flavour) {
        return flavour == Flavour.DATE ? DATE : flavour == Flavour.INTERVAL ? INTERVAL : of(type);
    }

    /** What a column is sent as. A client would move a date or a local time to its own zone, if it came as an instant. */
    public static PgType ofResult(ColumnType type, Flavour flavour) {
        return flavour == Flavour.DATE ? DATE : flavour == Flavour.LOCAL ? TIMESTAMP : of(type);
    }

    public static PgType withOid(int oid) {
        return first(known -> known.oid == oid)
                .orElseThrow(() -> SqlState.FEATURE_NOT_SUPPORTED.because(
                        "a parameter must be a number, a boolean, text or a time, and not of the type with OID "
                                + oid));
    }

    /** As {@code pg_type} has it. */
    public String catalogName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** As {@code format_type} gives it. */
    public String sqlName() {
        return switch (this) {
            case INT8 -> "bigint";
            case INT4 -> "integer";
            case INT2 -> "smallint";
            case FLOAT8 -> "double precision";
            case FLOAT4 -> "real";
            case BOOL -> "boolean";
            case TIMESTAMPTZ -> "timestamp with time zone";
            case TIMESTAMP -> "timestamp without time zone";
            case VARCHAR -> "character varying";
            case BPCHAR -> "character";
            default -> catalogName();
        };
    }

    public Flavour flavour() {
        return switch (this) {
            case TIMESTAMP -> Flavour.LOCAL;
            case DATE -> Flavour.DATE;
            case INTERVAL -> Flavour.INTERVAL;
            case NUMERIC -> Flavour.NUMERIC;
            case INT8 -> Flavour.WIDE;
            default -> Flavour.PLAIN;
        };
    }

    public int oid() {
        return oid;
    }

    /** The length of the binary form, or -1 if it varies. */
    public int bytes() {
        return bytes;
    }

    ColumnType columnType() {
        return columnType;
    }

    private static Optional<PgType> first(Predicate<PgType> wanted) {
        return Stream.of(values()).filter(wanted).findFirst();
    }
}
