package dev.millrace.cluster.sequencer.batches;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.engine.time.rules.Level7;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.Condition;
import dev.millrace.records.Condition.SeriesPoints;
import dev.millrace.records.Limits;
import dev.millrace.records.RefusedLines.Cause;
import dev.millrace.records.Schema;
import dev.millrace.records.text.KeyHashes;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stream take one row for each series and stamp of line protocol. A row is taken only if it is certainly the first. Otherwise
 * each of its lines is either known as a repeat or refused. The exception is a row that has only fields which its point has not had, as
 * when a collector cuts its batch in the middle of a point.
 *
 * <p>The newest points are known one by one, and each that leaves them goes to {@link ForgottenPoints}. So no point is ever wholly
 * forgotten, and the limits only decide how many stamps are in doubt.
 */
public final class SeriesRule {
    /** Of a point's first line: half of its fingerprint, and then its stream. */
    private static final int NOTE_BYTES = Long.BYTES + Integer.BYTES;

    /** A table's point from a clock that is further ahead than this bars only so much before it, and so cannot freeze its key. */
    private static final long FAR_AHEAD_NANOS = TimeUnit.DAYS.toNanos(1);

    /** Each point reads several places that are far apart, so those of so many are fetched together. */
    private static final int RUN = 128;

    /** What is known of a request's lines with no stamp. */
    enum Unstamped {
        /** Only their fingerprints, which are forgotten in time. */
        UNKNOWN,
        /** Its writer's number is new. */
        NEW,
        /** Its writer's number has been taken, with the same body. */
        REPEATED
    }

    public record Saved(
            List<RecentPoints.SavedBlock> recent,
            List<ForgottenPoints.Saved> forgotten,
            List<UnstampedPoints.Saved> unstamped) {}

    /**
     * The stream that a request is for.
     *
     * @param checksUnstamped whether an earlier release may have a repeated line with no stamp refused
     * @param uncheckedFromNanos with {@code uncheckedToNanos}, the stamps of the points that it may have taken without this rule
     * @param gainsFields whether a point's later fields are taken
     */
    record Target(
            int streamId,
            boolean isTable,
            boolean checksUnstamped,
            long uncheckedFromNanos,
            long uncheckedToNanos,
            boolean gainsFields) {
        Target(int streamId, boolean isTable, boolean checksUnstamped) {
            this(streamId, isTable, checksUnstamped, 0, 0, false);
        }

        static Target of(StreamInfo stream, ClusterView view) {
            return of(stream, view, view.time());
        }

        static Target of(StreamInfo stream, ClusterView view, long time) {
            long ruleBeganAt = view.rulesChangedAt(Level7.POINTS_COUNT_ONCE);
            boolean isTable = stream.schema().isTable();
            boolean checksUnstamped = !countsEveryUnstampedLine(view)
                    && (view.follows(Level8.OLDER_STREAMS_CHECK_THEIR_POINTS) || stream.createdAt() >= ruleBeganAt);
            boolean gainsFields = view.follows(Level10.POINTS_GAIN_FIELDS);
            // Until then, collectors may be sending what they kept while all nodes were stopped for that upgrade.
            return view.follows(Level8.OLDER_STREAMS_CHECK_THEIR_POINTS)
                            && time - ruleBeganAt > Limits.REMEMBERED_POINTS_MS
                    ? new Target(
                            stream.id(),
                            isTable,
                            checksUnstamped,
                            earliestUnchecked(stream, ruleBeganAt, view),
                            TimeUnit.MILLISECONDS.toNanos(ruleBeganAt),
                            gainsFields)
                    : new Target(stream.id(), isTable, checksUnstamped, 0, 0, gainsFields);
        }

        /** It may have been loaded with history too. Before the ninth edition, only its live points were allowed for. */
        private static long earliestUnchecked(StreamInfo stream, long ruleBeganAt, ClusterView view) {
            return stream.createdAt() < ruleBeganAt && view.follows(Level9.OLDER_STREAMS_MAY_HOLD_HISTORY)
                    ? Long.MIN_VALUE
                    : TimeUnit.MILLISECONDS.toNanos(stream.createdAt());
        }

        private static boolean countsEveryUnstampedLine(ClusterView view) {
            return view.follows(Level9.EVERY_UNSTAMPED_LINE_COUNTS);
        }

        boolean mayHaveTakenUnchecked(long stamp) {
            return stamp >= uncheckedFromNanos && stamp < uncheckedToNanos;
        }
    }

    /**
     * The tick that is being made, or was made last.
     *
     * @param sparesFastClocks whether a series that is ahead of it keeps its own stretches when the others must share theirs
     */
    public record Moment(long tickIndex, long time, boolean sparesFastClocks) {
        public Moment(long tickIndex, long time) {
            this(tickIndex, time, true);
        }

