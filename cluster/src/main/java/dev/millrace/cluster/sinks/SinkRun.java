package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.Tick;
import org.jspecify.annotations.Nullable;

/** One try at a sink on this node, as its host sees it. At any trouble it closes, and another begins from the view. */
interface SinkRun {
    void start();

    /** Whether it may go on, now that the view has this of its sink. */
    boolean isStillFor(@Nullable Sink now);

    void followRunners(String address, Runners runners);

    /** Begins the next step, if one is due. */
    void proceed();

    default void onTick(Tick tick) {}

    /** It has missed ticks. */
    default void onViewReplaced() {}

    void close();
}
