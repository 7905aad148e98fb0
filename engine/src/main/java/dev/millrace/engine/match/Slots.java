package dev.millrace.engine.match;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives things small numbers, which are reused, so that inner loops can keep facts about them in arrays. */
public final class Slots<T> {
    private final List<@Nullable T> values = new ArrayList<>();
    private final IntArrayList free = new IntArrayList();

    /** The slot that the next {@link #add} will use. */
    public int next() {
        return free.isEmpty() ? values.size() : free.topInt();
    }

    public int add(T value) {
        if (free.isEmpty()) {
            values.add(value);
            return values.size() - 1;
        }
        values.set(free.topInt(), value);
        return free.popInt();
    }

    public T get(int slot) {
        return Objects.requireNonNull(values.get(slot));
    }

    /** Null if the slot is free. */
    public @Nullable T find(int slot) {
        return values.get(slot);
    }

    public void remove(int slot) {
        values.set(slot, null);
        free.add(slot);
    }

    public boolean isEmpty() {
        return free.size() == values.size();
    }

    /** Above every slot that has ever been used. */
    public int limit() {
        return values.size();
    }
}
