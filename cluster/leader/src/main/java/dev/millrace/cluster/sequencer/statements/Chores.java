package dev.millrace.cluster.sequencer.statements;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Passes over long collections, one after another, that can be left off after any element. */
final class Chores {
    /** Each does one element, and gives false if it had none left. */
    private final Deque<BooleanSupplier> passes = new ArrayDeque<>();

    /** The collection is first looked at when the earlier passes are done, so they may fill it. */
    <T> void each(Iterable<T> elements, Consumer<T> action) {
        then(() -> {
            Iterator<T> rest = elements.iterator();
            passes.addFirst(() -> {
                boolean hasMore = rest.hasNext();
                if (hasMore) {
                    action.accept(rest.next());
                }
                return hasMore;
            });
        });
    }

    void then(Runnable action) {
        passes.add(() -> {
            action.run();
            return false;
        });
    }

    void doSome(int elements) {
        for (int done = 0; done < elements && !passes.isEmpty(); done++) {
            BooleanSupplier pass = passes.element();
            if (!pass.getAsBoolean()) {
                passes.remove(pass);
            }
        }
    }

    void doAll() {
        doSome(Integer.MAX_VALUE);
    }
}
