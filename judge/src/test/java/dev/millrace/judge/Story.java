package dev.millrace.judge;

import dev.millrace.judge.Finding.Clause;
import dev.millrace.judge.Request.Outcome;
import dev.millrace.judge.Request.Try;
import dev.millrace.judge.StreamRule.Watermark;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A history of one stream with a delay of 2 s, and one query with windows of a second. */
final class Story {
    private static final long ORDINARY_MS = 500;
    private static final long QUICK_MS = 10;
    private static final long END = 1_000_000_000;

    final Feed feed;
    final List<Fault> faults = new ArrayList<>();

    private final StreamRule stream;
    private final List<Request> requests = new ArrayList<>();

    Story(Query.Form form, Watermark watermark) {
        stream = new StreamRule("s", watermark, 2000);
        long size = form == Query.Form.SILENCE ? 3000 : 1000;
        feed = new Feed("reader", new Query("q", "s", form, size, 1000, form == Query.Form.MEASURED, 0), 0);
    }

    static Try taken(String node, long sentAt) {
        return taken(node, sentAt, sentAt + QUICK_MS);
    }

    static Try taken(String node, long sentAt, long endedAt) {
        return new Try(node, sentAt, endedAt, Outcome.ACCEPTED);
    }

    static Try unanswered(String node, long sentAt, long endedAt) {
        return new Try(node, sentAt, endedAt, Outcome.UNANSWERED);
    }

    static Try refused(String node, long sentAt) {
        return new Try(node, sentAt, sentAt + QUICK_MS, Outcome.REFUSED);
    }

    /** Its one row is made as it is first sent. */
    String send(@Nullable String producer, Try... tries) {
        return sendMadeAt(tries[0].sentAt(), producer, tries);
    }

    /** It lands as its last try ends. */
    String sendMadeAt(long madeAt, @Nullable String producer, Try... tries) {
        String id = "r" + requests.size();
        long acceptedAt = tries[tries.length - 1].endedAt();
        requests.add(new Request(
                id, "s", "meter", producer, requests.size(), madeAt, List.of(madeAt), List.of(tries), acceptedAt));
        return id;
    }

    /** A request that is taken at once, and counts in its window. */
    void sendSound(@Nullable String producer, String node, long sentAt) {
        feed.addWindow(sentAt / 1000 * 1000 + 1000, false, Map.of(send(producer, taken(node, sentAt)), 1L));
    }

    /** Lines with other rows, for the windows that end from one of these times through the other. */
    void addWindows(long firstEnd, long lastEnd, boolean gap) {
        LongStream.iterate(firstEnd, end -> end <= lastEnd, end -> end + 1000)
                .forEach(end -> feed.addWindow(end, gap, Map.of()));
    }

    Verdict verdictSoFar() {
        return Judge.of(new Recording(ORDINARY_MS, List.of(stream), requests, faults, List.of(feed)));
    }

    /** Where the clause is broken, once the subscriber has heard everything. */
    List<Long> found(Clause clause) {
        feed.addProgress(END, END);
        return verdictSoFar().findings().stream()
                .filter(finding -> finding.clause() == clause)
                .map(Finding::at)
                .sorted()
                .toList();
    }
}
