package dev.millrace.simulator.check;

import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Logged;
import dev.millrace.simulator.history.Request;
import dev.millrace.simulator.history.Row;
import dev.millrace.simulator.history.StreamSpec;
import java.util.HashMap;
import java.util.Map;

/** An acknowledged record is in the log once, where its reply said, and every reader sees the same log. */
final class Saved implements Promise {
    @Override
    public void check(History history, Reference reference) {
        history.requests.forEach(request -> checkReplies(request, reference.log(request.stream)));
        history.reads.forEach(read -> checkRead(read, reference.log(read.stream())));
        history.streams.forEach(stream -> checkLog(history, stream, reference.log(stream)));
        history.refusedCommits.forEach((staged, heardAt) -> checkRefusedCommit(staged, heardAt, history));
        for (History.Refusal refusal : history.refusals) {
            require(refusal.error().code() != ErrorCode.DATA_LOST, () -> "data is said to be lost: " + refusal);
            if (refusal.asked() instanceof History.Asked.Records asked
                    && refusal.error().code() == ErrorCode.PAST_RETENTION) {
                Logged record = reference.log(asked.stream()).get(asked.from());
                require(
                        record != null
                                && history.mayHaveExpired(
                                        record.acceptedAt(), asked.stream().retentionMs(), refusal.heardAt()),
                        () -> record + " was deleted early: " + refusal);
            }
        }
    }

    /** The voters must have told of a possible loss between the replacement's beginning and the refusal. */
    private void checkRefusedCommit(String staged, long heardAt, History history) {
        Long begunAt = history.streamStarts.get(staged);
        require(
                begunAt != null
                        && history.doubts.values().stream()
                                .anyMatch(toldAt -> begunAt <= toldAt && toldAt <= heardAt + history.clockLeadMs),
                () -> "rows of " + staged + " are said to be lost, but it began at " + begunAt + " and the doubts are "
                        + history.doubts);
    }

    private void checkReplies(Request request, Map<Long, Logged> log) {
        require(
                request.replies.stream()
                                .filter(reply -> !reply.ack().duplicate())
                                .count()
                        <= 1,
                () -> request + " was taken as new twice: " + request.replies);
        for (Request.Reply reply : request.replies) {
            require(reply.ack().accepted() == request.rows.size(), () -> request + " got " + reply);
            for (Logged record : Reference.placesOf(request, reply.ack())) {
                require(
                        record.equals(log.get(record.offset())),
                        () -> record + " was acknowledged, but so was " + log.get(record.offset()));
            }
        }
    }

    private void checkRead(History.Read read, Map<Long, Logged> log) {
        long next = read.from();
        for (Logged record : read.records()) {
            require(record.offset() <= next, () -> read.node() + " skipped records before " + record);
            require(
                    record.equals(log.get(record.offset())),
                    () -> read.node() + " read back " + record + " in place of " + log.get(record.offset()));
            next = record.offset() + 1;
        }
        require(next > read.from() || read.from() >= read.endOffset(), () -> "an empty page before the end: " + read);
        require(
                read.endOffset() <= log.size(),
                () -> read.node() + " counts " + read.endOffset() + " records, not " + log.size());
    }

    private void checkLog(History history, StreamSpec stream, Map<Long, Logged> log) {
        Map<Row, Request> unlogged = new HashMap<>();
        history.requests.stream()
                .filter(request -> request.stream.equals(stream))
                .forEach(request -> unlogged.put(request.rows.get(0), request));
        long offset = 0;
        long time = 0;
        while (offset < log.size()) {
            Logged first = log.get(offset);
            Request request = first == null ? null : unlogged.remove(first.row());
            if (first == null || request == null) {
                throw new Violation(
                        "Saved",
                        "offset " + offset + " of " + stream.name() + " is missing, repeated or was never sent: "
                                + first);
            }
            require(first.acceptedAt() >= time, () -> "accepted_at falls at " + first);
            for (Logged record : Reference.placesOf(request, new Ack(0, first.acceptedAt(), offset, false))) {
                require(record.equals(log.get(record.offset())), () -> request + " is not in the log whole");
            }
            time = first.acceptedAt();
            offset += request.rows.size();
        }
    }
}
