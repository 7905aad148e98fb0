package dev.millrace.simulator.check;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.simulator.history.History;
import dev.millrace.simulator.history.Session;

/** A subscriber that reads hears a steady beat of progress, and an error if its node is cut off. */
public final class NeverSilentlyStale implements Promise {
    /** The beat is 100 ms, and so is the grain of the measure. */
    private static final long LONGEST_SILENCE_MS = 400;

    /** The promised 2 s, and time for frames that were already on their way. */
    private static final long LONGEST_CUT_OFF_MS = 3500;

    @Override
    public void check(History history, Reference reference) {
        for (Session session : history.sessions) {
            require(
                    session.longestSilenceMs <= LONGEST_SILENCE_MS,
                    () -> session + " was silent for " + session.longestSilenceMs + " ms");
            require(
                    session.longestCutOffMs <= LONGEST_CUT_OFF_MS,
                    () -> session + " outlived its node's link by " + session.longestCutOffMs + " ms");
            long reached = 0;
            for (Session.Heard heard : session.lines) {
                if (heard.line() instanceof ResultLine.Progress progress) {
                    require(progress.time() >= reached, () -> session + " fell back to " + progress);
                    require(
                            progress.time() <= heard.at() + history.clockLeadMs,
                            () -> session + " heard " + progress + " at " + heard.at());
                    reached = progress.time();
                }
            }
        }
    }

    /** It comes after every other check, so that a seed which shows the open bug N10 has been held to all the rest. */
    public void checkInsideWindows(History history) {
        for (Session session : history.sessions) {
            require(
                    session.longestBreakInWindowMs <= LONGEST_SILENCE_MS,
                    () -> session + " stood inside a window for " + session.longestBreakInWindowMs + " ms");
        }
    }
}
