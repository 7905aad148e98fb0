package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.Cells;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.match.Runs;
import dev.millrace.engine.match.WordList;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;

/**
 * The matches of mixed templates that have found their cells, and wait to be added to them. They are gathered into a <em>run</em> for each
 * fold, so that its {@linkplain Programs program} is read once for them all. A state whose argument is a column takes a run at once. For the
 * others, runs are gathered again by form, so that an expression gets one long vector however many select lists it is in.
 */
final class StateQueue implements StateForm.Listener {
    private static final int MOST_MATCHES = 1 << 15;

    /** The programs and cells of so many runs are fetched together. */
    private static final int RUNS_AT_ONCE = 64;

    private final FoldWorkspace work;

    /** Rows with a program, as the key, and a cell. */
    private final WordList waiting = new WordList();

    /** By the ids of their templates. */
    private final Int2ObjectOpenHashMap<GroupTable> tables = new Int2ObjectOpenHashMap<>(0);

    private int anyTemplate;

    StateQueue(FoldWorkspace work) {
        this.work = work;
    }

    /** Until the next {@link #flush}, all the matches are of one block and one {@link ScopeGraph}. */
    void add(GroupTable table, RowBlock block, int[] rows, int[] slots, int[] cells, int count) {
        if (waiting.count > 0
                && (waiting.count + count > MOST_MATCHES || !table.sharesCellsWith(tables.get(anyTemplate)))) {
            flush(block);
        }
        anyTemplate = table.template.id;
        tables.put(anyTemplate, table);
        int[] programOfSlot = table.template.programOfSlot;
        long[] into = waiting.makeRoom(count);
        for (int i = 0, at = waiting.count; i < count; i++) {
            into[at + i] = WordList.word(programOfSlot[slots[i]], cells[i]) | rows[i];
        }
        waiting.count += count;
    }

    void flush(RowBlock block) {
        if (waiting.count == 0) {
            return;
        }
        Programs programs = tables.get(anyTemplate).template.programs;
        Cells cells = tables.get(anyTemplate).cells();
        int runCount = work.runs.gather(waiting, programs.limit());
        for (int first = 0; first < runCount && !work.effort.isAbandoned(); first += RUNS_AT_ONCE) {
            int end = Math.min(runCount, first + RUNS_AT_ONCE);
            warm(programs, cells, first, end);
            for (int run = first; run < end; run++) {
                follow(programs, run, block, cells);
            }
        }
        Runs byForm = work.runsByForm;
        for (int i = 0, count = byForm.gather(work.unevaluated, programs.forms.limit()); i < count; i++) {
            evaluate(programs, programs.forms.get(byForm.key(i)), byForm.start(i), byForm.end(i), block, cells);
        }
        tables.clear();
    }

    @Override
    public void faulted(int position, long faults) {
        long owner = ownerAt(position);
        tables.get(WordList.key(owner)).chargeFaults(WordList.detail(owner), faults);
    }

    @Override
    public void onTexts(ColumnVector texts, int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            tables.get(WordList.key(ownerAt(i))).noteTexts(texts, rows, i, i + 1, work);
        }
    }

    private void warm(Programs programs, Cells cells, int first, int end) {
        Runs runs = work.runs;
        long read = 0;
        for (int run = first; run < end; run++) {
            read += programs.touch(runs.key(run)) + cells.touch(WordList.detail(runs.words[runs.start(run)]));
        }
        work.warmed = read;
    }

    /** Adds a run to the states that need nothing evaluated, and lists the others. */
    private void follow(Programs programs, int run, RowBlock block, Cells cells) {
        Runs runs = work.runs;
        Pairs matches = work.queued;
        // A fold takes a row once, so they fit.
        int count = runs.end(run) - runs.start(run);
        boolean hasOneCell = unpack(runs.words, runs.start(run), count, matches);
        long[] steps = programs.pool.words;
        int at = programs.startOf(runs.key(run));
        int stateCount = Programs.stateCountOf(steps[at]);
        for (int state = 0; state < stateCount; state++) {
            long step = steps[at + 1 + state];
            StateForm form = programs.forms.get(WordList.key(step));
            if (form.isPlain) {
                form.addPlain(
                        block, matches.rows, matches.ids, count, hasOneCell, cells, Programs.offsetOf(step), work);
            } else {
                work.unevaluated.add(
                        WordList.word(WordList.key(step), runs.start(run) * Pairs.CAPACITY + count - 1) | state);
            }
        }
        work.effort.add((long) count * stateCount * Template.STATE_WORK);
        long spent = work.effort.takeUncharged();
        if (work.effort.isTraced()) {
            charge(steps[at], spent);
        }
    }

    /** Takes the runs of one form through it, in vectors that are as long as they can be. */
    private void evaluate(Programs programs, StateForm form, int from, int to, RowBlock block, Cells cells) {
        Runs runs = work.runs;
        Pairs vector = work.queued;
        for (int next = from; next < to && !work.effort.isAbandoned(); ) {
            int count = 0;
            for (; next < to; next++) {
                long listed = work.runsByForm.words[next];
                int first = WordList.detail(listed) / Pairs.CAPACITY;
                int end = count + 1 + WordList.detail(listed) % Pairs.CAPACITY;
                if (end > Pairs.CAPACITY) {
                    break;
                }
                int at = programs.startOf(WordList.key(runs.words[first]));
                long step = programs.pool.words[at + 1 + WordList.row(listed)];
                spread(runs.words, first - count, count, end, step, at);
                count = end;
            }
            form.accumulate(block, vector.rows, work.steps, vector.ids, count, cells, this, work);
            long workForEach = work.effort.takeUncharged() / count;
            for (int i = 0; work.effort.isTraced() && i < count; i++) {
                charge(ownerAt(i), workForEach);
            }
        }
    }

    /** Fills a stretch of the workspace's vector with matches that lie so much further on, for one step of the program that starts there. */
    private void spread(long[] matches, int shift, int from, int to, long step, int start) {
        int[] rows = work.queued.rows;
        int[] cells = work.queued.ids;
        int[] uses = work.steps;
        int[] starts = work.positions;
        for (int i = from; i != to; i++) {
            rows[i] = WordList.row(matches[shift + i]);
            cells[i] = WordList.detail(matches[shift + i]) + Programs.offsetOf(step);
            uses[i] = WordList.detail(step);
            starts[i] = start;
        }
    }

    /** Returns whether they all have one cell. */
    private static boolean unpack(long[] matches, int from, int count, Pairs into) {
        int[] rows = into.rows;
        int[] cells = into.ids;
        long differing = 0;
        for (int i = 0; i < count; i++) {
            long match = matches[from + i];
            rows[i] = WordList.row(match);
            cells[i] = WordList.detail(match);
            differing |= match ^ matches[from];
        }
        return WordList.detail(differing) == 0;
    }

    /** Of the vector in hand. */
    private long ownerAt(int position) {
        return tables.get(anyTemplate).template.programs.pool.words[work.positions[position]];
    }

    private void charge(long owner, long units) {
        work.workBlame.charge(tables.get(WordList.key(owner)).template, WordList.detail(owner), units);
    }
}
