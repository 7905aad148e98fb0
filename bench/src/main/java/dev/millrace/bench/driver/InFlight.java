package dev.millrace.bench.driver;

import dev.millrace.bench.workload.Load;
import dev.millrace.bench.workload.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Bounds what the driver has sent and not heard back about, and so its memory and connections. Other due requests wait
 * here in order, not yet made, and keep their due times. Only a cluster that is far past the bound on delay gets there.
 */
public final class InFlight {
    /** What 1,000 producers send in 300 ms. */
    private static final int MOST_REQUESTS = 6000;

    private final long mostRows;
    private final Deque<Request> waiting = new ArrayDeque<>();
    private final Set<Request> sent = new HashSet<>();
    private long rows;

    public InFlight(Load load) {
        mostRows = Math.max(1 << 20, load.peakRate() / 2);
    }

    /** Returns the requests to send now. */
    public synchronized List<Request> onDue(List<Request> due) {
        waiting.addAll(due);
        return admit();
    }

    /** Returns the requests to send now. */
    public synchronized List<Request> onAnswered(Request request) {
        sent.remove(request);
        rows -= request.rows();
        return admit();
    }

    public synchronized LongStream unansweredDueTimes() {
        return Arrays.stream(Stream.concat(sent.stream(), waiting.stream())
                .mapToLong(Request::dueMs)
                .toArray());
    }

    private List<Request> admit() {
        List<Request> admitted = new ArrayList<>();
        while (!waiting.isEmpty() && sent.size() < MOST_REQUESTS && rows < mostRows) {
            Request request = waiting.remove();
            sent.add(request);
            rows += request.rows();
            admitted.add(request);
        }
        return admitted;
    }
}
