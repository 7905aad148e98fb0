package dev.millrace.server.postgres.wire;

import dev.millrace.records.MillraceException;

/** The SQLSTATE codes that clients get, under PostgreSQL's names for them. */
public enum SqlState {
    SUCCESSFUL_COMPLETION("00000"),
    PROTOCOL_VIOLATION("08P01"),
    FEATURE_NOT_SUPPORTED("0A000"),
    /** Drivers know it by the routine that reports it, and then prepare the statement again. */
    CACHED_PLAN_CHANGED("0A000"),
    DATETIME_FIELD_OVERFLOW("22008"),
    CHARACTER_NOT_IN_REPERTOIRE("22021"),
    INVALID_PARAMETER_VALUE("22023"),
    INVALID_TEXT_REPRESENTATION("22P02"),
    INVALID_BINARY_REPRESENTATION("22P03"),
    READ_ONLY_SQL_TRANSACTION("25006"),
    NO_ACTIVE_SQL_TRANSACTION("25P01"),
    IN_FAILED_SQL_TRANSACTION("25P02"),
    INVALID_SQL_STATEMENT_NAME("26000"),
    INVALID_AUTHORIZATION_SPECIFICATION("28000"),
    INVALID_PASSWORD("28P01"),
    INVALID_CURSOR_NAME("34000"),
    INVALID_SAVEPOINT_SPECIFICATION("3B001"),
    STATEMENT_COMPLETION_UNKNOWN("40003"),
    INSUFFICIENT_PRIVILEGE("42501"),
    SYNTAX_ERROR("42601"),
    UNDEFINED_COLUMN("42703"),
    UNDEFINED_OBJECT("42704"),
    DUPLICATE_OBJECT("42710"),
    WRONG_OBJECT_TYPE("42809"),
    UNDEFINED_FUNCTION("42883"),
    UNDEFINED_TABLE("42P01"),
    UNDEFINED_PARAMETER("42P02"),
    DUPLICATE_CURSOR("42P03"),
    DUPLICATE_PREPARED_STATEMENT("42P05"),
    INSUFFICIENT_RESOURCES("53000"),
    DISK_FULL("53100"),
    OUT_OF_MEMORY("53200"),
    TOO_MANY_CONNECTIONS("53300"),
    PROGRAM_LIMIT_EXCEEDED("54000"),
    OBJECT_NOT_IN_PREREQUISITE_STATE("55000"),
    QUERY_CANCELED("57014"),
    CANNOT_CONNECT_NOW("57P03"),
    IDLE_SESSION_TIMEOUT("57P05"),
    SNAPSHOT_TOO_OLD("72000"),
    INTERNAL_ERROR("XX000"),
    DATA_CORRUPTED("XX001");

    private final String code;

    SqlState(String code) {
        this.code = code;
    }

    public String code() {
        return code;
    }

    public PgException because(String message) {
        return new PgException(this, message);
    }

    static SqlState of(MillraceException error) {
        return switch (error.code()) {
            case BAD_SQL -> ofBadSql(error.getMessage());
            case UNKNOWN_STREAM, UNKNOWN_QUERY, UNKNOWN_SINK -> UNDEFINED_TABLE;
            case NAME_IN_USE -> DUPLICATE_OBJECT;
            case FORBIDDEN -> INSUFFICIENT_PRIVILEGE;
            case UNAUTHENTICATED -> INVALID_PASSWORD;
            case PAST_RETENTION -> SNAPSHOT_TOO_OLD;
            case LIMIT_EXCEEDED -> PROGRAM_LIMIT_EXCEEDED;
            case OVERLOADED -> INSUFFICIENT_RESOURCES;
            case DISK_FULL -> DISK_FULL;
            case UNAVAILABLE -> CANNOT_CONNECT_NOW;
            case OUTCOME_UNKNOWN -> STATEMENT_COMPLETION_UNKNOWN;
            case INTERNAL -> INTERNAL_ERROR;
            case DATA_LOST -> DATA_CORRUPTED;
            default -> INVALID_PARAMETER_VALUE;
        };
    }

    /** The compiler has one code for all mistakes, so its wording is all there is to tell them apart. */
    private static SqlState ofBadSql(String message) {
        if (message.contains(": unknown column ")) {
            return UNDEFINED_COLUMN;
        } else if (message.contains(": unknown function ")) {
            return UNDEFINED_FUNCTION;
        }
        return message.contains(" is not supported") ? FEATURE_NOT_SUPPORTED : SYNTAX_ERROR;
    }
}
