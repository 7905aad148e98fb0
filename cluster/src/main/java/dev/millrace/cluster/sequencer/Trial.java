package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.records.MillraceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Finds whether {@link Registry#define} would refuse some statements, and changes nothing. Ticks may pass between any two of them. */
final class Trial {
    private final ClusterView view;
    private final Registry registry;
    private final Caller caller;
    private final Draft draft;
    /** Whoever derives a stream may drop it again. */
    private final Map<Integer, Change> derivedById = new HashMap<>();

    private long neededBytes;
    private @Nullable MillraceException refusal;

    Trial(ClusterView view, Registry registry, Caller caller) {
        this.view = view;
        this.registry = registry;
        this.caller = caller;
        draft = new Draft(view, registry, view.time() + 1);
    }

    void add(Definition definition) {
        if (refusal != null) {
            return;
        }
        try {
            draft.add(definition);
            neededBytes += CatalogRoom.neededFor(draft.steps(), view.catalog(), registry);
            registry.owners().judge(caller, changesToJudge(), view);
        } catch (MillraceException refused) {
            refusal = refused;
        }
        draft.steps().clear();
        draft.results().clear();
    }

    /** Null if all of them would be applied. */
    Outcome.@Nullable Refused finish(long roomBytes) {
        MillraceException found =
                refusal != null ? refusal : CatalogRoom.refusalOf(neededBytes, view.catalog(), registry, roomBytes);
        return found == null ? null : new Outcome.Refused(found.code(), found.getMessage());
    }

    private List<Change> changesToJudge() {
        List<Change> changes = new ArrayList<>();
        for (Draft.Step step : draft.steps()) {
            if (step.change() instanceof Change.StreamDerived derived) {
                derivedById.put(derived.stream().streamId(), derived);
            } else if (step.change() instanceof Change.StreamDropped dropped) {
                Optional.ofNullable(derivedById.get(dropped.streamId())).ifPresent(changes::add);
            }
            changes.add(step.change());
        }
        return changes;
    }
}
