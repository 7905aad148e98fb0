package dev.millrace.cluster.access;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Futures;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.text.RejectedRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Finds or makes the stream for another's rejected rows. Its text is fixed, so a caller that may only ingest may do it. */
final class Companions {
    private Companions() {}

    static CompletableFuture<StreamInfo> rejectedOf(Backend node, Caller caller, Name stream, long retentionMs) {
        Name name = RejectedRows.companionOf(stream);
        return node.stream(name.key())
                .exceptionallyCompose(failure -> has(failure, ErrorCode.UNKNOWN_STREAM)
                        ? create(node, caller, name, retentionMs)
                        : CompletableFuture.failedFuture(failure))
                .thenApply(Companions::checked);
    }

    private static CompletableFuture<StreamInfo> create(Backend node, Caller caller, Name name, long retentionMs) {
        String columns = RejectedRows.SCHEMA.columns().stream()
                .map(column -> column.name().sql() + " " + column.type())
                .collect(Collectors.joining(", "));
        String statement = "CREATE STREAM " + name.sql() + " (" + columns + ") WITH (retention = '" + retentionMs
                + " milliseconds')";
        return node.sql(new Caller(caller.user(), caller.token(), List.of(Role.DEFINE)), statement, null)
                .exceptionally(failure -> {
                    if (has(failure, ErrorCode.OUTCOME_UNKNOWN)) {
                        throw new MillraceException(
                                ErrorCode.UNAVAILABLE, name.written() + " could not be created in time");
                    }
                    throw new CompletionException(Futures.causeOf(failure));
                })
                .thenCompose(created -> node.stream(name.key()));
    }

    private static StreamInfo checked(StreamInfo companion) {
        if (!RejectedRows.fit(companion.schema())) {
            throw new MillraceException(
                    ErrorCode.NAME_IN_USE,
                    companion.name().written() + " is needed for rejected rows, so it must be a stream of"
                            + " (source VARCHAR, reason VARCHAR, content VARCHAR)");
        }
        return companion;
    }

    private static boolean has(Throwable failure, ErrorCode code) {
        return Futures.causeOf(failure) instanceof MillraceException refusal && refusal.code() == code;
    }
}
