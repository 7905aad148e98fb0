package dev.millrace.cluster.view;

import dev.millrace.records.Notice;
import dev.millrace.records.ToldStretches;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What goes with a sink's position, so that a new attempt repeats nothing and starts nothing again. The log has it from the eighth edition.
 *
 * @param told what the receiver has acknowledged
 * @param telling the stretches in the parcel that follows the position
 * @param doubts the oldest first
 */
public record SinkNotes(
        ToldStretches told, List<Notice> telling, @Nullable RefreshPlace refresh, List<Doubt> doubts) {
    public static final SinkNotes NONE = new SinkNotes(ToldStretches.NONE, List.of(), null, List.of());

    /** Doubts that end within one such step are kept as one, so there are only a few. */
    private static final long DOUBT_STEP_MS = 15_000;

    /** A refresh that is under way. Alertmanager has been sent the keys whose hashes are below {@code nextHash}. */
    public record RefreshPlace(long begunAt, long nextHash) {}

    /**
     * Until the time, what the sink has posted from this cursor on may fire in Alertmanager, whatever is raised. Either a post was never
     * answered and could still arrive, or its raises were left to fire for their least time.
     */
    public record Doubt(long life, long after, long until) {}

    public SinkNotes withTelling(List<Notice> stretches) {
        return new SinkNotes(told, stretches, refresh, doubts);
    }

    /** Once the parcel has been acknowledged. */
    public SinkNotes received() {
        ToldStretches all = told;
        for (Notice stretch : telling) {
            all = all.plus(stretch);
        }
        return new SinkNotes(all, List.of(), refresh, doubts);
    }

    public SinkNotes withRefresh(@Nullable RefreshPlace place) {
        return new SinkNotes(told, telling, place, doubts);
    }

    public SinkNotes doubting(SinkPosition position, long now, long forMs) {
        long until = stepAfter(now + forMs);
        List<Doubt> open = new ArrayList<>(doubts);
        open.removeIf(doubt -> doubt.until() <= now);
        if (open.stream().noneMatch(doubt -> doubt.until() == until)) {
            open.add(new Doubt(position.life(), position.after(), until));
        }
        return new SinkNotes(told, telling, refresh, List.copyOf(open));
    }

    /** The doubt, which covers all later ones, then lasts at least until that time. */
    public SinkNotes renewing(Doubt doubt, long until) {
        List<Doubt> open = new ArrayList<>(doubts.subList(0, doubts.indexOf(doubt)));
        open.add(new Doubt(doubt.life(), doubt.after(), stepAfter(until)));
        return new SinkNotes(told, telling, refresh, List.copyOf(open));
    }

    private static long stepAfter(long time) {
        return (time / DOUBT_STEP_MS + 1) * DOUBT_STEP_MS;
    }

    public Optional<Doubt> oldestDoubt(long now) {
        return doubts.stream().filter(doubt -> doubt.until() > now).findFirst();
    }
}
