package dev.millrace.sql.syntax;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import org.antlr.v4.runtime.Token;

/** Errors that name their place in the request. Lines and columns count from 1. */
public final class SqlErrors {
    private static final int MAX_QUOTED_CHARS = 60;

    private SqlErrors() {}

    public static MillraceException at(Token place, ErrorCode code, String cause) {
        return new MillraceException(
                code, "line " + place.getLine() + ", column " + (place.getCharPositionInLine() + 1) + ": " + cause);
    }

    public static MillraceException bad(Token place, String cause) {
        return at(place, ErrorCode.BAD_SQL, cause);
    }

    public static MillraceException unfitForRead(Token place, String what) {
        return bad(place, what + " is not supported in reading results; a standing query can join and combine");
    }

    public static MillraceException pastLimit(Token place, long limit, String counted) {
        return at(place, ErrorCode.LIMIT_EXCEEDED, "over the limit of " + limit + " " + counted);
    }

    public static MillraceException tooDeep(Token place) {
        return pastLimit(place, Limits.EXPRESSION_DEPTH, "nested operators");
    }

    /** The user's text, cut short if it is long. */
    public static String quote(String text) {
        String shown = text.codePointCount(0, text.length()) > MAX_QUOTED_CHARS
                ? text.substring(0, text.offsetByCodePoints(0, MAX_QUOTED_CHARS)) + "..."
                : text;
        return shown.startsWith("'") ? shown : "'" + shown + "'";
    }
}
