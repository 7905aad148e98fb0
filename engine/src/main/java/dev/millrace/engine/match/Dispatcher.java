package dev.millrace.engine.match;

import dev.millrace.engine.expression.Effort;
import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.Arrays;

/** Turns one block's visits to leaves into {@linkplain Entries candidates}, evaluates those that need it, and hands the matches to the sink. */
final class Dispatcher {
    /** In the units of {@link Effort}. */
    private static final int TEST_WORK = 4;

    /** So many candidates are settled together, which keeps them in the processor's first cache. */
    private static final int MOST_CANDIDATES = 2048;

    /** So many matches wait, so that each of many residuals or templates gets a long vector. */
    private static final int MOST_WAITING = 16_384;

    private final Tree tree;
    private final Terms terms;
    private final Residuals residuals;
    private final MatchWorkspace work;
    private final MatchSink sink;
    private final Effort effort;
    private final WordList candidates;

    Dispatcher(Tree tree, Terms terms, Residuals residuals, MatchWorkspace work, MatchSink sink) {
        this.tree = tree;
        this.terms = terms;
        this.residuals = residuals;
        this.work = work;
        this.sink = sink;
        candidates = work.candidates;
        effort = work.evaluator.effort;
    }

    /** Empties the list, whose links all lead to booklets. */
    void visit(WordList visits) {
        int[] ints = tree.booklets().ints;
        long[] visited = visits.words;
        long[] into = candidates.makeRoom(MOST_CANDIDATES + Pages.MOST_ENTRIES);
        int[][] known = work.codes.of(visits);
        int filled = 0;
        for (int i = 0; i < visits.count; i++) {
            int at = Tree.addressOf(Walk.nodeOf(visited[i]));
            int row = WordList.row(visited[i]);
            int end = at + Booklets.lengthOf(ints, at);
            int page = at + Booklets.HEADER;
            int first = 0;
            do {
                long verdicts = Pages.passedBy(row, ints, page, known);
                if (verdicts == Pages.UNPREPARED) {
                    Pages.prepare(ints, page, work.codes);
                    continue;
                }
                int unsure = (int) (verdicts >>> Integer.SIZE);
                if (unsure != 0) {
                    filled = listUnsure(at, first, unsure, row, into, filled);
                }
                for (int passed = (int) verdicts & ~unsure; passed != 0; passed &= passed - 1) {
                    into[filled++] = Pages.outcome(ints, page, Integer.numberOfTrailingZeros(passed)) | row;
                }
                if (filled >= MOST_CANDIDATES) {
                    settleAll(filled);
                    filled = 0;
                    visits.count = effort.isAbandoned() ? 0 : visits.count;
                }
                page = Pages.end(ints, page);
                first += Pages.MOST_ENTRIES;
            } while (page < end);
        }
        settleAll(filled);
        visits.count = 0;
    }

    /** Many rows take each entry of a leaf that has no tests in turn. */
    void visitAll(int leaf, int[] rows, int count) {
        Leaves.forEachEntry(tree.words(), Tree.addressOf(leaf), entry -> {
            int term = Entries.term(entry);
            if (terms.isDead(term) || effort.isAbandoned()) {
                return;
            } else if ((entry & Entries.FAULT) != 0) {
                faulted(terms.targets[term], count);
            } else if ((entry & Entries.FLAGS) != 0) {
                long[] into = candidates.makeRoom(count);
                for (int i = 0; i < count; i++) {
                    into[i] = entry | Pages.CANDIDATE | rows[i];
                }
                settleAll(count);
            } else {
                Arrays.fill(work.delivered.ids, 0, count, terms.slot(term));
                sink.matched(terms.template(term), rows, work.delivered.ids, count);
            }
        });
    }

    /** A term is told once of all these visits to its leaf. Those to booklets have none to count. */
    void countFaults(WordList visits) {
        Int2IntLinkedOpenHashMap rowCounts = new Int2IntLinkedOpenHashMap(0);
        for (int i = 0; i < visits.count; i++) {
            int link = Walk.nodeOf(visits.words[i]);
            if (Tree.oneIfBooklet(link) == 0 && Leaves.faultCount(tree.words(), Tree.addressOf(link)) > 0) {
                rowCounts.addTo(Tree.addressOf(link), 1);
            }
        }
        rowCounts.int2IntEntrySet().fastForEach(leaf -> countFaults(leaf.getIntKey(), leaf.getIntValue()));
    }

    /** At the end of the block. */
    void finish() {
        testResiduals();
        deliver();
    }

    private void countFaults(int at, int rowCount) {
        Leaves.forEachEntry(tree.words(), at, entry -> {
            if ((entry & Entries.FAULT) != 0) {
                faulted(terms.targets[Entries.term(entry)], rowCount);
            }
        });
    }

    /** Adds a candidate for each of some entries of a booklet, counted from the first of one page. Returns how many there are then. */
    private int listUnsure(int booklet, int first, int entries, int row, long[] into, int filled) {
        int leaf = Tree.addressOf(tree.booklets().leafOf(booklet));
        tree.booklets().onUnsure();
        int count = filled;
        for (int left = entries; left != 0; left &= left - 1) {
            long entry = Leaves.entry(tree.words(), leaf, first + Integer.numberOfTrailingZeros(left));
            into[count++] = entry | Pages.CANDIDATE | Entries.LISTS | row;
        }
        return count;
    }

    private void settleAll(int count) {
        for (int i = 0, left = deal(count, work.matches, work.doubts); i < left; i++) {
            settle(candidates.words[i] & ~Pages.CANDIDATE);
        }
        if (work.doubts.count > MOST_WAITING) {
            testResiduals();
        }
        if (work.matches.count > MOST_WAITING) {
            deliver();
        }
    }

