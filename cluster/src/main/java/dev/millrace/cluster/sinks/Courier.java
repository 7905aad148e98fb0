package dev.millrace.cluster.sinks;

import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Takes the posts of a sink's branches to its receiver. Alertmanager gets all that wait as one post, and one at a time. A webhook gets each
 * under its own key, since a retry must be the same whatever the other alarms have done since.
 */
final class Courier {
    private static final int LANES_TO_A_WEBHOOK = 16;
    /** A webhook may refuse only one alarm's post. So the whole sink fails only when it has taken none for so long. */
    private static final long WEBHOOK_PATIENCE_MS = 5_000;

    /** Exactly one of its callbacks runs, unless the sink's attempt ends. */
    record Load(String key, Bytes body, Poster.Owner owner, Runnable onReceived, Runnable onDropped) {}

    private final PatternAttempt whole;
    private final List<Lane> lanes;
    private final Queue<Load> changes = new ArrayDeque<>();
    private final Queue<Load> chores = new ArrayDeque<>();
    private boolean isCalled;
    private boolean isHalted;
    private boolean hasDelivered;
    private long refusedSince = Long.MAX_VALUE;

    Courier(PatternAttempt whole, Tenure tenure) {
        this.whole = whole;
        lanes = Stream.generate(() -> new Lane(tenure))
                .limit(whole.sink.givesAlerts() ? 1 : LANES_TO_A_WEBHOOK)
                .toList();
    }

    /** An urgent one goes before the others. */
    void add(Load load, boolean isUrgent) {
        (isUrgent ? changes : chores).add(load);
        if (!isCalled) {
            isCalled = true;
            // The branches that one tick has moved all post in this turn.
            whole.after(0, () -> {
                isCalled = false;
                dispatch();
            });
        }
    }

    void onConfirmed(long askedAtMs) {
        lanes.forEach(lane -> lane.poster.onConfirmed(askedAtMs));
    }

    /** While it is halted, it begins no post. */
    void halt(boolean halts) {
        isHalted = halts;
        dispatch();
    }

    boolean isPosting() {
        return lanes.stream().anyMatch(lane -> !lane.loads.isEmpty());
    }

    /** Whether the last post that ended was refused. */
    boolean isRefused() {
        return refusedSince != Long.MAX_VALUE;
    }

    boolean hasDelivered() {
        return hasDelivered;
    }

    void close() {
        Stream.concat(
                        Stream.concat(changes.stream(), chores.stream()),
                        lanes.stream().flatMap(lane -> lane.loads.stream()))
                .toList()
                .forEach(load -> load.owner().close());
        changes.clear();
        chores.clear();
    }

    private void dispatch() {
        for (Lane lane : lanes) {
            if (lane.loads.isEmpty() && !isHalted) {
                lane.fill(changes, ParcelCutter.GATHERED_BYTES);
                lane.fill(chores, Refresh.PIECE_BYTES);
                lane.depart();
            }
        }
    }

    private final class Lane implements Poster.Owner {
        final Poster poster;
        final List<Load> loads = new ArrayList<>();
        private int length;

        Lane(Tenure tenure) {
            poster = new Poster(whole.context, whole.sink, tenure, this);
        }

        void fill(Queue<Load> waiting, int mostBytes) {
            while (!waiting.isEmpty()
                    && (loads.isEmpty()
                            || (whole.sink.givesAlerts()
                                    && length + waiting.element().body().length() <= mostBytes))) {
                Load load = waiting.remove();
                int before = loads.size();
                load.owner().ifStillOn(() -> loads.add(load));
                if (loads.size() > before) {
                    length += load.body().length();
                } else {
                    load.onDropped().run();
                }
            }
        }

        void depart() {
            if (loads.size() == 1) {
                poster.post(loads.get(0).key(), loads.get(0).body(), this::onReceived);
            } else if (!loads.isEmpty()) {
                poster.post(whole.context.view().time(), joined(), this::onReceived);
            }
        }

        /** Each body is an array with no space around it. */
        private Bytes joined() {
            ByteWriter all = new ByteWriter(length).putByte('[');
            for (Load load : loads) {
                Bytes elements = load.body().slice(1, load.body().length() - 2);
                if (all.size() > 1 && elements.length() > 0) {
                    all.putByte(',');
                }
                all.putRaw(elements);
            }
            return all.putByte(']').view();
        }

        private void onReceived() {
            hasDelivered = true;
            refusedSince = Long.MAX_VALUE;
            unload(load -> load.onReceived().run());
        }

        private void unload(Consumer<Load> action) {
            List<Load> carried = List.copyOf(loads);
            loads.clear();
            length = 0;
            carried.forEach(action);
            dispatch();
        }

        @Override
        public void ifStillOn(Runnable step) {
            whole.ifStillOn(step);
        }

        @Override
        public void onUnanswered() {
            loads.forEach(load -> load.owner().onUnanswered());
        }

        @Override
        public void onGivenUp(String cause) {
            long now = whole.context.view().time();
            refusedSince = Math.min(refusedSince, now);
            if (whole.sink.givesAlerts() || now - refusedSince >= WEBHOOK_PATIENCE_MS) {
                whole.fail(cause);
                return;
            }
            unload(load -> {
                load.onDropped().run();
                load.owner().ifStillOn(() -> load.owner().onGivenUp(cause));
            });
        }

        @Override
        public void close() {
            whole.close();
        }
    }
}
