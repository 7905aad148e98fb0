package dev.millrace.cluster.ticks;

import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's link to the sequencer: ticks come down it, and submissions go up. */
public interface Ticks {
    /** A node that has had no tick for this long counts as cut off. */
    long CUT_OFF_MS = 2_000;

    /** A submission that has had no receipt for this long has an unknown outcome. A statement or a barrier does not count a pause of this node. */
    long SUBMIT_WITHIN_MS = 4_000;

    /** Always the same object. It is empty at first, and may be stale: see {@link #afterFreshTick}. */
    ClusterView view();

    /** This node's entry, once the sequencer has admitted this start of it. The view was fresh at that moment. */
    @Nullable
    Member self();

    /** How long ago the view last moved on. */
    long silenceMs();

    /** How long a silence makes this node cut off just now. It is longer while syncs are slow and the nodes above it are still heard, since each tick waits for the voters'. */
    default long cutOffMs() {
        return CUT_OFF_MS;
    }

    void addListener(Listener listener);

    /** The tick, if it is among those that this node has in memory. It may be from before the view was replaced. */
    @Nullable
    Tick recent(long index);

    /**
     * Has the submission applied at most once, sending it again as needed for a few seconds. The callback runs on a
     * later turn of the loop, after the view and the listeners have taken the tick with the receipt.
     */
    void submit(Submission submission, Consumer<Outcome> then);

    /** Asks for each tick at once for a while, because this node has work that waits on them. */
    default void hurry() {}

    /** Sends this node's next report on the loop's next turn, for news that no submission can carry. */
    default void reportSoon() {}

    /** Sends it to the leader once. It is not logged, and has no receipt. */
    void vouch(Vouch vouch);

    /** Waits until the view holds a tick that was committed after this call, or gives up with an error to pass on. */
    void afterFreshTick(Runnable then, Consumer<MillraceException> otherwise);

    /** The same, for a step that serves one client. A node's link runs it under {@link Loop#contain}. */
    default void answerAfterFreshTick(Runnable then, Consumer<MillraceException> otherwise) {
        afterFreshTick(then, otherwise);
    }

    /** Looks up a name from a URL. It is called unknown only on the word of a fresh tick. */
    default void findStream(String name, Consumer<StreamInfo> then, Consumer<MillraceException> otherwise) {
        StreamInfo known = view().catalog().findStream(name);
        if (known != null && self() != null) {
            then.accept(known);
        } else {
            findCurrentStream(name, then, otherwise);
        }
    }

    default void findCurrentStream(String name, Consumer<StreamInfo> then, Consumer<MillraceException> otherwise) {
        afterFreshTick(
                () -> {
                    StreamInfo fresh = view().catalog().findStream(name);
                    if (fresh == null) {
                        otherwise.accept(
                                new MillraceException(ErrorCode.UNKNOWN_STREAM, "there is no stream named " + name));
                    } else {
                        then.accept(fresh);
                    }
                },
                otherwise);
    }

    interface Listener {
        /** The view has just applied the tick. */
        void onTick(Tick tick);

        /** The view has jumped ahead, so the listener has missed ticks. */
        void onViewReplaced();
    }
}
