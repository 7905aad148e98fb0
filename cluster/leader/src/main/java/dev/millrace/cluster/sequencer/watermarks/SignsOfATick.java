package dev.millrace.cluster.sequencer.watermarks;

import dev.millrace.cluster.view.Submission;
import java.util.HashSet;
import java.util.Set;

/**
 * The signs that one tick has had for many streams at once. They pile up while the ticks are slow, and each is a pass over those streams. If
 * every repeat were followed, a slow tick would make the next one slower.
 */
final class SignsOfATick {
    private final Set<Submission> seen = new HashSet<>();

    /** Notes the submission, and says whether the tick has had just the same sign already. */
    boolean isRepeat(Submission submission) {
        Submission bare = submission instanceof Submission.Stalled stalled ? stalled.sign() : submission;
        boolean isForMany = bare instanceof Submission.NodeHeldUp
                || (bare instanceof Submission.HeldUp sign && sign.streamId() == null);
        return isForMany && !seen.add(submission);
    }
}
