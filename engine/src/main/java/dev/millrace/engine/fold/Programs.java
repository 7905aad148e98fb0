package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.match.WordList;
import dev.millrace.engine.match.WordPool;
import dev.millrace.engine.sharing.FoldShape;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * The states of the folds in {@linkplain Template#isMixed mixed} templates. A fold's <em>program</em> has a word for each of its states,
 * as a {@link WordList} takes it: the key is the state's form, and the detail is its place in the cell above its place in the program.
 */
final class Programs {
    /** A longer list is worth a template of its own. */
    static final int MOST_STATES = 16;

    static final int STATE_BITS = Integer.numberOfTrailingZeros(MOST_STATES);

    /** Of a word's detail. No state takes 32 words. */
    static final int USED_BITS = 2 * STATE_BITS + 5;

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

    /** Beside each word, which of its form's uses it is. */
    int[] uses = IntArrays.EMPTY_ARRAY;

    private final Map<Object, Shared<Integer>> formIds = new HashMap<>();
    private final Map<Bytes, Shared<CellLayout>> layouts = new HashMap<>();
    private final ObjIntConsumer<FoldShape.State> countUses;

    /** {@code countUses} is given 1 with the example of each new form, and -1 when that form goes. */
    Programs(ObjIntConsumer<FoldShape.State> countUses) {
        this.countUses = countUses;
    }

    static int startOf(int program) {
        return program >>> STATE_BITS;
    }

    static int lengthOf(int program) {
        return 1 + (program & (MOST_STATES - 1));
    }

    /** Returns the program. There is at least one state. */
    int add(List<FoldShape.State> states, CellLayout layout) {
        int start = pool.take(states.size());
        uses = IntArrays.grow(uses, start + states.size());
        for (int at = 0; at < states.size(); at++) {
            FoldShape.State state = states.get(at);
            int form = acquire(formIds, StateForm.keyOf(state), () -> {
                countUses.accept(state, 1);
                return forms.add(new StateForm(state));
            });
            pool.words[start + at] = WordList.word(form, layout.offsetOf(at) << STATE_BITS | at);
            uses[start + at] = forms.get(form).addUse(state);
        }
        return start << STATE_BITS | (states.size() - 1);
    }

    /** One instance for all equal layouts, so that it stays in the cache. */
    CellLayout share(CellLayout layout) {
        return acquire(layouts, layout.description(), () -> layout);
    }

    void remove(int program, CellLayout layout) {
        for (int at = startOf(program); at < startOf(program) + lengthOf(program); at++) {
            int id = WordList.key(pool.words[at]);
            StateForm form = forms.get(id);
            form.removeUse(uses[at]);
            if (release(formIds, StateForm.keyOf(form.example))) {
                countUses.accept(form.example, -1);
                forms.remove(id);
            }
        }
        pool.giveBack(startOf(program), lengthOf(program));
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
