package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.statements.DropList;
import dev.millrace.cluster.sequencer.statements.Instalments;
import dev.millrace.cluster.sequencer.statements.Mentions;
import dev.millrace.cluster.sequencer.statements.MixedList;
import dev.millrace.cluster.sequencer.statements.Registry;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.time.rules.Level3;
import dev.millrace.engine.time.rules.Level5;
import dev.millrace.engine.time.rules.Level7;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The long requests from before {@link Level7#LONG_REQUESTS_COME_IN_PIECES}, or from a node whose view has yet to reach that. Each comes whole, and
 * every voter checks it at once.
 */
final class OnePieceRequests {
    private final ClusterView view;
    private final Registry registry;
    private final Instalments instalments;
    private final Repeats repeats;
    private final Function<Submission.Definitions, Outcome> applyWhole;

    OnePieceRequests(
            ClusterView view,
            Registry registry,
            Instalments instalments,
            Repeats repeats,
            Function<Submission.Definitions, Outcome> applyWhole) {
        this.view = view;
        this.registry = registry;
        this.instalments = instalments;
        this.repeats = repeats;
        this.applyWhole = applyWhole;
    }

    boolean has(Submission submission) {
        return Instalments.areIn(submission)
                || (view.follows(Level5.MIXED_REQUESTS_GO_IN_INSTALMENTS) && MixedList.isLong(submission))
                || (view.follows(Level3.DROP_LISTS_GO_IN_INSTALMENTS) && DropList.isLong(submission));
    }

    /** Null if its outcome is still to come. */
    @Nullable
    Outcome begin(Envelope envelope, long roomBytes) {
        Submission.Definitions request = (Submission.Definitions) envelope.submission();
        if (MixedList.isLong(request)) {
            long[] plan = registry.planOf(request, view.time(), roomBytes);
            if (plan == null) {
                return applyWhole.apply(request);
            }
            instalments.beginMixed(envelope, plan);
            return null;
        }
        List<Definition> statements = Instalments.areIn(request) ? Instalments.allOf(request) : List.of();
        Outcome.Refused refused = DropList.isLong(request)
                ? registry.checkDrops(request, view.time())
                : registry.check(request.caller(), statements, view.time(), roomBytes);
        if (refused != null) {
            return repeats.remembered(request, refused);
        }
        instalments.begin(envelope, Mentions.of(statements), view.catalog());
        return null;
    }
}
