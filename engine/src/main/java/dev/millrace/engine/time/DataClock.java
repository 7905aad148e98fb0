package dev.millrace.engine.time;

import dev.millrace.engine.time.StampSummary.Run;
import dev.millrace.records.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A watermark that follows a stream's data, and that one wrong clock cannot carry off.
 *
 * <p>It trails the newest stamp that it <em>believes</em>, and never passes the log's clock. Rows that it does not believe wait in their
 * windows, and move nothing.
 *
 * <ul>
 *   <li>A step that suits the stream's {@link Habits} is believed at once.
 *   <li>An unusual one within the longest jump is believed once enough rows back it, or the stream falls quiet. See {@link Outliers}.
 *   <li>A longer jump is believed once {@value #WITNESSES} rows on end have made it, as they do after a hole in the history. A sparse stream
 *       needs only three, which themselves cover more than the longest jump.
 * </ul>
 *
 * <p>For each tick: judge its rows by {@link #watermark}, {@link #observe} each of its requests, then {@link #tick}.
 */
public final class DataClock {
    static final int WITNESSES = 100;
    static final int SPARSE_WITNESSES = 3;
    private static final long NOTHING = -1;
    private static final long HELD_SLACK_MS = 10_000;

    public record Saved(long watermark, long newest, int jumpedRows, long jumpedTo) {}

    /** What {@link Edition#THIRD} adds. */
    public record Learnt(Habits.Saved habits, Outliers outliers, int rises, long risenTo) {}

    private final Watermark rule;
    private long watermark;
    private long newest = NOTHING;

    /** The latest rows that were all too far ahead to believe, and how far at least. */
    private int jumpedRows;

    private long jumpedTo;

    /** How many of their requests on end were each further on than the last, and how far the last was. */
    private int rises;

    private long risenTo;

    /** Null under the rules before {@link Edition#THIRD}, which believe any stamp within the longest jump. */
    private @Nullable Habits habits = new Habits();

    private Outliers outliers = Outliers.NONE;

    public DataClock(Watermark rule) {
        this.rule = rule;
    }

    /** With nothing learnt, it follows the old rules until {@link #beginToLearn}. */
    public DataClock(Watermark rule, Saved saved, @Nullable Learnt learnt) {
        this(rule);
        watermark = saved.watermark;
        newest = saved.newest;
        jumpedRows = saved.jumpedRows;
        jumpedTo = saved.jumpedTo;
        habits = learnt == null ? null : new Habits(learnt.habits);
        if (learnt != null) {
            outliers = learnt.outliers;
            rises = learnt.rises;
            risenTo = learnt.risenTo;
        }
    }

    public static DataClock underOldRules(Watermark rule) {
        return new DataClock(rule, new DataClock(rule).save(), null);
    }

    public void beginToLearn() {
        habits = new Habits();
    }

    public long watermark() {
        return watermark;
    }

    public boolean believes(long stamp) {
        return stamp <= newest;
    }

    /** A query that starts now has missed no believed row of a window that starts at or after this, nor one that may soon be believed. */
    public long completeFrom() {
        return Math.max(newest, outliers.awaitLull() ? outliers.most() : NOTHING) + 1;
    }

    /** The time is that of the clock which {@link #tick} is given. */
    public void observe(StampSummary summary, long now) {
        observe(summary, now, true);
    }

    /** With {@code chains}, a jump may be measured from rows that await belief, as it is from {@link Edition#SIXTH}. */
    public void observe(StampSummary summary, long now, boolean chains) {
        observe(summary, now, chains, false);
    }

    /** No number of rows backs a jump that {@code isContradicted}. They are kept for {@link #believeBacked}. */
    public void observe(StampSummary summary, long now, boolean chains, boolean isContradicted) {
        StampSummary request = summary.weighed();
        if (request.runs().isEmpty()) {
            return;
        }
        if (habits != null) {
            habits.noteRequest(now);
        }
        if (newest == NOTHING) {
            newest = request.largestRun().from();
        }
        follow(request, chains ? outliers.reach() : NOTHING, isContradicted);
        long median = request.tailMedian();
        if (median > Math.max(newest, chains ? outliers.reach() : NOTHING) + longestJumpMs()) {
            witness(request, isContradicted);
        } else if (median >= watermark) {
            jumpedRows = 0;
        }
    }

    /** Whether some rows have made a jump that is neither believed nor refuted. */
    public boolean hasJump() {
        return outliers.rows() > 0 || jumpedRows > 0;
    }

    /** Once nothing contradicts the jumps that have been made. Rows that have taken the stream forward meanwhile have refuted them. */
    public void believeBacked() {
        if (outliers.rows() > 0 && outliers.areBackedBy(0)) {
            newest = Math.max(newest, outliers.most());
            outliers = Outliers.NONE;
        }
        if (jumpedRows >= WITNESSES) {
            newest = Math.max(newest, jumpedTo);
            jumpedRows = 0;
            outliers = Outliers.NONE;
        }
    }

    /** Before each request. The time since the one before says nothing of the stream's pace if the cluster has stalled since. */
    public void skipIntervalOver(long stalledAt, long now) {
        if (habits != null) {
            habits.skipIntervalOver(stalledAt, now);
        }
    }

    /** For each tick in which the cluster is delaying the stream's rows. */
    public void noteDelay(long now) {
        if (habits != null && outliers.awaitLull()) {
            habits.noteDelay(now);
        }
    }

    /** Returns whether the watermark moved. */
    public boolean tick(long acceptedAt) {
        return tick(acceptedAt, Long.MAX_VALUE);
    }

    /** As if no stamp after {@code ceiling} had come yet. */
    public boolean tick(long acceptedAt, long ceiling) {
        if (habits != null && outliers.awaitLull() && acceptedAt >= habits.lullAt()) {
            newest = Math.max(newest, outliers.most());
            outliers = Outliers.NONE;
        }
        return moveTo(Math.min(newest, Math.min(acceptedAt, ceiling)));
    }

    /**
     * In place of {@link #tick}, while rows that were sent since {@code heldAt} may be waiting. Live data gains on those by no more than
     * the time that passes, and a step or two. Data that runs faster is a backfill, whose windows must not all stay open.
     */
    public boolean tickHeld(long heldAt, long now, long ceiling) {
        long leadMs = now - heldAt + HELD_SLACK_MS + (habits == null ? 0 : 2 * habits.stride());
        return moveTo(Math.min(newest - leadMs, Math.min(heldAt, ceiling)));
    }

    /** Where {@link #tick} would take the watermark, short of believing more. */
    public long unheldAt(long now) {
        return rule.behind(Math.min(newest, now));
    }

    private boolean moveTo(long stamp) {
        long before = watermark;
        watermark = Math.max(watermark, rule.behind(stamp));
        return watermark > before;
    }

    /** Whether later ticks can move the watermark with no more rows. */
    public boolean awaitsClock() {
        return rule.behind(newest) > watermark || outliers.awaitLull();
    }

    public Saved save() {
        return new Saved(watermark, newest, jumpedRows, jumpedTo);
    }

    public @Nullable Learnt learnt() {
        return habits == null ? null : new Learnt(habits.save(), outliers, rises, risenTo);
    }

    /** A stream whose steps are about as long as its {@code max_jump} must still be able to take one. */
    private long longestJumpMs() {
        return Math.max(rule.maxJumpMs(), habits == null ? 0 : 2 * habits.stride());
    }

    private void follow(StampSummary request, long awaited, boolean isContradicted) {
        List<Run> runs = request.runs();
        boolean alone = true;
        boolean advanced = false;
        int current = 0;
        for (int at = 0; at < runs.size() && runs.get(at).from() <= Math.max(newest, awaited) + longestJumpMs(); at++) {
            Run run = runs.get(at);
            if (isUnusual(run)) {
                weigh(current, advanced);
                current = 0;
                advanced = false;
                if (!isBacked(request, at, alone, isContradicted)) {
                    return;
                }
            }
            if (run.to() >= watermark) {
                alone = false;
                current += run.rows();
                advanced |= run.to() > newest;
                believe(run);
            }
        }
        weigh(current, advanced);
    }

    /** A step within the delay makes no current row late. */
    private boolean isUnusual(Run run) {
        return habits != null && habits.isUnusual(run.from() - newest - rule.delayMs());
    }

    private void weigh(int currentRows, boolean advanced) {
        if (habits != null && currentRows > 0) {
            outliers = outliers.after(currentRows, advanced);
        }
    }

    /** If the run and those just after it are too few to be believed, they join the outliers. */
    private boolean isBacked(StampSummary request, int at, boolean alone, boolean isContradicted) {
        Run run = request.runs().get(at);
        Run ahead = request.chainFrom(at, longestJumpMs());
        int rows = Math.min(ahead.rows(), request.tailRows());
        if (!isContradicted && outliers.rows() > 0 && outliers.least() < run.from() && outliers.areBackedBy(rows)) {
            // Each backs the earlier ones, but they say nothing for a later one.
            believe(new Run(outliers.least(), outliers.least(), outliers.rows()));
            outliers = outliers.beyond(newest);
        }
        if (!isUnusual(run) || (!isContradicted && outliers.areBackedBy(rows))) {
            outliers = Outliers.NONE;
            return true;
        }
        outliers = outliers.with(rows, run.to(), ahead.to(), alone);
        return false;
    }

    private void believe(Run run) {
        if (habits != null) {
            habits.noteRows(run.rows());
            if (run.from() > newest) {
                habits.noteSteps(run.from() - newest, 1);
            }
            if (run.to() > Math.max(newest, run.from())) {
                habits.noteSteps((run.to() - run.from()) / (run.rows() - 1), run.rows() - 1);
            }
        }
        newest = Math.max(newest, run.to());
    }

    /** For a request that ends with rows beyond the longest jump. */
    private void witness(StampSummary request, boolean isContradicted) {
        long median = request.tailMedian();
        long previous = risenTo;
        rises = jumpedRows > 0 && median > previous ? rises + 1 : 1;
        risenTo = median;
        jumpedTo = jumpedRows == 0 ? median : Math.min(jumpedTo, median);
        jumpedRows += request.tailRows();
        if (isContradicted) {
            return;
        } else if (jumpedRows >= WITNESSES) {
            newest = Math.max(newest, jumpedTo);
        } else if (habits != null && rises >= SPARSE_WITNESSES && median - jumpedTo > rule.maxJumpMs()) {
            newest = Math.max(newest, previous);
            habits.noteSteps(Math.min(median - previous, previous - jumpedTo), SPARSE_WITNESSES);
        } else if (longestJumpMs() > rule.maxJumpMs() && request.isOneLongRun(rule.maxJumpMs())) {
            newest = median;
        } else {
            return;
        }
        jumpedRows = 0;
        outliers = Outliers.NONE;
        follow(request, NOTHING, false);
    }
}
