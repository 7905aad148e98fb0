package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.Lookup;
import dev.millrace.records.MillraceException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps up with an alarm's shelves. A replica may lack the orders of the open epoch, but those come after every result that it has given. So
 * a change never waits for more than the read under way and the next, however many orders follow.
 */
final class ShelfWatch {
    private final SinkHost.Context context;
    private final long sinkCreatedAt;
    private final Runnable onRead;
    private final Consumer<MillraceException> onError;
    private @Nullable Shelves shelves;
    /** It knows of every order before this time. */
    private long knownBefore = Long.MIN_VALUE;

    /** The first order that it has seen in the view, and does not know yet. */
    private long awaitedOrderAt = Long.MAX_VALUE;

    private long knownOrderAt;
    private boolean isReading;

    ShelfWatch(SinkHost.Context context, long sinkCreatedAt, Runnable onRead, Consumer<MillraceException> onError) {
        this.context = context;
        this.sinkCreatedAt = sinkCreatedAt;
        this.onRead = onRead;
        this.onError = onError;
    }

    /** Begins a read if one could tell more. The alarm is null once it has been dropped, and its shelves have gone with it. */
    void review(@Nullable QueryInfo alarm, long lastOrderAt) {
        if (knowsOrderAt(lastOrderAt)) {
            knownOrderAt = lastOrderAt;
            return;
        }
        awaitedOrderAt = Math.min(awaitedOrderAt, lastOrderAt);
        if (isReading) {
            return;
        } else if (alarm == null) {
            take(Shelves.GONE, Long.MAX_VALUE);
            return;
        }
        long closed = alarm.lastClosing(context.view().time());
        // A sink is told of no order from before it, so no later read would make up for one that this lacks.
        boolean mayLackEarlierOrder =
                closed <= sinkCreatedAt && context.view().backdated().createdAt(alarm) < sinkCreatedAt;
        if (closed > knownBefore && !mayLackEarlierOrder) {
            isReading = true;
            context.berth()
                    .read(
                            alarm.name(),
                            new Lookup.Shelved(),
                            context.replyTo(
                                    lines -> context.queue()
                                            .submit(() -> Shelves.of(lines.get(0), alarm.startsAt()), read -> {
                                                isReading = false;
                                                take(read, closed);
                                                onRead.run();
                                            }),
                                    onError));
        }
    }

    boolean knowsOrderAt(long time) {
        return time < knownBefore;
    }

    /** It knows of every order through this time. */
    long knownThrough(long lastOrderAt, long now) {
        return knowsOrderAt(lastOrderAt) ? now : knownBefore - 1;
    }

    boolean hasRead() {
        return shelves != null;
    }

    Shelves shelves() {
        return Objects.requireNonNull(shelves);
    }

    /** The time of an order that it knows of, and that is about the latest such, or 0. */
    long knownOrderAt() {
        return knownOrderAt;
    }

    long heldBytes() {
        return shelves == null ? 0 : shelves.heldBytes();
    }

    private void take(Shelves read, long closed) {
        shelves = read;
        knownBefore = closed;
        if (knowsOrderAt(awaitedOrderAt)) {
            knownOrderAt = awaitedOrderAt;
            awaitedOrderAt = Long.MAX_VALUE;
        }
    }
}
