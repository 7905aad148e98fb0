package dev.millrace.engine.fold;

import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.match.Runs;
import dev.millrace.engine.match.WordList;
import dev.millrace.records.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The matches of mixed templates that have found their cells, and wait to be added to them. Each becomes a word for every state of its
 * fold. The words are then gathered by form, so an aggregate gets one long vector however many select lists it is in.
 */
final class StateQueue implements StateForm.Listener {
    /** A word's detail has room for the number of its match. */
    private static final int MOST_MATCHES = 1 << (WordList.DETAIL_BITS - Programs.USED_BITS);

    /** With the cells that they go to, so many stay in the processor's second cache. */
    private static final int MOST_WORDS = 1 << 14;

    private final FoldWorkspace work;
    private final WordList waiting = new WordList();
    private final List<GroupTable> tables = new ArrayList<>();

    /** By match. */
    private int[] cells = IntArrays.EMPTY_ARRAY;

    private int[] slots = IntArrays.EMPTY_ARRAY;
    private int[] programs = IntArrays.EMPTY_ARRAY;
    private int[] tableNumbers = IntArrays.EMPTY_ARRAY;
    private int matchCount;

    /** Where the vector in hand starts among the gathered words. */
    private int first;

    StateQueue(FoldWorkspace work) {
        this.work = work;
    }

    /** Until the next {@link #flush}, all the matches are of one block and one {@link ScopeGraph}. */
    void add(GroupTable table, RowBlock block, int[] rows, int[] foldSlots, int[] rowCells, int count) {
        if (matchCount > 0 && (matchCount + count > MOST_MATCHES || !table.sharesCellsWith(tables.get(0)))) {
            flush(block);
        }
        if (matchCount + count > cells.length) {
            cells = IntArrays.grow(cells, matchCount + count);
            slots = Arrays.copyOf(slots, cells.length);
            programs = Arrays.copyOf(programs, cells.length);
            tableNumbers = Arrays.copyOf(tableNumbers, cells.length);
        }
        System.arraycopy(rowCells, 0, cells, matchCount, count);
        System.arraycopy(foldSlots, 0, slots, matchCount, count);
        Arrays.fill(tableNumbers, matchCount, matchCount + count, tables.size());
        tables.add(table);
        waiting.makeRoom(findPrograms(table.template.programOfSlot, foldSlots, count));
        spread(table.template.programs.pool.words, rows, count);
        matchCount += count;
        if (waiting.count >= MOST_WORDS) {
            flush(block);
        }
    }

    void flush(RowBlock block) {
        if (matchCount == 0) {
            return;
        }
        Programs all = tables.get(0).template.programs;
        Runs runs = work.runs;
        int runCount = runs.gather(waiting, all.forms.limit());
        for (int run = 0; run < runCount && !work.effort.isAbandoned(); run++) {
            for (first = runs.start(run); first < runs.end(run); first += Pairs.CAPACITY) {
                accumulate(all.forms.get(runs.key(run)), all, block, Math.min(Pairs.CAPACITY, runs.end(run) - first));
            }
        }
        tables.clear();
        matchCount = 0;
    }

    @Override
    public void faulted(int position, long faults) {
        tableAt(position).chargeFaults(slots[matchAt(position)], faults);
    }

    @Override
    public void onTexts(ColumnVector texts, int[] rows, int count) {
        for (int i = 0; i < count; i++) {
            tableAt(i).noteTexts(texts, rows, i, i + 1, work);
        }
    }

    private void accumulate(StateForm form, Programs all, RowBlock block, int count) {
        Pairs vector = work.queued;
        unpack(work.runs.words, count, vector.rows, vector.ids);
        int[] uses = form.lifted == null ? null : findUses(work.runs.words, count, all.uses, work.steps);
        work.effort.add((long) count * Template.STATE_WORK);
        form.accumulate(
                block, vector.rows, uses, vector.ids, count, tables.get(0).cells(), this, work);
        long workForEach = work.effort.takeUncharged() / count;
        for (int i = 0; work.effort.isTraced() && i < count; i++) {
            work.workBlame.charge(tableAt(i).template, slots[matchAt(i)], workForEach);
        }
    }

    /** Returns how many states they have. */
    private int findPrograms(int[] programOfSlot, int[] foldSlots, int count) {
        int[] into = programs;
        int from = matchCount;
        int stateCount = 0;
        for (int i = 0; i < count; i++) {
            int program = programOfSlot[foldSlots[i]];
            into[from + i] = program;
            stateCount += Programs.lengthOf(program);
        }
        return stateCount;
    }

    private void spread(long[] pool, int[] rows, int count) {
        long[] into = waiting.words;
        int filled = waiting.count;
        for (int i = 0, match = matchCount; i < count; i++, match++) {
            int program = programs[match];
            long bits = WordList.word(0, match << Programs.USED_BITS) | rows[i];
            WordList.spread(pool, Programs.startOf(program), Programs.lengthOf(program), bits, into, filled);
            filled += Programs.lengthOf(program);
        }
        waiting.count = filled;
    }

    private void unpack(long[] words, int count, int[] rows, int[] stateCells) {
        int[] cellOfMatch = cells;
        for (int i = 0, from = first; i < count; i++) {
            int detail = WordList.detail(words[from + i]);
            rows[i] = WordList.row(words[from + i]);
            stateCells[i] = cellOfMatch[detail >>> Programs.USED_BITS]
                    + ((detail & ((1 << Programs.USED_BITS) - 1)) >>> Programs.STATE_BITS);
        }
    }

    private int[] findUses(long[] words, int count, int[] useOfWord, int[] into) {
        for (int i = 0; i < count; i++) {
            int detail = WordList.detail(words[first + i]);
            into[i] = useOfWord[
                    Programs.startOf(programs[detail >>> Programs.USED_BITS]) + (detail & (Programs.MOST_STATES - 1))];
        }
        return into;
    }

    private int matchAt(int position) {
        return WordList.detail(work.runs.words[first + position]) >>> Programs.USED_BITS;
    }

    private GroupTable tableAt(int position) {
        return tables.get(tableNumbers[matchAt(position)]);
    }
}
