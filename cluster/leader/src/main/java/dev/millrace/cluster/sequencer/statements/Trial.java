package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.records.MillraceException;
import org.jspecify.annotations.Nullable;

/** Finds whether {@link Registry#define} would refuse some statements, and changes nothing. Ticks may pass between any two of them. */
final class Trial {
    private final Rights rights;
    private final Draft draft;
    private final CatalogRoom room;
    private @Nullable MillraceException refusal;

    Trial(ClusterView view, Registry registry, Caller caller) {
        room = new CatalogRoom(view, registry);
        rights = new Rights(caller, view);
        draft = new Draft(view, registry, view.time() + 1);
    }

    void add(Definition definition) {
        if (refusal != null) {
            return;
        }
        try {
            draft.add(definition);
            room.add(draft.steps());
            rights.admit(draft.steps().stream().map(Draft.Step::change).toList());
        } catch (MillraceException refused) {
            refusal = refused;
        }
        draft.steps().clear();
        draft.results().clear();
    }

    /** Null if all of them would be applied. */
    Outcome.@Nullable Refused finish(long roomBytes) {
        MillraceException found = refusal;
        try {
            if (found == null) {
                room.require(roomBytes);
                draft.conclude(rights);
            }
        } catch (MillraceException refused) {
            found = refused;
        }
        return found == null ? null : new Outcome.Refused(found.code(), found.getMessage());
    }
}
