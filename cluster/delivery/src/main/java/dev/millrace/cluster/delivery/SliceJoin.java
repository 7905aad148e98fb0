package dev.millrace.cluster.delivery;

import dev.millrace.cluster.results.StoredWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Lays the slices of a query's windows end to end. A window goes out once every slice has passed it. */
final class SliceJoin {
    private static final long BYTES_PER_WINDOW = 128;
    private static final Comparator<StoredWindow> ORDER =
            Comparator.comparingLong(StoredWindow::place).thenComparingLong(StoredWindow::end);

    private static final class Waiting {
        final ArrayDeque<StoredWindow> windows = new ArrayDeque<>();
        long bytes;
    }

    private final Track track;
    private final Allowance allowance;

    /** In order of key. */
    private final Map<Strand, Waiting> slices = new LinkedHashMap<>();

    /** Of all slices. A quiet query's slices move far more often than they give a window. */
    private long waitingBytes;

    SliceJoin(Track track, Allowance allowance) {
        this.track = track;
        this.allowance = allowance;
    }

    void include(Strand slice) {
        slices.put(slice, new Waiting());
    }

    void add(Strand slice, StoredWindow window) {
        StoredWindow kept = allowance.fit(window);
        Waiting waiting = Objects.requireNonNull(slices.get(slice));
        waiting.windows.add(kept);
        count(waiting, bytesOf(kept));
    }

    /** The slowest slice has nothing waiting, so it is never held. */
    boolean isFarAhead(Strand slice) {
        Waiting waiting = Objects.requireNonNull(slices.get(slice));
        return waiting.windows.size() > 1 && waiting.bytes >= allowance.bytes() / slices.size();
    }

    /** Sends the windows that are whole. */
    void release() {
        if (waitingBytes == 0) {
            return;
        }
        long through = slices.keySet().stream().mapToLong(Strand::through).min().orElseThrow();
        boolean released = false;
        for (StoredWindow next = earliest();
                next != null && (next.place() <= through || isPassedByAll(next));
                next = earliest()) {
            track.send(takeLevelWith(next));
            released = true;
        }
        if (released) {
            slices.keySet().forEach(Strand::resume);
        }
    }

    void discard() {
        slices.values().forEach(waiting -> count(waiting, -waiting.bytes));
    }

    private boolean isPassedByAll(StoredWindow window) {
        return slices.keySet().stream().allMatch(slice -> slice.hasPassed(window));
    }

    private @Nullable StoredWindow earliest() {
        return slices.values().stream()
                .map(waiting -> waiting.windows.peek())
                .filter(Objects::nonNull)
                .min(ORDER)
                .orElse(null);
    }

    private List<WindowPart> takeLevelWith(StoredWindow next) {
        List<WindowPart> parts = new ArrayList<>();
        slices.forEach((slice, waiting) -> {
            StoredWindow first = waiting.windows.peek();
            if (first != null && ORDER.compare(first, next) == 0) {
                count(waiting, -bytesOf(waiting.windows.remove()));
                parts.add(new WindowPart(slice.stay().shard(), first));
            }
        });
        return parts;
    }

    private void count(Waiting waiting, long bytes) {
        waiting.bytes += bytes;
        waitingBytes += bytes;
        allowance.hold(bytes);
    }

    private static long bytesOf(StoredWindow window) {
        return BYTES_PER_WINDOW + window.body().length();
    }
}