        public static Moment at(long time, ClusterView view) {
            return new Moment(view.tickIndex(), time, view.follows(Level8.FAST_CLOCKS_KEEP_THEIR_OWN_STRETCHES));
        }

        long nanos() {
            return TimeUnit.MILLISECONDS.toNanos(time);
        }

        /** Of a change in this tick. As with a record's accepted_at, it is just before the tick's time. */
        long changedAtNanos() {
            return TimeUnit.MILLISECONDS.toNanos(time - 1);
        }
    }

    /** By their fingerprints: unstamped lines, the later lines of a split point, and all that earlier releases took. */
    private final RecentPoints otherLines;

    /** The high half of each is its stamp, and the low half a hash of its stream, series and stamp. */
    private final RecentPoints recent = new RecentPoints(NOTE_BYTES, this::onForgotten);

    private final ForgottenPoints forgotten = new ForgottenPoints();
    private final UnstampedPoints unstamped = new UnstampedPoints();
    private final ByteBuffer note = ByteBuffer.allocate(NOTE_BYTES);

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    long warmed;

    private final long[] run = new long[RUN];
    private Moment now = new Moment(0, 0);

    SeriesRule(RecentPoints otherLines) {
        this.otherLines = otherLines;
    }

    Sifting sift(SeriesPoints request, Unstamped known, Target target, Moment moment) {
        now = moment;
        forgotten.open(target.streamId());
        return new Lines(request, known, target).sift();
    }

    /** Call it once the view has the change. */
    public void onChange(Change change, ClusterView view) {
        if (change instanceof Change.RowsWritten written && view.follows(Level7.CHANGED_TABLE_ROWS_ARE_NOTED)) {
            Schema table = view.catalog().stream(written.tableId()).schema();
            noteStatement(written.tableId(), table, written.rows(), Moment.at(view.time(), view));
        } else if (change instanceof Change.RowsReplaced replaced) {
            noteUnseenRows(replaced.tableId(), Moment.at(view.time(), view));
        } else if (change instanceof Change.PointsLimited limited) {
            now = Moment.at(view.time(), view);
            limitTo(limited.halvings());
        } else if (change instanceof Change.EditionBegun begun
                && begun.edition() == Level7.CHANGED_TABLE_ROWS_ARE_NOTED.edition()) {
            // Earlier releases did not note when a row was changed.
            view.catalog().tables().stream()
                    .filter(table -> table.droppedAt() == Long.MAX_VALUE)
                    .forEach(table -> noteUnseenRows(table.id(), Moment.at(view.time(), view)));
        } else if (change instanceof Change.EditionBegun begun
                && begun.edition() == Level9.EVERY_UNSTAMPED_LINE_COUNTS.edition()) {
            unstamped.restore(List.of());
        }
    }

    /** Bars the points that are older than a statement's rows. A table that has had no points is not worth a series for each key. */
    void noteStatement(int tableId, Schema table, Bytes rows, Moment moment) {
        if (forgotten.hasSeries(tableId)) {
            new KeyHashes(table).forEachIn(rows, key -> barOlder(tableId, key, moment));
        } else {
            noteUnseenRows(tableId, moment);
        }
    }

    /** Any of the table's rows may have changed, so this bars older points for every key. */
    void noteUnseenRows(int tableId, Moment moment) {
        forgotten.open(tableId);
        forgotten.addToAll(tableId, Long.MIN_VALUE, moment.changedAtNanos() - 1, moment.nanos());
    }

    /** See {@link Change.PointsLimited}. A restore must follow this, and not precede it. */
    public void limitTo(int halvings) {
        forgotten.limitTo(halvings, now);
        recent.limitTo(Limits.REMEMBERED_POINTS >> halvings);
        otherLines.limitTo(Limits.REMEMBERED_POINTS >> halvings);
    }

    long bytes() {
        return recent.bytes() + otherLines.bytes() + forgotten.bytes() + unstamped.bytes();
    }

    void forgetOld(Moment moment) {
        now = moment;
        recent.forgetOld(now.tickIndex());
    }

    void forget(int streamId) {
        forgotten.close(streamId);
        unstamped.forget(streamId);
    }

    public Saved snapshot() {
        return new Saved(recent.snapshot(), forgotten.snapshot(), unstamped.snapshot());
    }

    /** What was saved is null if an earlier release took the snapshot. */
    public void restore(@Nullable Saved saved) {
        Saved state = saved == null ? new SeriesRule(otherLines).snapshot() : saved;
        recent.restore(state.recent());
        forgotten.restore(state.forgotten());
        unstamped.restore(state.unstamped());
    }

