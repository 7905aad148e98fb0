package dev.millrace.cluster.reduce;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one reducer last said about a hand that is overdue. */
final class Inquiry {
    private static final long ANSWER_WITHIN_MS = 500;
    private static final long AWAITED = Long.MAX_VALUE;

    private final Hand hand;
    private final String address;
    private Hand.State state = Hand.State.WORKING;
    private @Nullable BitSet lacking;
    private long askAtMs = Long.MIN_VALUE;
    private int answers;

    Inquiry(Hand hand, String address) {
        this.hand = hand;
        this.address = address;
    }

    /** A hand that was said to be sent, and is still awaited, has been lost. It is asked for again, with these partitions. */
    void askIfDue(Messenger messenger, Clock clock, long gapMs, long time, Supplier<List<Integer>> partitions) {
        if (clock.steadyMs() < askAtMs) {
            return;
        }
        askAtMs = AWAITED;
        messenger.ask(
                address,
                new Hand.AskAboutHand(hand, time, state == Hand.State.SENT ? partitions.get() : List.of()),
                Hand.Progress.class,
                ANSWER_WITHIN_MS,
                progress -> {
                    state = progress.state();
                    lacking = BitSet.valueOf(progress.lacking());
                    // Each answer costs a busy reducer time, so the longer it takes, the less often it is asked.
                    askAtMs = clock.steadyMs() + ++answers * gapMs;
                },
                () -> askAtMs = Long.MIN_VALUE);
    }

    boolean isAwaited() {
        return askAtMs == AWAITED;
    }

    boolean isUnable() {
        return state == Hand.State.UNABLE;
    }

    /** Null until it has answered. See {@link Hand.Progress}. */
    @Nullable
    BitSet lacking() {
        return lacking;
    }
}
