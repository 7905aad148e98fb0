package dev.millrace.engine.sequence;

import dev.millrace.engine.alarm.Changes;
import dev.millrace.engine.alarm.Doubts;
import dev.millrace.engine.alarm.Key;
import dev.millrace.engine.alarm.KeyFormat;
import dev.millrace.engine.alarm.Readings;
import dev.millrace.engine.sequence.Counter.Step;
import dev.millrace.engine.sequence.Neighbours.Reading;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.QueryPlan.Sequence.Register;
import dev.millrace.sql.plan.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives each record that passes with the steps of its counters, and then as {@link Lookbacks} does. A line also has the mark if a step
 * that it gives is unproven or unknown, fails its {@link CounterCheck}, or seems to span use that belongs elsewhere.
 *
 * <pre>
 * under 0 | register | key          1 + the stamp of its last reading | its shortest step in ms, or 0 | the counter | its check, if any
 * under 1 | register | key          the readings that were left out, as neighbours
 * under 1 | count + register | key  those that had no factor, as {@link Unjoined}. The count is that of the registers
 * under 1 | 2 count + register | key  whether its last reading passed a condition on the time
 * under 2 | 0 | key                 what the lookbacks keep
 * under 3 + n | register | columns  the neighbours of the possible meter n
 * </pre>
 */
public final class Steps extends Lookbacks {
    private static final int COUNTER = 0;
    private static final int LEFT_OUT = 1;
    private static final int LOOKBACKS = 2;
    private static final int FIRST_METER = 3;
    private static final byte[] UNSEEN = {0, 0};

    /** A step that takes so many times as long as is usual lacks a reading. */
    private static final double LONG_STEP = 1.75;

    private final QueryPlan.Sequence.Steps plan;
    /** As in {@link QueryPlan.Sequence.WarySteps}. It is null for a plan of data format 4. */
    private final @Nullable List<Integer> bare;

    /** Null for a plan from before data format 7. */
    private final @Nullable CounterCheck check;

    /** As in {@link QueryPlan.Sequence.CheckedSteps}. It is empty for an earlier plan. */
    private final List<List<Integer>> atReadings;

    /** See {@link Timing#trailing}. */
    private final boolean trails;

    private final HeldRows held = new HeldRows();

    /** The end of the line that the row being made must wait for, if it must. */
    private long waitsFor = NEVER;

    private final int[][] meters;
    private final Neighbours neighbours;
    private final ByteWriter bytes = new ByteWriter();

    public Steps(
            QueryPlan.Sequence whole,
            QueryPlan.Sequence.Steps plan,
            @Nullable List<Integer> bare,
            KeyFormat keys,
            Doubts doubts) {
        super(whole, plan.lookbacks(), keys, doubts);
        this.plan = plan;
        this.bare = bare;
        check = whole.checksSteps() ? new CounterCheck() : null;
        atReadings =
                whole.addition() instanceof QueryPlan.Sequence.CheckedSteps checked ? checked.atReadings() : List.of();
        trails = Timing.of(whole).trailMs() > 0;
        meters = plan.meters().stream()
                .map(columns -> columns.stream().mapToInt(Integer::intValue).toArray())
                .toArray(int[][]::new);
        neighbours = new Neighbours(!plan.lookbacks().readsResults());
    }

    @Override
    void take(Key key, long stamp, Readings readings, int position) {
        held.release(given, readings.end());
        boolean passes = holds(plan.passes(), readings, position);
        boolean isAtEnd = trails && stamp == readings.end() - 1;
        // No window ends at the first instant there is.
        boolean stepsGoApart = isAtEnd && stamp > 0;
        int recordBytes = row.size();
        boolean hasSteps = addSteps(key, stamp, readings, position, passes || stepsGoApart);
        if (stepsGoApart) {
            if (hasSteps || isInDoubt) {
                addNulls(plan.lookbacks().all().size());
                give();
            }
            row.truncate(recordBytes);
            addNulls(plan.registers().size());
        }
        if (passes) {
            markIf(doubts.marks().overlap(stamp, readings.end()));
            waitsFor = isAtEnd ? grid.firstEndAfter(readings.end()) : NEVER;
            super.take(entry(Bytes.of(key.bytes), 0, LOOKBACKS), stamp, readings, position);
            waitsFor = NEVER;
        }
    }

    @Override
    void give() {
        if (waitsFor == NEVER) {
            super.give();
        } else {
            held.add(row.view(), isInDoubt, waitsFor);
            isInDoubt = false;
        }
    }

