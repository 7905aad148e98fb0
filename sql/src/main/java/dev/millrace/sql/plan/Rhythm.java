package dev.millrace.sql.plan;

import dev.millrace.records.ColumnType;
import dev.millrace.records.Limits;
import dev.millrace.records.Watermark;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * When a key that goes on reporting has a row in some results, and so what a window without one says of it.
 *
 * @param windows those in which its rows can come. Their size is the time that a row speaks for
 * @param grid the windows of a reader that has none of its own
 * @param stampColumn for {@link Kind#RECORDS}, the column that has each row's exact time, or {@link #NO_STAMP}
 */
public record Rhythm(Kind kind, Cadence windows, Cadence grid, int stampColumn) {
    public static final int NO_STAMP = -1;

    private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);

    public enum Kind {
        /** It has one in each window. */
        WINDOWS,
        /** Its rows come at any time, and each stands until the next: sorted records, sessions, matches or an alarm's changes. */
        RECORDS,
        /** It has one in some windows and never in the others, and nothing says in which. */
        UNEVEN,
        /** It has one in each window, or else its rows come at any time. */
        MIXED
    }

    static Rhythm of(Kind kind, Cadence windows, int stampColumn) {
        return new Rhythm(kind, windows.asRead(), windows.asRead().overResults(), stampColumn);
    }

    /** @param read that of its stream, if it is derived */
    static Rhythm of(QueryPlan plan, @Nullable Rhythm read) {
        Cadence own = Cadence.of(plan);
        if (own.isOfRecords() || !(plan.source() instanceof QueryPlan.Windowed source)) {
            return of(Kind.WINDOWS, own, NO_STAMP);
        } else if (plan instanceof QueryPlan.Alarm alarm) {
            boolean isExact = alarm.rule() instanceof AlarmRule.OnRows;
            return of(Kind.RECORDS, own, isExact ? alarm.rule().keyCount() + 1 : NO_STAMP);
        } else if (plan instanceof QueryPlan.Matches) {
            return of(Kind.RECORDS, own, NO_STAMP);
        } else if (plan instanceof QueryPlan.Sequence sequence
                && sequence.addition() instanceof QueryPlan.Sequence.Sessions) {
            return of(Kind.RECORDS, own, sequence.resultTypes().size() - 1);
        } else if (read == null) {
            Watermark watermark = own.timing().watermark();
            return watermark != null && givesRecords(plan, source, watermark)
                    ? of(Kind.RECORDS, own, outputOf(source, watermark.column()))
                    : of(Kind.WINDOWS, own, NO_STAMP);
        } else if (plan instanceof QueryPlan.Sequence || own.equals(read.grid)) {
            return read.stampedIn(outputOf(source, read.stampColumn));
        }
        boolean leavesSomeEmpty = read.kind != Kind.RECORDS && own.sizeMs() < read.windows.slideMs();
        return of(leavesSomeEmpty ? Kind.UNEVEN : Kind.WINDOWS, own, NO_STAMP);
    }

    /** @param grid that of the whole union */
    static Rhythm ofUnion(List<Rhythm> branches, Cadence grid) {
        Rhythm first = branches.get(0);
        if (branches.stream().allMatch(branch -> branch.kind == Kind.RECORDS)) {
            boolean sameStamps = branches.stream().allMatch(branch -> branch.stampColumn == first.stampColumn);
            return branches.size() == 1 ? first : of(Kind.RECORDS, grid, sameStamps ? first.stampColumn : NO_STAMP);
        } else if (branches.stream().allMatch(branch -> branch.kind == first.kind && branch.endsLike(first))) {
            return branches.size() == 1 ? first : new Rhythm(first.kind, first.windows, grid, NO_STAMP);
        }
        Rhythm mixed = of(Kind.MIXED, grid, NO_STAMP);
        return branches.stream()
                        .allMatch(branch -> branch.kind == Kind.RECORDS
                                || (branch.kind != Kind.UNEVEN && branch.endsWherever(mixed)))
                ? mixed
                : of(Kind.UNEVEN, grid, NO_STAMP);
    }

    /** Of these rows once they are joined to the other's. Both count their columns in the joined row. */
    Rhythm joinedTo(Rhythm other, boolean isOuter) {
        Cadence common = commonEnds(other);
        if (isOuter) {
            return this;
        } else if (common == null || !isOfOneKind() || !other.isOfOneKind()) {
            return new Rhythm(Kind.UNEVEN, windows, grid, NO_STAMP);
        }
        Rhythm sparser = kind == Kind.WINDOWS || (stampColumn == NO_STAMP && other.kind == Kind.RECORDS) ? other : this;
        long sizeMs = Math.min(windows.sizeMs(), other.windows.sizeMs());
        return new Rhythm(
                sparser.kind, new Cadence(common.slideMs(), sizeMs, common.timing()), grid, sparser.stampColumn);
    }

    /** Whether a join with the other, which pairs only windows that end together, would leave some of either's time out of every pair. */
    boolean losesTimeBeside(Rhythm other) {
        if (endsLike(other)) {
            return false;
        }
        Cadence common = commonEnds(other);
        return common == null || Math.min(windows.sizeMs(), other.windows.sizeMs()) < common.slideMs();
    }

    /** Tumbling windows that end where those of both do. It is null if they never do, or not evenly. */
    public @Nullable Cadence commonEnds(Rhythm other) {
        Cadence one = windows.overResults();
        Cadence two = other.windows.overResults();
        if (hasEveryEndOf(two, one)) {
            return one;
        } else if (hasEveryEndOf(one, two)) {
            return two;
        } else if (!isEven(one) || !isEven(two)) {
            return null;
        }
        long slideMs = one.slideMs() / Cadence.commonGrain(one.slideMs(), two.slideMs()) * two.slideMs();
        Cadence longer = one.slideMs() < two.slideMs() ? two : one;
        Cadence shorter = one.slideMs() < two.slideMs() ? one : two;
        return slideMs > Limits.MAX_SIZE_MS
                ? null
                : LongStream.iterate(longer.timing().offsetMs(), end -> end < slideMs, end -> end + longer.slideMs())
                        .filter(end ->
                                end % shorter.slideMs() == shorter.timing().offsetMs())
                        .mapToObj(end -> new Cadence(slideMs, slideMs, new Timing(Watermark.DERIVED, end, null)))
                        .findFirst()
                        .orElse(null);
    }

    private boolean isOfOneKind() {
        return kind == Kind.WINDOWS || kind == Kind.RECORDS;
    }

    Rhythm stampedIn(int column) {
        return new Rhythm(kind, windows, grid, column);
    }

    boolean endsLike(Rhythm other) {
        return endsWherever(other) && other.endsWherever(this);
    }

    public boolean endsWherever(Rhythm other) {
        return hasEveryEndOf(windows.overResults(), other.windows.overResults());
    }

    private static boolean hasEveryEndOf(Cadence fine, Cadence coarse) {
        boolean keepsOffset = coarse.timing().isMonthly();
        return divides(fine, coarse) || divides(onPresentClock(fine, keepsOffset), onPresentClock(coarse, keepsOffset));
    }

    private static boolean divides(Cadence fine, Cadence coarse) {
        if (fine.equals(coarse) || fine.timing().isMonthly()) {
            return fine.equals(coarse);
        } else if (!Objects.equals(fine.timing().zone(), coarse.timing().zone())) {
            return coarse.grainMs() % fine.slideMs() == 0 && fine.grainMs() == fine.slideMs();
        }
        long stepMs = coarse.timing().isMonthly() ? DAY_MS : coarse.slideMs();
        return stepMs % fine.slideMs() == 0
                && coarse.timing().offsetMs() % fine.slideMs() == fine.timing().offsetMs();
    }

    /** Of tumbling windows. Two zones may keep one time but for an offset, and a zone that never shifts is only an offset. */
    private static Cadence onPresentClock(Cadence cadence, boolean keepsOffset) {
        Timing timing = cadence.timing();
        if (timing.zone() == null) {
            return cadence;
        }
        ZoneHistory zone = timing.zone().present();
        long offsetMs =
                Math.floorMod(timing.offsetMs() - TimeUnit.SECONDS.toMillis(zone.firstOffset()), cadence.slideMs());
        return new Cadence(
                cadence.slideMs(),
                cadence.sizeMs(),
                timing.isMonthly() || (keepsOffset && !zone.isFixed())
                        ? new Timing(timing.watermark(), timing.layout(), zone)
                        : new Timing(timing.watermark(), offsetMs, zone.isFixed() ? null : zone.fromZero()));
    }

    private static boolean isEven(Cadence cadence) {
        return cadence.timing().zone() == null && !cadence.timing().isMonthly();
    }

    /** As DISTINCT does with no window, and a sequence whose reader does not add its rows up. */
    private static boolean givesRecords(QueryPlan plan, QueryPlan.Windowed source, Watermark watermark) {
        if (plan instanceof QueryPlan.Sequence sequence) {
            return sequence.addition() instanceof QueryPlan.Sequence.Lookbacks lookbacks
                    ? !lookbacks.isSummed()
                    : sequence.addition() instanceof QueryPlan.Sequence.Lags;
        }
        return source.sizeMs() == OwnTime.STEP_MS
                && source.aggregates().isEmpty()
                && outputOf(source, watermark.column()) != NO_STAMP;
    }

    private static int outputOf(QueryPlan.Windowed plan, int stampColumn) {
        int key = plan.keys().indexOf(new Expr.Input(stampColumn, ColumnType.TIMESTAMP));
        return key < 0
                ? NO_STAMP
                : plan.outputs().indexOf(new Expr.Input(QueryPlan.Windowed.FIRST_KEY + key, ColumnType.TIMESTAMP));
    }
}
