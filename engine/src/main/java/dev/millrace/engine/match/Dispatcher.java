package dev.millrace.engine.match;

import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Literals;
import java.util.Arrays;
import java.util.Objects;

/** Takes one matcher's pairs of a row and a term for one block, tests their residuals, and hands them to the sink. */
final class Dispatcher {
    private static final int GATHER_WORK = 4;

    private final Matcher matcher;
    private final ColumnBatch batch;
    private final Terms terms;
    private final MatchWorkspace work;
    private final MatchSink sink;

    Dispatcher(Matcher matcher, ColumnBatch batch, Terms terms, MatchWorkspace work, MatchSink sink) {
        this.matcher = matcher;
        this.batch = batch;
        this.terms = terms;
        this.work = work;
        this.sink = sink;
    }

    /** Where to add pairs, in order of row. */
    Pairs withRoomFor(int count) {
        if (work.pending.count > Pairs.CAPACITY - count) {
            dispatch(work.pending);
        }
        return work.pending;
    }

    /** Empties the pairs. */
    void dispatch(Pairs pairs) {
        if (matcher.hasResiduals()) {
            applyResiduals(pairs);
        }
        int template = matcher.key().template();
        if (template == Matcher.MIXED) {
            deliverByTemplate(pairs);
        } else if (pairs.count > 0) {
            int[] slots = terms.slots;
            for (int i = 0; i < pairs.count; i++) {
                pairs.ids[i] = slots[pairs.ids[i]];
            }
            sink.matched(template, pairs.rows, pairs.ids, pairs.count);
        }
        pairs.count = 0;
    }

    /** Tests the rows for one term of a route that is not indexed, and hands on those that pass. */
    void filter(int term, int[] rows, int count) {
        Residual.Use residual = terms.all.get(term).residual;
        Expr condition = residual == null ? Literals.TRUE : Objects.requireNonNull(residual.condition());
        Pairs passed = work.delivered;
        int passedCount = work.evaluator.filter(
                condition, batch, rows, count, passed.rows, (row, faults) -> faulted(term, faults));
        charge(term, tracedWork());
        if (passedCount > 0) {
            Arrays.fill(passed.ids, 0, passedCount, terms.slots[term]);
            sink.matched(terms.templates[term], passed.rows, passed.ids, passedCount);
        }
    }

    /** The rows that pass, or all of them if any faults: each term must then count its own faults. */
    int[] mayPass(Expr condition, int[] rows, int count) {
        boolean[] faulted = {false};
        int[] passed = work.delivered.rows;
        int passedCount =
                work.evaluator.filter(condition, batch, rows, count, passed, (row, faults) -> faulted[0] = true);
        return faulted[0] ? Arrays.copyOf(rows, count) : Arrays.copyOf(passed, passedCount);
    }

    Screen screenOf(Bucket bucket) {
        return new Screen(bucket, terms);
    }

    /** Makes a changed bucket a ladder if it can be one, and tells the sink. */
    void arrangeLadder(Bucket bucket) {
        int template = terms.templates[bucket.term(0)];
        boolean alike = true;
        for (int i = 0; i < bucket.size(); i++) {
            int term = bucket.term(i);
            sink.takeOffLadder(terms.templates[term], terms.slots[term]);
            alike &= terms.possibleRungs.get(term) && terms.templates[term] == template;
        }
        if (alike && bucket.becomeLadder()) {
            for (int rung = 0; rung < bucket.size(); rung++) {
                int looser = rung == 0 ? MatchSink.NO_SLOT : terms.slots[bucket.termOfRung(rung - 1)];
                sink.putOnLadder(template, terms.slots[bucket.termOfRung(rung)], looser);
            }
        }
    }

    /** The work that no fold has been charged for yet, if it is being traced. */
    long tracedWork() {
        long uncharged = work.evaluator.effort.takeUncharged();
        return work.evaluator.effort.isTraced() ? uncharged : 0;
    }

    void charge(int term, long units) {
        if (units > 0) {
            sink.charge(terms.templates[term], terms.slots[term], units);
        }
    }

    void faulted(int term, long faults) {
        sink.faulted(terms.templates[term], terms.slots[term], faults);
    }

    private void deliverByTemplate(Pairs pairs) {
        Runs runs = work.runs;
        Pairs delivered = work.delivered;
        int runCount = runs.gather(pairs, terms.templates);
        for (int run = 0; run < runCount; run++) {
            int count = 0;
            for (int i = runs.start(run); i < runs.end(run); i++) {
                delivered.rows[count] = pairs.rows[runs.positions[i]];
                delivered.ids[count++] = terms.slots[pairs.ids[runs.positions[i]]];
            }
            sink.matched(runs.key(run), delivered.rows, delivered.ids, count);
        }
    }

    private void applyResiduals(Pairs pairs) {
        Runs runs = work.runs;
        int runCount = runs.gather(pairs, terms.residuals);
        for (int run = 0; run < runCount; run++) {
            if (runs.key(run) != 0) {
                markFailures(pairs, runs.start(run), runs.end(run));
            }
        }
        pairs.selectFound(pairs.rows, pairs.count);
    }

    /** Complements the term of each pair in one run that fails the run's residual. */
    private void markFailures(Pairs pairs, int from, int to) {
        int[] positions = work.runs.positions;
        int[] ids = pairs.ids;
        Residual residual = Objects.requireNonNull(terms.all.get(ids[positions[from]]).residual)
                .residual();
        ColumnBatch operands = work.operandsOf(residual);
        residual.gather(batch, pairs, positions, from, to, terms, operands);
        int[] passed = work.ints;
        int passedCount = work.evaluator.filter(
                residual.shape.condition(),
                operands,
                work.everyRow,
                to - from,
                passed,
                (row, faults) -> faulted(ids[positions[from + row]], faults));
        work.evaluator.effort.add((long) (to - from) * operands.columnCount() * GATHER_WORK);
        long workForEach = tracedWork() / (to - from);
        for (int i = from; i < to; i++) {
            charge(ids[positions[i]], workForEach);
            ids[positions[i]] ^= -1;
        }
        for (int i = 0; i < passedCount; i++) {
            ids[positions[from + passed[i]]] ^= -1;
        }
    }
}