    @Override
    public Changes close(long end) {
        held.release(given, end);
        return super.close(end);
    }

    @Override
    public long nextEnd() {
        return held.end();
    }

    /** Only what has keys is saved. */
    @Override
    public int keyCount() {
        return Math.max(super.keyCount(), held.end() == NEVER ? 0 : 1);
    }

    @Override
    public long retainedBytes() {
        return super.retainedBytes() + held.retainedBytes();
    }

    @Override
    public void write(ByteWriter out) {
        if (trails) {
            held.write(out);
        }
        super.write(out);
    }

    @Override
    public void read(ByteReader in) {
        if (trails) {
            held.read(in);
        }
        super.read(in);
    }

    private void addNulls(int count) {
        for (int left = count; left > 0; left--) {
            row.putByte(ResultValues.NULL);
        }
    }

    /** Adds a value for each register to the row. Returns whether any is a step. */
    private boolean addSteps(Key key, long stamp, Readings readings, int position, boolean passes) {
        boolean hasSteps = false;
        for (int index = 0; index < plan.registers().size(); index++) {
            Register register = plan.registers().get(index);
            ColumnVector values = readings.batch.column(register.column());
            boolean isGiven = passes && holds(register.counts(), readings, position);
            Step step = null;
            if (!values.isNull(position) && holds(register.isOwn(), readings, position)) {
                if (trails && joinsReadingsThatPass(key, index, readings, position) && passes && !isGiven) {
                    // The condition may pick readings, or be a tariff whose period is shorter than this step.
                    isGiven = true;
                    markIf(true);
                }
                step = takeOwn(key, index, stamp, readings, position, isGiven);
            } else if (!values.isNull(position)) {
                leaveOut(key, index, new Reading(~ownerOf(key), stamp, levelOf(values, position), 0));
            }
            if (bare != null && bare.get(index) >= 0) {
                markIf(spansUnjoined(key, index, bare.get(index), readings, position) && isGiven);
            }
            if (step != null && isGiven) {
                counterOf(values).writeStep(step, values, position, row);
                hasSteps = true;
            } else {
                row.putByte(ResultValues.NULL);
            }
        }
        return hasSteps;
    }

    /** Takes one of the register's own readings. Returns whether it and the one before both pass a condition on the time. */
    private boolean joinsReadingsThatPass(Key key, int index, Readings readings, int position) {
        List<Integer> test = atReadings.get(index);
        if (test.equals(plan.registers().get(index).counts())) {
            return false;
        }
        Key entry = entry(Bytes.of(key.bytes), 2 * plan.registers().size() + index, LEFT_OUT);
        boolean passed = keptFor(entry, UNSEEN)[0] != 0;
        boolean passes = holds(test, readings, position);
        if (passes != passed) {
            keep(entry, new byte[] {(byte) (passes ? 1 : 0)});
        }
        return passes && passed;
    }

