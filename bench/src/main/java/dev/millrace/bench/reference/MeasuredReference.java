package dev.millrace.bench.reference;

import dev.millrace.bench.workload.MeasuredQuery;
import dev.millrace.bench.workload.ReadingGenerator;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * The storm's reference for one region's {@link MeasuredQuery}s of one slide, which began before the load. A request's records all have its due
 * time for a stamp. So the windows are those on arrival, had each request that is not too late been accepted just when it was due.
 */
public final class MeasuredReference implements Reference {
    private final Map<Integer, MeasuredQuery> queries = new HashMap<>();
    private final RegionReference onTime;
    private final long startedAt;
    private final int slideMs;
    private final int waitMs;
    private final PriorityQueue<AcceptedRequest> open =
            new PriorityQueue<>(Comparator.comparingLong(AcceptedRequest::acceptedAt));

    /** The stamps of the requests that were sent on time, and left out. */
    private final NavigableSet<Long> missed = new TreeSet<>();

    public MeasuredReference(
            int region,
            List<LiveQuery> measured,
            ReadingGenerator generator,
            long startedAt,
            Consumer<ExpectedWindow> out) {
        this.startedAt = startedAt;
        slideMs = measured.get(0).query().slideMs();
        waitMs = measured.get(0).query().waitMs();
        measured.forEach(live -> queries.put(live.query().id(), (MeasuredQuery) live.query()));
        List<LiveQuery> onArrival = measured.stream()
                .map(live -> new LiveQuery(((MeasuredQuery) live.query()).onArrival(), live.startsAt(), live.endsAt()))
                .toList();
        onTime = new RegionReference(region, onArrival, generator, window -> out.accept(asMeasured(window)));
    }

    private ExpectedWindow asMeasured(ExpectedWindow window) {
        MeasuredQuery query = Objects.requireNonNull(queries.get(window.query().id()));
        boolean lacksSome = !missed.subSet(window.end() - query.onArrival().sizeMs(), window.end())
                .isEmpty();
        return new ExpectedWindow(query, window.end(), window.digest(), window.rows(), List.of(), lacksSome);
    }

    @Override
    public void add(AcceptedRequest accepted) {
        long closedThrough = Math.floorDiv(accepted.clock() - waitMs, slideMs) * slideMs;
        long stamp = startedAt + accepted.request().dueMs();
        if (stamp >= closedThrough) {
            open.add(new AcceptedRequest(accepted.request(), stamp, accepted.firstOffset()));
        } else if (accepted.sentOnTime()) {
            missed.add(stamp);
        }
        finish(closedThrough);
    }

    /** Only a request says how far the watermark has come, since it may be held. */
    @Override
    public void advanceTo(long time) {}

    @Override
    public void finish(long time) {
        while (!open.isEmpty() && open.element().acceptedAt() < time) {
            onTime.add(open.remove());
        }
        onTime.advanceTo(time);
    }
}
