package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.records.ColumnType;
import dev.millrace.records.ColumnVector;
import java.util.Arrays;
import java.util.List;

/**
 * Finds each row's <em>bucket</em>: the combination of constants that its probes equal. The first probe's constants are
 * numbered. Each later probe's are too, and then so are the pairs of the number so far and that one. With no probes,
 * every row is in bucket 0.
 */
final class EqualityIndex {
    private final Probe[] probes;
    private final ConstantTable[] constants;

    /** The first is unused. */
    private final ConstantTable[] combinations;

    EqualityIndex(List<Probe> probes) {
        this.probes = probes.toArray(Probe[]::new);
        constants = new ConstantTable[probes.size()];
        combinations = new ConstantTable[probes.size()];
        Arrays.setAll(constants, level -> new ConstantTable());
        Arrays.setAll(combinations, level -> new ConstantTable());
    }

    /** The bucket of every combination of these constants. Each must be released once. */
    int[] acquire(List<List<Object>> choices) {
        int count = 1;
        for (List<Object> choice : choices) {
            count *= choice.size();
        }
        int[] buckets = new int[count];
        for (int i = 0; i < count; i++) {
            int rest = i;
            for (int level = 0; level < probes.length; level++) {
                List<Object> choice = choices.get(level);
                int id = constants[level].acquire(choice.get(rest % choice.size()));
                buckets[i] = level == 0 ? id : combinations[level].acquire(pair(buckets[i], id));
                rest /= choice.size();
            }
        }
        return buckets;
    }

    void release(int bucket) {
        int id = bucket;
        for (int level = probes.length - 1; level > 0; level--) {
            long pair = combinations[level].number(id);
            combinations[level].release(id);
            constants[level].release((int) pair);
            id = (int) (pair >> Integer.SIZE);
        }
        if (probes.length > 0) {
            constants[0].release(id);
        }
    }

    /** Leaves the rows that have a bucket, with their buckets, in the workspace's candidates. */
    void lookUp(ColumnBatch batch, int[] rows, int count, MatchWorkspace work, RowEvaluator.FaultListener faults) {
        Pairs found = work.candidates;
        found.count = count;
        if (probes.length == 0) {
            System.arraycopy(rows, 0, found.rows, 0, count);
            Arrays.fill(found.ids, 0, count, 0);
        }
        for (int level = 0; level < probes.length && found.count > 0; level++) {
            int[] open = level == 0 ? rows : found.rows;
            ColumnVector values = work.evaluator.evaluate(probes[level].value(), batch, open, found.count, faults);
            if (values.mayHaveNulls) {
                found.selectKnown(values, open, found.ids, found.count);
                open = found.rows;
            }
            narrow(level, values, open, work);
            work.evaluator.release();
        }
    }

    /** Takes the place of {@link #lookUp} on a route that searches text. */
    void search(ColumnVector values, int[] rows, int count, Substrings.Listener listener) {
        Substrings.search(probes[0], constants[0], values, rows, count, listener);
    }

    private void narrow(int level, ColumnVector values, int[] rows, MatchWorkspace work) {
        Pairs found = work.candidates;
        int count = found.count;
        int[] ids = level == 0 ? found.ids : work.ints;
        if (values.type == ColumnType.VARCHAR) {
            constants[level].lookUp(probes[level], values.texts, rows, count, ids);
        } else {
            constants[level].lookUp(probes[level].partOf(values, rows, count, work.longs), rows, count, ids);
        }
        if (level > 0) {
            for (int i = 0; i < count; i++) {
                found.ids[i] = ids[i] < 0 ? ids[i] : combinations[level].idOf(pair(found.ids[i], ids[i]));
            }
        }
        found.selectFound(rows, count);
    }

    private static long pair(int earlier, int id) {
        return (long) earlier << Integer.SIZE | id;
    }
}
