package dev.millrace.bench.driver;

import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.workload.Request;
import dev.millrace.bench.workload.Schedule;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Bounds what each producer has sent and not heard back about, and so the driver's memory and connections. A producer's other due requests
 * wait here in order, not yet made, and keep their due times. Only a cluster that is past the bound on delay gets there.
 */
public final class InFlight {
    private final List<Gateway> byProducer;

    public InFlight(Schedule schedule) {
        byProducer = IntStream.range(0, schedule.load().producers())
                .mapToObj(producer -> new Gateway(schedule.mostRequestsIn(Delays.BOUND_MS, producer)))
                .toList();
    }

    /** Takes the requests of one producer's beat, and returns those to send now. */
    public List<Request> onDue(List<Request> beat) {
        return beat.isEmpty() ? beat : byProducer.get(beat.get(0).producer()).onDue(beat);
    }

    /** Returns the requests to send now. */
    public List<Request> onAnswered(Request request) {
        return byProducer.get(request.producer()).onAnswered(request);
    }

    public LongStream unansweredDueTimes() {
        return byProducer.stream().flatMapToLong(gateway -> Arrays.stream(gateway.dueTimes()));
    }

    int mostRequests(int producer) {
        return byProducer.get(producer).mostRequests;
    }

    private static final class Gateway {
        private final int mostRequests;
        private final Deque<Request> waiting = new ArrayDeque<>();
        private final Deque<Request> sent = new ArrayDeque<>();

        Gateway(int mostRequests) {
            this.mostRequests = mostRequests;
        }

        synchronized List<Request> onDue(List<Request> due) {
            waiting.addAll(due);
            return admit();
        }

        synchronized List<Request> onAnswered(Request request) {
            sent.remove(request);
            return admit();
        }

        synchronized long[] dueTimes() {
            return Stream.concat(sent.stream(), waiting.stream())
                    .mapToLong(Request::dueMs)
                    .toArray();
        }

        private List<Request> admit() {
            List<Request> admitted = new ArrayList<>(0);
            while (!waiting.isEmpty() && sent.size() < mostRequests) {
                Request request = waiting.remove();
                sent.add(request);
                admitted.add(request);
            }
            return admitted;
        }
    }
}
