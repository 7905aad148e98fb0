package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The terms of a tree by id, in arrays. One that is removed is only marked dead, since it may be in many leaves, and its id is
 * free again once they have all been swept.
 */
final class Terms {
    static final long DEAD = -1;
    static final int NONE = -1;

    long[][] boxes = {};
    long[][] formulas = {};

    /** The template and slot of its fold, as the key and detail of a {@link WordList}, or {@link #DEAD}. */
    long[] targets = LongArrays.EMPTY_ARRAY;

    /** If its filter has several terms, the id of the first. A row that passes several must count once. */
    int[] owners = IntArrays.EMPTY_ARRAY;

    /** The id of its residual (high half) and of its constants there, or {@link #NONE}. */
    long[] residuals = LongArrays.EMPTY_ARRAY;

    /** Those whose filter may meet faults in its other terms, so that no cell settles it. */
    private final BitSet inconclusive = new BitSet();

    private final IntArrayList dead = new IntArrayList();
    private final IntArrayList free = new IntArrayList();
    private int limit;
    private long words;
    private int templateLimit;

    int add(long[] box, long[] formula, int template, int slot) {
        int id = free.isEmpty() ? limit++ : free.popInt();
        if (id == targets.length) {
            targets = LongArrays.grow(targets, id + 1);
            boxes = Arrays.copyOf(boxes, targets.length);
            formulas = Arrays.copyOf(formulas, targets.length);
            owners = Arrays.copyOf(owners, targets.length);
            residuals = Arrays.copyOf(residuals, targets.length);
        }
        boxes[id] = box;
        formulas[id] = formula.length == 0 ? LongArrays.EMPTY_ARRAY : formula;
        targets[id] = WordList.word(template, slot);

        templateLimit = Math.max(templateLimit, template + 1);
        owners[id] = NONE;
        residuals[id] = NONE;
        inconclusive.clear(id);
        words += wordsOf(id);
        return id;
    }

    void setOwner(int id, int owner, boolean mayFault) {
        owners[id] = owner;
        inconclusive.set(id, mayFault);
    }

    void setResidual(int id, long residual) {
        residuals[id] = residual;
    }

    void remove(int id) {
        words -= wordsOf(id);

        targets[id] = DEAD;
        residuals[id] = NONE;
        boxes[id] = LongArrays.EMPTY_ARRAY;
        formulas[id] = LongArrays.EMPTY_ARRAY;
        dead.add(id);
    }

    /** Once no leaf lists a dead term. */
    void freeDead() {
        free.addAll(dead);
        dead.clear();
    }

    boolean isDead(int id) {
        return targets[id] == DEAD;
    }

    /** Its residual and its constants there, as the key and detail of a {@link WordList}. */
    long doubtOf(int id) {
        return WordList.word(Residuals.idOf(residuals[id]), (int) residuals[id]);
    }

    boolean isConclusive(int id) {
        return !inconclusive.get(id);
    }

    int template(int id) {
        return WordList.key(targets[id]);
    }

    int slot(int id) {
        return WordList.detail(targets[id]);
    }

    int limit() {
        return limit;
    }

    /** Above the template of any term. */
    int templateLimit() {
        return templateLimit;
    }

    int deadCount() {
        return dead.size();
    }

    int liveCount() {
        return limit - free.size() - dead.size();
    }

    /** The size of the live ones. */
    long words() {
        return words;
    }

    private int wordsOf(int id) {
        return 1 + boxes[id].length + formulas[id].length;
    }
}