    private void barOlder(int tableId, long key, Moment moment) {
        forgotten.add(tableId, key, Long.MIN_VALUE, moment.changedAtNanos() - 1, moment);
    }

    private void onForgotten(ByteBuffer points) {
        long[] series = new long[RUN];
        long[] stamps = new long[RUN];
        int[] streamIds = new int[RUN];
        while (points.hasRemaining()) {
            int count = 0;
            for (; count < RUN && points.hasRemaining(); count++) {
                stamps[count] = points.getLong();
                long point = points.getLong();
                streamIds[count] =
                        points.position(points.position() + Long.BYTES).getInt();
                series[count] = SeriesPoints.seriesOf(point, stamps[count]) - streamIds[count];
            }
            warmed = forgotten.warm(streamIds[0], series, count);
            for (int i = 0; i < count; i++) {
                forgotten.add(streamIds[i], series[i], stamps[i], stamps[i], now);
            }
        }
    }

    /** One request's. */
    private final class Lines {
        private final Target target;
        private final Unstamped known;
        private final int streamId;
        private final boolean isTable;
        private final boolean checksUnstamped;
        private final int[] joined;
        private final ByteBuffer fingerprints;
        private final @Nullable ByteBuffer asWritten;
        private final long[] series;

        /** Of the whole of each unstamped line. Empty if there is none. */
        private long[] contents = {};

        private final long[] stamps;

        /** The columns that each line has fields for. Empty if they count for nothing, or an earlier release read the body. */
        private final BitSet[] fields;

        private final Sifting sifting = new Sifting();
        private int takenRows;

        /** They are noted last, since two equal lines of one body are no retry of each other. */
        private final LongList newUnstamped = new LongArrayList();

        Lines(SeriesPoints request, Unstamped known, Target target) {
            this.known = known;
            this.target = target;
            streamId = target.streamId();
            isTable = target.isTable();
            checksUnstamped = target.checksUnstamped() && request.checksUnstamped();
            joined = request.joined();
            fingerprints = request.lines().asBuffer();
            asWritten = request.asWritten() == null ? null : request.asWritten().asBuffer();
            series = new long[request.lines().count()];
            stamps = new long[series.length];
            ByteReader places = new ByteReader(request.places());
            for (int line = 0; line < series.length; line++) {
                series[line] = places.getLong();
                stamps[line] = (line == 0 ? 0 : stamps[line - 1]) + places.getSigned();
                if (stamps[line] == SeriesPoints.UNSTAMPED) {
                    contents = contents.length == 0 ? new long[series.length] : contents;
                    contents[line] = series[line];
                    series[line] = places.getLong();
                }
            }
            fields = new BitSet[target.gainsFields() && places.remaining() > 0 ? series.length : 0];
            List<BitSet> sets = new ArrayList<>();
            for (int line = 0; line < fields.length; line++) {
                int number = (int) places.getUnsigned();
                if (number == sets.size()) {
                    sets.add(BitSet.valueOf(places.getBytes().asBuffer()));
                }
                fields[line] = sets.get(number);
            }
        }

        Sifting sift() {
            int nextJoined = 0;
            for (int first = 0, row = 0; first < series.length; row++) {
                if (row % RUN == 0) {
                    warm(first, Math.min(RUN, series.length - first));
                }
                int end = first + 1;
                for (; nextJoined < joined.length && joined[nextJoined] == end; nextJoined++) {
                    end++;
                }
                if (take(first, end)) {
                    takenRows++;
                } else {
                    sifting.leaveOut(row);
                }
                first = end;
            }
            newUnstamped.forEach(line -> unstamped.add(streamId, line));
            return sifting;
        }

        private void warm(int first, int count) {
            for (int i = 0; i < count; i++) {
                run[i] = pointOf(first + i);
            }
            warmed = recent.warm(run, count);
            for (int i = 0; i < count; i++) {
                run[i] = lowOf(fingerprints, first + i);
            }
            warmed += otherLines.warm(run, count);
            int doubted = 0;
            for (int line = first; line < first + count; line++) {
                run[doubted] = series[line];
                doubted += isTable || forgotten.mayIncludeAny(streamId, stamps[line]) ? 1 : 0;
            }
            warmed += forgotten.warm(streamId, run, doubted);
        }

