package dev.millrace.cluster.routing;

import dev.millrace.cluster.log.Turn;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One producer's unanswered requests at this node. Each that names a number to follow is routed, and later packed, only after that one.
 * The sequencer has the last word on order, so this only spares it refusals, and the disks their rows. A request waits only for a lower
 * number, so no waits form a circle.
 */
final class Pipeline {
    /** Requests come on separate connections, and pass each other by less than this. */
    private static final long ARRIVAL_PATIENCE_MS = 100;

    /** In an overload a refusal may wait this long behind earlier replies on its connection, and more requests follow the refused one meanwhile. */
    private static final long REFUSAL_UNHEARD_MS = 1000;

    private static final long NONE = -1;

    private enum Stage {
        ARRIVED,
        ROUTED,
        PACKED,
        ANSWERED
    }

    private record Watcher(Stage stage, Runnable task) {}

    private final Clock clock;
    private final Loop loop;

    /** The newest copy of each number. Never iterated. */
    private Map<Long, Place> places = Map.of();

    /** By the number that has yet to come. Never iterated. */
    private Map<Long, Consumer<Place>> expected = Map.of();

    private long highestAcknowledged = NONE;

    /** The request that follows it may still be on its way here. It counts only briefly, since it may get in by another node. */
    private long lastRefused = NONE;

    private long refusedAtMs;
    private boolean wasLastShed;

    Pipeline(Clock clock, Loop loop) {
        this.clock = clock;
        this.loop = loop;
    }

    Place enter(ProducerNumber number, CompletableFuture<Ack> reply) {
        Place place = new Place(number);
        places = writable(places);
        places.put(number.sequence(), place);
        lastRefused = lastRefused == number.sequence() ? NONE : lastRefused;
        Consumer<Place> follower = expected.get(number.sequence());
        expected = without(expected, number.sequence());
        if (follower != null) {
            follower.accept(place);
        }
        loop.whenDone(reply, (ack, failure) -> place.onAnswered(failure));
        return place;
    }

    /** Empty maps are shared, so that a producer with no request here takes next to no memory. */
    private static <V> Map<Long, V> writable(Map<Long, V> map) {
        return map.isEmpty() ? new HashMap<>(4) : map;
    }

    private static <V> Map<Long, V> without(Map<Long, V> map, long sequence) {
        if (!map.isEmpty()) {
            map.remove(sequence);
        }
        return map.isEmpty() ? Map.of() : map;
    }

    /** One copy of a request. */
    final class Place implements Turn {
        private final ProducerNumber number;
        private final List<Watcher> watchers = new ArrayList<>(0);
        private Stage stage = Stage.ARRIVED;
        private @Nullable Place before;

        /** The nearest request, of this one and those that it follows here, that {@linkplain #goAhead goes ahead}. */
        private @Nullable Place stray;

        private @Nullable Way way;
        private boolean isRefused;
        private boolean followsRefusal;

        /** It was refused for an overload, or for following one that was. */
        private boolean isShed;

        private Place(ProducerNumber number) {
            this.number = number;
            long after = number.after().orElse(NONE);
            if (after > highestAcknowledged) {
                before = places.get(after);
                followsRefusal = before == null
                        && after == lastRefused
                        && clock.steadyMs() - refusedAtMs < (wasLastShed ? REFUSAL_UNHEARD_MS : ARRIVAL_PATIENCE_MS);
                isShed = followsRefusal && wasLastShed;
                stray = before == null ? null : before.stray;
            }
        }

        /** Whether this node has yet to see the request that it follows. */
        boolean isEarly() {
            return before == null && !followsRefusal && number.after().orElse(NONE) > highestAcknowledged;
        }

        /** For an early request: it is copied without waiting for the one that it follows, and the leader puts them in order. */
        void goAhead() {
            stray = this;
        }

        @Override
        public boolean goesAlone() {
            return stray != null && stray.stage != Stage.ANSWERED;
        }

        boolean followsUnrouted() {
            return before != null && before.stage == Stage.ARRIVED;
        }

        /** Runs the task once the request that it follows has come, or seems to have gone to another node. */
        void afterArrival(Runnable task) {
            long after = number.after().orElseThrow();
            Loop.Timer patience = loop.schedule(ARRIVAL_PATIENCE_MS, () -> {
                expected = without(expected, after);
                task.run();
            });
            Consumer<Place> onArrival = arrived -> {
                patience.cancel();
                before = arrived;
                stray = arrived.stray;
                loop.execute(task);
            };
            expected = writable(expected);
            expected.merge(after, onArrival, Consumer::andThen);
        }

        void afterRouting(Runnable task) {
            after(Stage.ROUTED, task);
        }

        void afterAnswer(Runnable task) {
            after(Stage.ANSWERED, task);
        }

        /** Null unless the request that it follows is under way. */
        @Nullable
        Way wayBefore() {
            return before == null || before.stage == Stage.ANSWERED ? null : before.way;
        }

        /** Null unless the request that it follows has been refused. */
        @Nullable
        MillraceException refusal() {
            return followsRefusal || (before != null && before.isRefused) ? number.outOfOrder() : null;
        }

        void onRouted(Way chosen) {
            way = chosen;
            reach(Stage.ROUTED);
        }

        @Override
        public void await(Runnable pack, Consumer<MillraceException> refuse) {
            after(Stage.PACKED, () -> {
                MillraceException refusal = refusal();
                if (refusal != null) {
                    refuse.accept(refusal);
                } else {
                    pack.run();
                    reach(Stage.PACKED);
                }
            });
        }

        private void after(Stage awaited, Runnable task) {
            if (before == null || before.stage.compareTo(awaited) >= 0) {
                task.run();
            } else {
                before.watchers.add(new Watcher(awaited, task));
            }
        }

        private void onAnswered(@Nullable Throwable failure) {
            boolean isAcknowledged = failure == null;
            isShed |= (before != null && before.isShed)
                    || (failure instanceof MillraceException refusal && refusal.code() == ErrorCode.OVERLOADED);
            boolean wasNewest = equals(places.get(number.sequence()));
            places = wasNewest ? without(places, number.sequence()) : places;
            if (isAcknowledged) {
                highestAcknowledged = Math.max(highestAcknowledged, number.sequence());
            } else if (wasNewest) {
                lastRefused = number.sequence();
                refusedAtMs = clock.steadyMs();
                wasLastShed = isShed;
            }
            isRefused = !isAcknowledged;
            before = null;
            stray = null;
            reach(Stage.ANSWERED);
        }

        /** Followers go on in tasks of their own, so that a long chain needs no deep stack. */
        private void reach(Stage reached) {
            if (reached.compareTo(stage) > 0) {
                stage = reached;
                watchers.removeIf(watcher -> {
                    boolean isDue = watcher.stage().compareTo(reached) <= 0;
                    if (isDue) {
                        loop.execute(watcher.task());
                    }
                    return isDue;
                });
            }
        }
    }
}
