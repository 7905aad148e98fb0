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

    /** Empties the list. */
    void visit(WordList visits) {
        long[] words = tree.words();
        long[] visited = visits.words;
        long[] into = candidates.makeRoom(MOST_CANDIDATES + Pages.MOST_ENTRIES);
        long[][] known = work.block.knownKeys();
        int filled = 0;
        for (int i = 0; i < visits.count; i++) {
            int at = Tree.addressOf(Walk.nodeOf(visited[i]));
            int row = WordList.row(visited[i]);
            int end = at + Leaves.usedWords(words, at);
            int page = at + Leaves.HEADER;
            do {
                int passed = Pages.passedBy(row, words, page, known);
                if (passed == Pages.UNPREPARED) {
                    Pages.prepare(words, page, work.block);
                    continue;
                }
                for (; passed != 0; passed &= passed - 1) {
                    into[filled++] = Pages.entry(words, page, Integer.numberOfTrailingZeros(passed)) | row;
                }
                if (filled >= MOST_CANDIDATES) {
                    settleAll(filled);
                    filled = 0;
                    visits.count = effort.isAbandoned() ? 0 : visits.count;
                }
                page = Pages.end(words, page);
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
                faulted(term, count);
            } else if ((entry & Entries.FLAGS) != 0) {
                long[] into = candidates.makeRoom(count);
                for (int i = 0; i < count; i++) {
                    into[i] = entry | rows[i];
                }
                settleAll(count);
            } else {
                Arrays.fill(work.delivered.ids, 0, count, terms.slot(term));
                sink.matched(terms.template(term), rows, work.delivered.ids, count);
            }
        });
    }

    /** A term is told once of all these visits to its leaf. */
    void countFaults(WordList visits) {
        Int2IntLinkedOpenHashMap rowCounts = new Int2IntLinkedOpenHashMap(0);
        for (int i = 0; i < visits.count; i++) {
            int at = Tree.addressOf(Walk.nodeOf(visits.words[i]));
            if (Leaves.faultCount(tree.words(), at) > 0) {
                rowCounts.addTo(at, 1);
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
                faulted(Entries.term(entry), rowCount);
            }
        });
    }

    private void settleAll(int count) {
        for (int i = 0, flagged = takeSettled(count, work.matches); i < flagged; i++) {
            settle(candidates.words[i]);
        }
        if (work.doubts.count > MOST_WAITING) {
            testResiduals();
        }
        if (work.matches.count > MOST_WAITING) {
            deliver();
        }
    }

    /** Makes matches of the candidates that have no flag, and returns how many others it has left in their list. Those of dead terms are dropped. */
    private int takeSettled(int count, WordList matches) {
        long[] targets = terms.targets;
        long[] flagged = candidates.words;
        long[] into = matches.makeRoom(count);
        int flaggedCount = 0;
        int matchCount = matches.count;
        for (int i = 0; i < count; i++) {
            long candidate = flagged[i];
            long target = targets[Entries.term(candidate)];
            int hasFlags = -((int) candidate & Entries.FLAGS) >>> 31;
            into[matchCount] = target | WordList.row(candidate);
            flagged[flaggedCount] = candidate;
            if (target != Terms.DEAD) {
                matchCount += 1 - hasFlags;
                flaggedCount += hasFlags;
            }
        }
        matches.count = matchCount;
        return flaggedCount;
    }

    private void settle(long candidate) {
        int term = Entries.term(candidate);
        int row = WordList.row(candidate);
        if (((candidate & (Entries.LISTS | Entries.UNPAGED)) != 0 && !work.block.isInside(terms.boxes[term], row))
                || ((candidate & Entries.OVERLAPS) != 0 && !work.seen.add(terms.owners[term], row))) {
            return;
        }
        if ((candidate & Entries.RESIDUAL) != 0) {
            work.doubts.add(WordList.word(Residuals.idOf(terms.residuals[term]), term) | row);
        } else {
            work.matches.add(terms.targets[term] | row);
        }
    }

    private void testResiduals() {
        Runs runs = work.runs;
        int runCount = runs.gather(work.doubts, residuals.limit());
        for (int run = 0; run < runCount; run++) {
            for (int from = runs.start(run); from < runs.end(run); from += Pairs.CAPACITY) {
                test(residuals.get(runs.key(run)), runs.words, from, Math.min(Pairs.CAPACITY, runs.end(run) - from));
            }
        }
    }

    private void test(Residual residual, long[] doubts, int from, int count) {
        int[] rows = work.delivered.rows;
        int[] uses = work.delivered.ids;
        for (int i = 0; i < count; i++) {
            rows[i] = WordList.row(doubts[from + i]);
            uses[i] = (int) terms.residuals[WordList.detail(doubts[from + i])];
        }
        int[] passed = work.positions;
        effort.takeUncharged();
        int passedCount = work.evaluator.filter(
                residual.shape.condition(),
                residual.gather(work.block.batch(), rows, uses, count, work.operands),
                work.everyRow,
                count,
                passed,
                (at, faults) -> faulted(WordList.detail(doubts[from + at]), faults));
        effort.add((long) count * residual.shape.types().size() * TEST_WORK);
        long workForEach = effort.isTraced() ? effort.takeUncharged() / count : 0;
        for (int i = 0; workForEach > 0 && i < count; i++) {
            int term = WordList.detail(doubts[from + i]);
            sink.charge(terms.template(term), terms.slot(term), workForEach);
        }
        long[] into = work.matches.makeRoom(passedCount);
        for (int i = 0, at = work.matches.count; i < passedCount; i++) {
            long doubt = doubts[from + passed[i]];
            into[at + i] = terms.targets[WordList.detail(doubt)] | WordList.row(doubt);
        }
        work.matches.count += passedCount;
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

    private void faulted(int term, long faults) {
        if (!terms.isDead(term)) {
            sink.faulted(terms.template(term), terms.slot(term), faults);
        }
    }
}