        private boolean take(int first, int end) {
            boolean isStamped = stamps[first] != SeriesPoints.UNSTAMPED;
            if (!isStamped && known == Unstamped.REPEATED) {
                return false;
            }
            ByteBuffer earlier = isStamped ? recent.noteOf(stamps[first], pointOf(first)) : null;
            BitSet had = earlier == null || fields.length == 0 ? null : recent.fieldsOf(stamps[first], pointOf(first));
            if (earlier != null && had != null) {
                return takeMore(first, end, earlier.getLong(0), had);
            }
            boolean isTaken = earlier != null;
            for (int line = first; line < end && !isTaken && (isStamped || known != Unstamped.NEW); line++) {
                isTaken = isAmongOthers(line);
            }
            Cause cause = isTaken ? Cause.TAKEN : isStamped ? doubtOfStamped(first) : doubtOfUnstamped(first, end);
            if (cause != null) {
                for (int line = first; line < end; line++) {
                    if (!(earlier != null && earlier.getLong(0) == lowOf(fingerprints, line)) && !isAmongOthers(line)) {
                        sifting.refuse(line, cause);
                    }
                }
                return false;
            }
            if (isStamped) {
                noteStamped(first, end);
            } else if (isTable) {
                barOlder(streamId, series[first], now);
            }
            for (int line = isStamped ? first + 1 : first; line < end; line++) {
                otherLines.add(highOf(fingerprints, line), lowOf(fingerprints, line), now.tickIndex());
                if (!isStamped && checksUnstamped) {
                    newUnstamped.add(contents[line]);
                }
            }
            return true;
        }

        /**
         * For a row whose point is known. It goes in whole or not at all, so if only some of its lines are new, those must come again.
         *
         * @param firstLine half of the fingerprint of the point's first line
         */
        private boolean takeMore(int first, int end, long firstLine, BitSet had) {
            boolean isSuperseded = isTable && doubtOfStamped(first) != null;
            IntPredicate isRepeat = line -> lowOf(fingerprints, line) == firstLine || isAmongOthers(line);
            IntPredicate isNew = line -> !isSuperseded && !fields[line].intersects(had);
            BitSet added = fieldsOf(first, end);
            if (added.isEmpty() || !IntStream.range(first, end).allMatch(isNew)) {
                IntStream.range(first, end)
                        .filter(line -> !isRepeat.test(line) && !fields[line].isEmpty())
                        .forEach(line -> sifting.refuse(
                                line,
                                isNew.test(line) ? Cause.ADDS_FIELDS : isSuperseded ? Cause.SUPERSEDED : Cause.TAKEN));
                return false;
            }
            BitSet all = (BitSet) had.clone();
            all.or(added);
            remember(first, firstLine);
            recent.noteFields(all);
            for (int line = first; line < end; line++) {
                otherLines.add(highOf(fingerprints, line), lowOf(fingerprints, line), now.tickIndex());
            }
            sifting.continued().add(takenRows);
            return true;
        }

        private BitSet fieldsOf(int first, int end) {
            if (end == first + 1) {
                return fields[first];
            }
            BitSet all = new BitSet();
            Arrays.stream(fields, first, end).forEach(all::or);
            return all;
        }

        private void remember(int line, long firstLine) {
            note.clear().putLong(firstLine).putInt(streamId);
            recent.addNew(stamps[line], pointOf(line), note.array(), now.tickIndex());
        }

        private @Nullable Cause doubtOfStamped(int line) {
            if (!forgotten.mayInclude(streamId, series[line], stamps[line])
                    && !target.mayHaveTakenUnchecked(stamps[line])) {
                return null;
            }
            return isTable ? Cause.SUPERSEDED : Cause.FORGOTTEN;
        }

        private @Nullable Cause doubtOfUnstamped(int first, int end) {
            if (!checksUnstamped) {
                return null;
            }
            for (int line = first; line < end; line++) {
                if (unstamped.has(streamId, contents[line])) {
                    return Cause.MAY_BE_RETRY;
                }
            }
            return newUnstamped.size() + end - first > unstamped.room() ? Cause.TOO_MANY_UNSTAMPED : null;
        }

        private void noteStamped(int line, int end) {
            long stamp = stamps[line];
            remember(line, lowOf(fingerprints, line));
            if (fields.length > 0) {
                recent.noteFields(fieldsOf(line, end));
            }
            if (isTable) {
                long from = stamp > now.nanos() + FAR_AHEAD_NANOS ? stamp - FAR_AHEAD_NANOS : Long.MIN_VALUE;
                forgotten.add(streamId, series[line], from, stamp - 1, now);
            }
        }

        private boolean isAmongOthers(int line) {
            return otherLines.has(highOf(fingerprints, line), lowOf(fingerprints, line))
                    || (asWritten != null && otherLines.has(highOf(asWritten, line), lowOf(asWritten, line)));
        }

        private long pointOf(int line) {
            return SeriesPoints.pointOf(series[line] + streamId, stamps[line]);
        }

        private long highOf(ByteBuffer lines, int line) {
            return lines.getLong(line * Condition.Points.BYTES_EACH) + streamId;
        }

        private long lowOf(ByteBuffer lines, int line) {
            return lines.getLong(line * Condition.Points.BYTES_EACH + Long.BYTES);
        }
    }
}
