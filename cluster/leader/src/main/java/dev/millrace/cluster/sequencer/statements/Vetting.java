package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.sequencer.commands.Decision;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Name;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's check of a long request, a little in each tick. Only its verdict is logged, so the other voters do none of this work, and
 * a new leader begins it again.
 */
public final class Vetting {
    /** A few milliseconds of the loop, in cold code. */
    private static final int STATEMENTS_A_TICK = 1500;

    private final ClusterView view;
    private final Registry registry;
    private final Gathering.Whole whole;
    private final Submission.Definitions request;
    private final LongSupplier roomBytes;
    private final Chores chores = new Chores();
    private Decision.@Nullable Vetted verdict;

    public Vetting(ClusterView view, Registry registry, Gathering.Whole whole, LongSupplier roomBytes) {
        this.view = view;
        this.registry = registry;
        this.whole = whole;
        this.roomBytes = roomBytes;
        request = whole.request();
        if (Instalments.areIn(request)) {
            tryOut(Instalments.oneByOne(request), refusal -> conclude(refusal, new long[0]));
        } else if (DropList.isLong(request)) {
            tryOut(
                    DropList.doubtful(request, view, this::isAllowed, chores),
                    refusal -> conclude(refusal, new long[0]));
        } else {
            MixedList.sort(request, view, this::isAllowed, chores, this::tryReordered);
        }
    }

    /** Null until the check is done. */
    public Decision.@Nullable Vetted goOn() {
        chores.doSome(STATEMENTS_A_TICK);
        return verdict;
    }

    private void tryReordered(@Nullable MixedList list) {
        if (list == null) {
            tryAsWritten();
            return;
        }
        tryOut(list.doubtful(chores), refusal -> {
            if (refusal == null) {
                conclude(null, list.plan());
            } else {
                tryAsWritten();
            }
        });
    }

    /** Only this order gives the refusal that a short request would get. */
    private void tryAsWritten() {
        tryOut(request.statements(), refusal -> conclude(refusal, null));
    }

    private void tryOut(Iterable<Definition> statements, Consumer<Outcome.@Nullable Refused> then) {
        Trial trial = new Trial(view, registry, request.caller());
        chores.each(statements, trial::add);
        chores.then(() -> then.accept(trial.finish(roomBytes.getAsLong())));
    }

    private void conclude(Outcome.@Nullable Refused refusal, long @Nullable [] plan) {
        verdict = new Decision.Vetted(
                whole.envelope().incarnation(), whole.envelope().number(), refusal, plan);
    }

    private boolean isAllowed(Name query) {
        return registry.mayChange(request.caller(), query);
    }
}
