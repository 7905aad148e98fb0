package dev.millrace.server.http;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import org.jspecify.annotations.Nullable;

/** An error as clients see it: a reply's body, or a line of a stream. The query is named if only it has failed. */
record ErrorDocument(@Nullable String query, Detail error) {
    record Detail(String code, String message, boolean retryable, long retryAfterMs) {}

    static ErrorDocument of(@Nullable String query, MillraceException error) {
        ErrorCode code = error.code();
        return new ErrorDocument(
                query, new Detail(code.wireName(), error.getMessage(), code.retryable(), error.retryAfterMs()));
    }
}
