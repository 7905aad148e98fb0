package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnVector;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Terms of one route, matched in one pass over a block of rows. */
final class Matcher {
    /** The template of a matcher whose terms may have any. */
    static final int MIXED = -1;

    private static final int RETRY_BLOCKS = 64;

    /** From so many rows on, a pass for each term costs less than making pairs of every row and term. */
    private static final int ROWS_FOR_A_PASS = 8;

    record Key(Route route, int template) {}

    private final Key key;
    private final EqualityIndex equalities;
    private final BitSet changedBuckets = new BitSet();
    private @Nullable Bucket[] buckets = new Bucket[0];

    /** For each bucket, its only term if it has just one. */
    private int[] firstTerms = IntArrays.EMPTY_ARRAY;

    /** For each bucket of a route with a range, the lowest and highest value that any term wants. */
    private long[] hulls = LongArrays.EMPTY_ARRAY;

    /** Holds every range that any term has had. Testing it first is kept up only while that drops most rows. */
    private Range wholeHull = Range.NONE;

    /** Of the only bucket of a route that is not indexed. */
    private @Nullable Screen screen;

    private boolean wholeHullPays = true;
    private int blocks;
    private int bucketCount;
    private int placementCount;
    private int residualCount;
    private long probeFaults;
    private final Int2LongLinkedOpenHashMap rangeFaultsByBucket = new Int2LongLinkedOpenHashMap(0);

    Matcher(Key key) {
        this.key = key;
        equalities = new EqualityIndex(key.route.probes());
    }

    Key key() {
        return key;
    }

    boolean isEmpty() {
        return placementCount == 0;
    }

    boolean hasResiduals() {
        return residualCount > 0;
    }

    /** Returns the buckets that the term went in. */
    int[] add(int term, Clause clause) {
        int[] ids = equalities.acquire(clause.constants());
        for (int id : ids) {
            buckets = ObjectArrays.grow(buckets, id + 1);
            if (buckets[id] == null) {
                buckets[id] = new Bucket();
                bucketCount++;
            }
            bucket(id).add(term, clause.range());
            changedBuckets.set(id);
        }
        wholeHull = wholeHull.span(clause.range());
        placementCount += ids.length;
        residualCount += clause.residual().isEmpty() ? 0 : 1;
        return ids;
    }

    void remove(Term term) {
        for (int id : term.buckets) {
            equalities.release(id);
            boolean remains = bucket(id).remove(term.id);
            changedBuckets.set(id, remains);
            if (!remains) {
                buckets[id] = null;
                bucketCount--;
            }
        }
        placementCount -= term.buckets.length;
        residualCount -= term.residual == null ? 0 : 1;
    }

    void match(ColumnBatch batch, int[] rows, int count, MatchWorkspace work, Dispatcher out) {
        if (!changedBuckets.isEmpty()) {
            prepareBuckets(out);
        }
        if (key.route.searchesText()) {
            ColumnVector texts =
                    work.evaluator.evaluate(key.route.probes().get(0).value(), batch, rows, count, this::probeFaulted);
            equalities.search(texts, rows, count, (row, id) -> bucket(id).match(row, 0, out));
            work.evaluator.release();
            chargeEveryTerm(out);
            out.dispatch(work.pending);
        } else if (key.route.ranged() instanceof Expr.Input ranged && (wholeHullPays || ++blocks % RETRY_BLOCKS == 0)) {
            int near = selectWithinWholeHull(batch.column(ranged.index()), rows, count, work);
            wholeHullPays = near <= count / 8;
            lookUp(batch, work.candidates.rows, near, work, out);
        } else {
            lookUp(batch, rows, count, work, out);
        }
        if (probeFaults > 0 || !rangeFaultsByBucket.isEmpty()) {
            reportFaults(out);
        }
    }

    /** Alerts mostly watch for rare values, so this one cheap pass usually leaves little to look up. */
    private int selectWithinWholeHull(ColumnVector column, int[] rows, int count, MatchWorkspace work) {
        long[] values = OrderedLongs.of(column, rows, count, work.longs);
        int[] near = work.candidates.rows;
        long low = wholeHull.low();
        long high = wholeHull.high();
        int kept = 0;
        for (int i = 0; i < count; i++) {
            int row = rows[i];
            // A branch is right here: nearly every row goes the same way when this pass pays.
            if (values[row] >= low && values[row] <= high) {
                near[kept++] = row;
            }
        }
        return kept;
    }

