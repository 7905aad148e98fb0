package dev.millrace.simulator.check;

import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Logged;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Row;
import java.util.Set;
import java.util.stream.Collectors;

/** What was refused is not in the log, and a good request is refused for good only where the HTTP API says so. */
final class RefusedNotDropped implements Promise {
    @Override
    public void check(History history, Reference reference) {
        Set<Row> logged = history.streams.stream()
                .flatMap(stream -> reference.log(stream).values().stream())
                .map(Logged::row)
                .collect(Collectors.toSet());
        for (Request request : history.requests) {
            require(
                    request.possiblyApplied > 0 || !logged.contains(request.rows.get(0)),
                    () -> request + " was refused every time, and is in the log");
        }
        for (History.Refusal refusal : history.refusals) {
            ErrorCode code = refusal.error().code();
            if (refusal.asked() instanceof History.Asked.Ingest ingest) {
                boolean allowed = ingest.request().number == null
                        ? code == ErrorCode.OUTCOME_UNKNOWN
                        : code == ErrorCode.SEQUENCE_TOO_OLD && ingest.stale();
                require(allowed, refusal::toString);
            } else if (refusal.asked() instanceof History.Asked.Sql sql) {
                require(code == ErrorCode.OUTCOME_UNKNOWN && !sql.numbered(), refusal::toString);
            }
        }
    }
}
