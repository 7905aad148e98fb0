package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.match.WordList;
import dev.millrace.engine.match.WordPool;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * The states of the folds in {@linkplain Template#isMixed mixed} templates. Each fold has a <em>program</em>, whose words have the three parts
 * that those of a {@link WordList} have.
 *
 * <pre>
 * program   the fold's template and slot, and its number of states; a step for each state
 * step      the state's form, its use of that, and its place in the cell
 * </pre>
 */
final class Programs {
    /** A longer list is worth a template of its own. */
    static final int MOST_STATES = 16;

    /** Something that lasts while any fold has it. */
    private static final class Shared<T> {
        final T value;
        int uses;

        Shared(T value) {
            this.value = value;
        }
    }

    final WordPool pool = new WordPool();
    final Slots<StateForm> forms = new Slots<>();

    /** By program. */
    private final IntArrayList starts = new IntArrayList();

    private final IntArrayList freePrograms = new IntArrayList();
    private final Map<Object, Shared<Integer>> formIds = new HashMap<>();
    private final Map<Bytes, Shared<CellLayout>> layouts = new HashMap<>();
    private final ObjIntConsumer<FoldShape.State> countUses;

    /** {@code countUses} is given 1 with the example of each new form, and -1 when that form goes. */
    Programs(ObjIntConsumer<FoldShape.State> countUses) {
        this.countUses = countUses;
    }

    static int stateCountOf(long firstWord) {
        return WordList.row(firstWord);
    }

    static int offsetOf(long step) {
        return WordList.row(step);
    }

    /** Above every program. */
    int limit() {
        return starts.size();
    }

    int startOf(int program) {
        return starts.elements()[program];
    }

    /** Reads a program of the usual length, and returns something of it. */
    long touch(int program) {
        return pool.words[startOf(program)] + pool.words[startOf(program) + 4];
    }

    /** Returns the program. There is at least one state. */
    int add(int template, int slot, List<FoldShape.State> states, CellLayout layout) {
        int start = pool.take(1 + states.size());
        pool.words[start] = WordList.word(template, slot) | states.size();
        for (int at = 0; at < states.size(); at++) {
            FoldShape.State state = states.get(at);
            int form = acquire(formIds, StateForm.keyOf(state), () -> {
                countUses.accept(state, 1);
                return forms.add(new StateForm(state));
            });
            pool.words[start + 1 + at] = WordList.word(form, forms.get(form).addUse(state)) | layout.offsetOf(at);
        }
        int program = freePrograms.isEmpty() ? starts.size() : freePrograms.popInt();
        if (program == starts.size()) {
            starts.add(start);
        } else {
            starts.set(program, start);
        }
        return program;
    }

    /** One instance for all equal layouts, so that it stays in the cache. */
    CellLayout share(CellLayout layout) {
        return acquire(layouts, layout.description(), () -> layout);
    }

    void remove(int program, CellLayout layout) {
        int start = startOf(program);
        int length = 1 + stateCountOf(pool.words[start]);
        for (int at = start + 1; at < start + length; at++) {
            int id = WordList.key(pool.words[at]);
            StateForm form = forms.get(id);
            form.removeUse(WordList.detail(pool.words[at]));
            if (release(formIds, StateForm.keyOf(form.example))) {
                countUses.accept(form.example, -1);
                forms.remove(id);
            }
        }
        pool.giveBack(start, length);
        freePrograms.add(program);
        release(layouts, layout.description());
    }

    private static <K, T> T acquire(Map<K, Shared<T>> all, K key, Supplier<T> maker) {
        Shared<T> shared = all.computeIfAbsent(key, absent -> new Shared<>(maker.get()));
        shared.uses++;
        return shared.value;
    }

    /** Returns whether that was its last use. */
    private static <K, T> boolean release(Map<K, Shared<T>> all, K key) {
        return all.computeIfPresent(key, (same, shared) -> --shared.uses == 0 ? null : shared) == null;
    }
}