    /** Moves the {@linkplain Pages outcomes} that are matches or doubts to those lists, and returns how many candidates it has left. */
    private int deal(int count, WordList matches, WordList doubts) {
        long[] outcomes = candidates.words;
        long[] matched = matches.makeRoom(count);
        int matchCount = matches.count;
        int otherCount = 0;
        for (int i = 0; i < count; i++) {
            long outcome = outcomes[i];
            int isOther = (int) ((outcome | outcome << 1) >>> 63);
            matched[matchCount] = outcome;
            outcomes[otherCount] = outcome;
            matchCount += 1 - isOther;
            otherCount += isOther;
        }
        matches.count = matchCount;
        long[] doubted = doubts.makeRoom(otherCount);
        int candidateCount = 0;
        for (int i = 0, from = doubts.count; i < otherCount; i++) {
            long outcome = outcomes[i];
            doubted[from + i - candidateCount] = outcome & ~Pages.DOUBT;
            outcomes[candidateCount] = outcome;
            candidateCount += (int) (outcome >>> 63);
        }
        doubts.count += otherCount - candidateCount;
        work.warmed = touchBoxes(outcomes, candidateCount);
        return candidateCount;
    }

    /** In a loop of their own, the cache misses overlap. */
    private long touchBoxes(long[] outcomes, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            if ((outcomes[i] & Entries.LISTS) != 0) {
                long[] box = terms.boxes[Entries.term(outcomes[i] & ~Pages.CANDIDATE)];
                read += box[box.length / 2] + box[box.length - 1];
            }
        }
        return read;
    }

    private void settle(long candidate) {
        int term = Entries.term(candidate);
        int row = WordList.row(candidate);
        if (((candidate & Entries.LISTS) != 0 && !work.block.isInside(terms.boxes[term], row))
                || ((candidate & Entries.OVERLAPS) != 0 && !work.seen.add(terms.owners[term], row))) {
            return;
        }
        if ((candidate & Entries.RESIDUAL) != 0) {
            work.doubts.add(terms.doubtOf(term) | row);
        } else {
            work.matches.add(terms.targets[term] | row);
        }
    }

    private void testResiduals() {
        Runs runs = work.runs;
        // A row that passes may go on to the next residual of its chain.
        while (work.doubts.count > 0) {
            int runCount = runs.gather(work.doubts, residuals.limit());
            for (int run = 0; run < runCount; run++) {
                Residual residual = residuals.get(runs.key(run));
                for (int from = runs.start(run); from < runs.end(run); from += Pairs.CAPACITY) {
                    test(residual, runs.words, from, Math.min(Pairs.CAPACITY, runs.end(run) - from));
                }
            }
        }
    }

    private void test(Residual residual, long[] doubts, int from, int count) {
        int[] rows = work.delivered.rows;
        int[] uses = work.delivered.ids;
        for (int i = 0; i < count; i++) {
            rows[i] = WordList.row(doubts[from + i]);
            uses[i] = WordList.detail(doubts[from + i]);
            residual.setNote(uses[i], Residuals.COUNT, residual.noteOf(uses[i], Residuals.COUNT) + 1);
        }
        residual.testCount += count;
        int[] passed = work.positions;
        effort.takeUncharged();
        int passedCount = work.evaluator.filter(
                residual.shape.condition(),
                residual.gather(work.block.batch(), rows, uses, count, work.operands),
                work.everyRow,
                count,
                passed,
                (at, faults) -> faulted(residual.noteOf(uses[at], Residuals.OWNER), faults));
        effort.add((long) count * residual.shape.types().size() * TEST_WORK);
        long workForEach = effort.isTraced() ? effort.takeUncharged() / count : 0;
        for (int i = 0; workForEach > 0 && i < count; i++) {
            long target = residual.noteOf(uses[i], Residuals.OWNER);
            sink.charge(WordList.key(target), WordList.detail(target), workForEach);
        }
        long[] matched = work.matches.makeRoom(passedCount);
        long[] doubted = work.doubts.makeRoom(passedCount);
        int doubtCount = 0;
        for (int i = 0; i < passedCount; i++) {
            long outcome = residual.noteOf(uses[passed[i]], Residuals.OUTCOME) | rows[passed[i]];
            matched[work.matches.count + i - doubtCount] = outcome;
            doubted[work.doubts.count + doubtCount] = outcome & ~Pages.DOUBT;
            doubtCount += (int) (outcome << 1 >>> 63);
        }
        work.matches.count += passedCount - doubtCount;
        work.doubts.count += doubtCount;
    }

    private void deliver() {
        Runs runs = work.runs;
        Pairs delivered = work.delivered;
        int runCount = runs.gather(work.matches, terms.templateLimit());
        for (int run = 0; run < runCount; run++) {
            for (int from = runs.start(run); from < runs.end(run); from += Pairs.CAPACITY) {
                int count = Math.min(Pairs.CAPACITY, runs.end(run) - from);
                unpack(runs.words, from, count, delivered.rows, delivered.ids);
                sink.matched(runs.key(run), delivered.rows, delivered.ids, count);
            }
        }
    }

    private static void unpack(long[] matches, int from, int count, int[] rows, int[] slots) {
        for (int i = 0; i < count; i++) {
            rows[i] = WordList.row(matches[from + i]);
            slots[i] = WordList.detail(matches[from + i]);
        }
    }

    private void faulted(long target, long faults) {
        if (target != Terms.DEAD) {
            sink.faulted(WordList.key(target), WordList.detail(target), faults);
        }
    }
}
