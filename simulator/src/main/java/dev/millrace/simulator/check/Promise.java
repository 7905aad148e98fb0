package dev.millrace.simulator.check;

import dev.millrace.simulator.history.History;
import java.util.List;
import java.util.function.Supplier;

/** A check of one finished run. */
public interface Promise {
    /** Throws {@link Violation} if the promise was broken. */
    void check(History history, Reference reference);

    /** Those about the log come first, because the reference's results are worked out from it. */
    static void checkAll(History history) {
        Reference reference = new Reference(history);
        List.of(
                        new Saved(),
                        new RefusedNotDropped(),
                        new NoAmnesia(),
                        new Seen(),
                        new DoubtsOnlyWithCause(),
                        new Final(),
                        new Marked(),
                        new ToldOfStalls(),
                        new QuietWhenHealthy(),
                        new NotOurDelay(),
                        new Judged(),
                        new RaisedIsExact(),
                        new Posted(),
                        new Counted(),
                        new Recognized(),
                        new LatestIsExact(),
                        new Seamless(),
                        new Stacked(),
                        new ToldThroughLayers(),
                        new EvenlyStamped(),
                        new NeverSilentlyStale(),
                        new Prompt(),
                        new BarelyFlinches())
                .forEach(promise -> promise.check(history, reference));
    }

    default void require(boolean kept, Supplier<String> evidence) {
        if (!kept) {
            throw new Violation(getClass().getSimpleName(), evidence.get());
        }
    }
}