    private void probeFaulted(int unusedPosition, long faults) {
        probeFaults += faults;
    }

    private void lookUp(ColumnBatch batch, int[] rows, int count, MatchWorkspace work, Dispatcher out) {
        equalities.lookUp(batch, rows, count, work, this::probeFaulted);
        Pairs candidates = work.candidates;
        Expr ranged = key.route.ranged();
        if (ranged != null) {
            keepWithinHulls(ranged, batch, work);
        }
        chargeEveryTerm(out);
        if (!key.route.isIndexed() && hasResiduals() && candidates.count >= ROWS_FOR_A_PASS) {
            if (screen == null) {
                screen = out.screenOf(bucket(candidates.ids[0]));
            }
            screen.match(candidates.rows, candidates.count, out);
        } else if (ranged == null && placementCount == bucketCount) {
            for (int i = 0; i < candidates.count; i++) {
                candidates.ids[i] = firstTerms[candidates.ids[i]];
            }
            out.dispatch(candidates);
        } else {
            // Without a range every term takes every value, so stale ones do no harm.
            for (int i = 0; i < candidates.count; i++) {
                bucket(candidates.ids[i]).match(candidates.rows[i], work.candidateValues[i], out);
            }
            out.dispatch(work.pending);
        }
    }

    private Bucket bucket(int id) {
        return Objects.requireNonNull(buckets[id]);
    }

    private void prepareBuckets(Dispatcher out) {
        firstTerms = IntArrays.grow(firstTerms, buckets.length);
        boolean ranged = key.route.ranged() != null;
        hulls = LongArrays.grow(hulls, ranged ? 2 * buckets.length : 0);
        for (int id = changedBuckets.nextSetBit(0); id >= 0; id = changedBuckets.nextSetBit(id + 1)) {
            Range hull = bucket(id).prepare();
            firstTerms[id] = bucket(id).term(0);
            if (ranged) {
                hulls[2 * id] = hull.low();
                hulls[2 * id + 1] = hull.high();
                out.arrangeLadder(bucket(id));
            }
        }
        changedBuckets.clear();
        screen = null;
    }

    /** Most rows are far from every threshold, and are dropped here without a visit to their bucket. */
    private void keepWithinHulls(Expr ranged, ColumnBatch batch, MatchWorkspace work) {
        Pairs candidates = work.candidates;
        int[] rows = candidates.rows;
        int[] ids = candidates.ids;
        ColumnVector vector = work.evaluator.evaluate(
                ranged, batch, rows, candidates.count, (at, faults) -> rangeFaultsByBucket.addTo(ids[at], faults));
        if (vector.mayHaveNulls) {
            candidates.selectKnown(vector, rows, ids, candidates.count);
        }
        long[] values = OrderedLongs.of(vector, rows, candidates.count, work.longs);
        int kept = 0;
        for (int i = 0; i < candidates.count; i++) {
            int row = rows[i];
            int id = ids[i];
            long value = values[row];
            rows[kept] = row;
            ids[kept] = id;
            work.candidateValues[kept] = value;
            kept += OrderedLongs.oneIfWithin(value, hulls[2 * id], hulls[2 * id + 1]);
        }
        candidates.count = kept;
        work.evaluator.release();
    }

    /** A fault in a probe is every term's. One in the ranged expression belongs to the terms of the row's bucket. */
    private void reportFaults(Dispatcher out) {
        rangeFaultsByBucket.forEach((id, faults) -> termsOf(id).forEach(term -> out.faulted(term, faults)));
        rangeFaultsByBucket.clear();
        IntLinkedOpenHashSet everyTerm = new IntLinkedOpenHashSet();
        for (int id = 0; probeFaults > 0 && id < buckets.length; id++) {
            if (buckets[id] != null) {
                termsOf(id).forEach(everyTerm::add);
            }
        }
        everyTerm.intStream().forEach(term -> out.faulted(term, probeFaults));
        probeFaults = 0;
    }

    /** For the expressions of the route, which they share. */
    private void chargeEveryTerm(Dispatcher out) {
        long workForEach = out.tracedWork() / placementCount;
        for (int id = 0; workForEach > 0 && id < buckets.length; id++) {
            if (buckets[id] != null) {
                termsOf(id).forEach(term -> out.charge(term, workForEach));
            }
        }
    }

    private IntStream termsOf(int id) {
        return IntStream.range(0, bucket(id).size()).map(bucket(id)::term);
    }
}