    /** Null for the counter's first reading. */
    private @Nullable Step takeOwn(
            Key key, int register, long stamp, Readings readings, int position, boolean isGiven) {
        ColumnVector values =
                readings.batch.column(plan.registers().get(register).column());
        Counter counter = counterOf(values);
        Key own = entry(Bytes.of(key.bytes), register, COUNTER);
        ByteReader in = new ByteReader(Bytes.of(keptFor(own, UNSEEN)));
        long since = in.getUnsigned() - 1;
        long shortestMs = in.getUnsigned();
        long stepMs = since < 0 ? 0 : stamp - since;
        boolean isLong = plan.usualSlideMs() > 0 && stepMs > LONG_STEP * Math.max(shortestMs, plan.usualSlideMs());
        double level = levelOf(values, position);
        Step step = null;
        boolean hasCause;
        if (since < 0) {
            counter.begin(values, position);
            // However long the query has run, this meter may have been read before it.
            hasCause = check != null && plan.lookbacks().joinsLate();
            if (check != null) {
                check.begin(level);
            }
        } else if (check == null) {
            counter.read(in);
            step = counter.advance(values, position, bare != null);
            // A key that may have had records before the query is less likely to be a new meter than to have dropped
            // out.
            hasCause = bare != null && step == Step.SMALL && mayLackPast(-1, stamp);
            hasCause |= isUnusual(counter, readings.end());
        } else {
            counter.read(in);
            check.read(in);
            step = counter.advance(
                    values, position, check.deepestDipTo(level, values.type), doubts.weighsResets(readings.end()));
            hasCause = !check.passes(counter, step, level, stepMs, doubts.doubtsWhatItMayHaveMissed(readings.end()));
        }
        bytes.truncate(0);
        counter.write(bytes.putUnsigned(stamp + 1)
                .putUnsigned(shortestMs == 0 || (stepMs > 0 && stepMs < shortestMs) ? stepMs : shortestMs));
        if (check != null) {
            check.write(bytes);
        }
        keep(own, bytes.view().toArray());

        Reading reading = new Reading(ownerOf(key), stamp, level, counter.largestStep());
        boolean hasBase = step != null && step != Step.UNKNOWN;
        hasCause |= mayLackPast(since, stamp)
                || (since < 0 ? doubts.mayHideKey(0, readings.end()) : doubts.cover(since, readings.end()));
        hasCause |= hasBase && isLong && reading.level() > counter.base();
        hasCause |= hasBase && spansLeftOut(key, register, counter.base(), since, reading);
        for (int meter = 0; meter < meters.length; meter++) {
            Key shared =
                    entry(readings.keys.encode(readings.batch, meters[meter], position), register, FIRST_METER + meter);
            neighbours.read(keptFor(shared, Neighbours.NONE));
            if (hasBase && neighbours.areWithin(counter.base(), since, reading)) {
                step = Step.UNKNOWN;
            }
            hasCause |= since < 0 && neighbours.goOnIn(reading);
            neighbours.add(reading);
            keepNeighbours(shared);
        }
        markIf(isGiven && (hasCause || step == Step.UNPROVEN || step == Step.UNKNOWN));
        return step;
    }

    /** Nothing is kept for a meter that has never passed. */
    private void leaveOut(Key key, int register, Reading reading) {
        if (has(entry(Bytes.of(key.bytes), register, COUNTER))) {
            Key leftOut = entry(Bytes.of(key.bytes), register, LEFT_OUT);
            neighbours.read(keptFor(leftOut, Neighbours.NONE));
            neighbours.add(reading);
            keepNeighbours(leftOut);
        }
    }

    private boolean spansLeftOut(Key key, int register, double base, long since, Reading reading) {
        if (plan.registers().get(register).isOwn().isEmpty()) {
            return false;
        }
        Key leftOut = entry(Bytes.of(key.bytes), register, LEFT_OUT);
        if (!has(leftOut)) {
            return false;
        }
        neighbours.read(keptFor(leftOut, Neighbours.NONE));
        boolean spans = neighbours.areWithin(base, since, reading);
        keepNeighbours(leftOut);
        return spans;
    }

    /** Takes any record. It is false unless that has one of the register's own readings. */
    private boolean spansUnjoined(Key key, int index, int bareColumn, Readings readings, int position) {
        ColumnVector levels = readings.batch.column(bareColumn);
        if (levels.isNull(position)) {
            return false;
        }
        Register register = plan.registers().get(index);
        double level = levelOf(levels, position);
        Key entry = entry(Bytes.of(key.bytes), plan.registers().size() + index, LEFT_OUT);
        Unjoined unjoined = has(entry) ? Unjoined.decode(keptFor(entry, UNSEEN)) : null;
        if (!readings.batch.column(register.column()).isNull(position) && holds(register.isOwn(), readings, position)) {
            keep(entry, Unjoined.after(level).encode());
            return unjoined != null && unjoined.areSpannedBy(level);
        }
        if (unjoined != null) {
            keep(entry, unjoined.with(level).encode());
        }
        return false;
    }

    private long ownerOf(Key key) {
        return check == null ? key.hashCode() : Neighbours.ownerOf(key);
    }

    private void keepNeighbours(Key entry) {
        bytes.truncate(0);
        neighbours.write(bytes);
        keep(entry, bytes.view().toArray());
    }

    private Key entry(Bytes key, int register, int kind) {
        bytes.truncate(0);
        return new Key(
                bytes.putByte(kind).putUnsigned(register).putRaw(key).view().toArray());
    }

    private static double levelOf(ColumnVector values, int position) {
        return values.type == ColumnType.DOUBLE ? values.doubles[position] : (double) values.longs[position];
    }

    private static boolean holds(List<Integer> test, Readings readings, int position) {
        for (int column : test) {
            ColumnVector truths = readings.batch.column(column);
            if (truths.isNull(position) || truths.longs[position] == 0) {
                return false;
            }
        }
        return true;
    }
}
