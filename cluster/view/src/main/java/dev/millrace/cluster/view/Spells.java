package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import dev.millrace.engine.time.Landed;
import dev.millrace.engine.time.rules.Level9;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The spells in which the cluster held up one stream's rows: where they stopped its clock, and how far they are marked. */
public final class Spells {
    /**
     * Shards need each hold since the cut. Older ones serve backfills, and turn a slow subscriber's place into progress, which may err
     * towards reading more.
     */
    private static final int KEPT_HOLDS = 256;

    private static final int KEPT_MOVES = 4;

    private final Holds holds = new Holds();
    private final Holds marks = new Holds();
    private final Holds timerMarks = new Holds();
    private @Nullable Gap lastDelay;
    private Change.@Nullable HoldOwed owed;
    private Change.@Nullable StampedOnArrival stampedOnArrival;
    private long onTimeAt;

    /** Oldest first, from the last one before the cut. */
    private final Deque<Landed> landings = new ArrayDeque<>(0);

    private Lateness lateness = Lateness.NONE;

    /** The last few, oldest first. */
    private List<Change.MoveHeldBack> heldBack = List.of();

    /** To be read only. */
    public Holds holds() {
        return holds;
    }

    /** Where the newest hold will end, unless it is lengthened or cut. */
    public long heldUntil() {
        return Math.max(holds.lastUntil(), owed == null ? 0 : owed.until());
    }

    /** Whether the newest hold was cut short. */
    public boolean isHoldCut() {
        return owed != null && owed.isCut() && owed.until() == holds.lastUntil();
    }

    /** The stretches of {@link Change.WindowsMarked} and {@link Change.TimersMarked}. */
    public List<Holds.Hold> markedTimers() {
        return Stream.concat(marks.all().stream(), timerMarks.all().stream()).toList();
    }

    /** Earlier spells may have been joined, so a backfill could not tell them apart. */
    public long exactFrom() {
        return Stream.of(holds.all(), marks.all(), timerMarks.all())
                .filter(all -> all.size() >= KEPT_HOLDS)
                .mapToLong(all -> all.get(0).until())
                .reduce(0, Math::max);
    }

    public long timersMarkedBefore() {
        return Math.max(marks.lastUntil(), timerMarks.lastUntil());
    }

    /** See {@link Change.WindowsMarked}. It is 0 if none ever were. */
    public long markedBefore() {
        return marks.lastUntil();
    }

    /** The end of the {@link Change.WindowsMarked} that was in force at this time, or else the time itself. */
    long markedBefore(long time) {
        return marks.all().stream()
                .filter(spell -> spell.from() <= time)
                .mapToLong(Holds.Hold::until)
                .reduce(time, Math::max);
    }

    /** The end of the last {@link Change.RowsDelayed}, or 0. */
    public long delayedBefore() {
        return lastDelay == null ? 0 : lastDelay.to();
    }

    /** The start of the last {@link Change.RowsDelayed}, or 0. Each sign of a stall moves it, and the landing of a backlog does not. */
    public long stalledFrom() {
        return lastDelay == null ? 0 : lastDelay.from();
    }

    /** Null if the cluster has never stamped the stream's rows. */
    public Change.@Nullable StampedOnArrival stampedOnArrival() {
        return stampedOnArrival;
    }

    /** Whether a delay through this span moves rows on measured time too, since their stamps are times of arrival. */
    public boolean movesStampsIn(long from, long to) {
        return stampedOnArrival != null
                && stampedOnArrival.span().from() < to
                && from < stampedOnArrival.span().to();
    }

    /** Only for replaying a log of release 0.3.0. */
    public Lateness lateness() {
        return lateness;
    }

    /** The watermark of the last {@link Change.MoveHeldBack} by this time, if that is one of the last few. */
    public long unheldBy(long time) {
        long reached = 0;
        for (Change.MoveHeldBack move : heldBack) {
            reached = move.time() <= time ? move.watermark() : reached;
        }
        return reached;
    }

    @Nullable
    Gap lastDelay() {
        return lastDelay;
    }

    /** All that a shard may need, since no checkpoint has them. */
    public List<Landed> landings() {
        return List.copyOf(landings);
    }

    void apply(Change.DelaysLanded landed, long cutTime) {
        landings.add(landed.delays());
        while (landings.stream().skip(1).anyMatch(next -> next.at() <= cutTime)) {
            landings.remove();
        }
    }

    long onTimeAt() {
        return onTimeAt;
    }

    void apply(Change.HoldOwed change) {
        owed = change;
    }

    void apply(Change.StampedOnArrival change) {
        stampedOnArrival = change;
    }

    void apply(Change.RowOnTime row) {
        onTimeAt = row.time();
    }

    void apply(Change.LatenessChanged changed) {
        lateness = changed.lateness();
    }

    void apply(Change.MoveHeldBack move) {
        heldBack = Stream.concat(heldBack.stream().skip(heldBack.size() < KEPT_MOVES ? 0 : 1), Stream.of(move))
                .toList();
    }

    void apply(Change.RowsDelayed delayed) {
        lastDelay = delayed.span();
    }

    void apply(Change.WatermarkHeld held, long cutTime) {
        holds.add(held.hold());
        holds.joinOldest(cutTime, KEPT_HOLDS);
    }

    void apply(Change.WindowsMarked marked, ClusterView view) {
        add(marked.spell(), marks, view);
    }

    void apply(Change.TimersMarked marked, ClusterView view) {
        add(marked.spell(), timerMarks, view);
    }

    /** A spell is lengthened every second, by a change that begins inside it. */
    private static void add(Holds.Hold spell, Holds to, ClusterView view) {
        if (joinsMarksFrom(spell.from(), view)) {
            to.addJoining(spell);
        } else {
            to.add(spell);
        }
        to.joinOldest(view.spellsNeededFrom(), KEPT_HOLDS);
    }

    /** It goes by the mark's own time, so that a snapshot restores what the ticks made. */
    private static boolean joinsMarksFrom(long time, ClusterView view) {
        return view.follows(Level9.MARKS_ARE_JOINED) && time > view.rulesChangedAt(Level9.MARKS_ARE_JOINED);
    }

    List<Change> toChanges(int streamId) {
        List<Change> changes = new ArrayList<>();
        holds.all().forEach(hold -> changes.add(new Change.WatermarkHeld(streamId, hold)));
        marks.all().forEach(spell -> changes.add(new Change.WindowsMarked(streamId, spell.from(), spell.until())));
        timerMarks.all().forEach(spell -> changes.add(new Change.TimersMarked(streamId, spell)));
        if (lastDelay != null) {
            changes.add(new Change.RowsDelayed(streamId, lastDelay));
        }
        if (owed != null) {
            changes.add(owed);
        }
        if (stampedOnArrival != null) {
            changes.add(stampedOnArrival);
        }
        if (onTimeAt > 0) {
            changes.add(new Change.RowOnTime(streamId, onTimeAt));
        }
        if (!lateness.equals(Lateness.NONE)) {
            changes.add(new Change.LatenessChanged(streamId, lateness));
        }
        changes.addAll(heldBack);
        landings.forEach(delays -> changes.add(new Change.DelaysLanded(streamId, delays)));
        return changes;
    }
}
