package dev.millrace.cluster.view;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reducers that a leader of release 0.5.0 chose. This build does not use them, and as the leader it tells the older nodes not to. */
public final class EarlierReducers implements ViewPart {
    private Change.@Nullable ReducersChosen seated;

    EarlierReducers() {}

    public void dismiss(long time, Consumer<Change> make) {
        if (seated != null) {
            List<Integer> noHands =
                    Collections.nCopies(seated.plan().handsByLane().size(), 0);
            make.accept(new Change.ReducersChosen(time, new ReducerPlan(List.of(), noHands)));
        }
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(
                Change.ReducersChosen.class,
                chosen -> seated = chosen.plan().memberIds().isEmpty() ? null : chosen);
    }

    @Override
    public void snapshot(List<Change> changes) {
        if (seated != null) {
            changes.add(seated);
        }
    }

    @Override
    public void clear() {
        seated = null;
    }
}
