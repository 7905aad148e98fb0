package dev.millrace.simulator.delays;

import dev.millrace.judge.Request;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import dev.millrace.simulator.fleet.Fleet;
import dev.millrace.simulator.history.Tries;
import dev.millrace.simulator.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A producer that takes a reading each period, and sends it by its habit. */
final class Gateway {
    private static final long RETRY_MS = 100;
    private static final long REST_MS = 10_000;
    private static final long TELLS_AGE_FROM_MS = 500;

    private final Fleet fleet;
    private final World world;
    private final String name;
    private final List<String> streams;
    private final Habit habit;
    private final long behindMs;
    private final long[] restedUntil;
    private final Deque<Long> readings = new ArrayDeque<>();
    private final List<Parcel> sent = new ArrayList<>();

    /** By place in {@code sent}. */
    private final TreeSet<Integer> unanswered = new TreeSet<>();

    private final int home;
    private int node;
    private boolean stopped;

    /** Its requests take the streams in turn, and its stamps are so far behind the clock. */
    Gateway(Fleet fleet, String name, List<String> streams, Habit habit, int home, long behindMs) {
        this.fleet = fleet;
        this.name = name;
        this.streams = streams;
        this.habit = habit;
        this.behindMs = behindMs;
        world = fleet.world();
        restedUntil = new long[fleet.hosts().size()];
        this.home = home;
        node = home;
        fleet.note(name + " begins at " + fleet.hosts().get(node) + " with " + habit);
        world.after(fleet.dice().between(0, (int) Math.min(habit.periodMs(), 3000)), this::read);
    }

    void stop() {
        stopped = true;
    }

    boolean isSettled() {
        return readings.isEmpty() && unanswered.isEmpty();
    }

    List<Request> requests() {
        return sent.stream().map(Parcel::recorded).toList();
    }

    private void read() {
        if (!stopped && !(habit.blocks() && !unanswered.isEmpty())) {
            readings.add(world.wallMs());
        }
        sendMore();
        world.after(habit.periodMs(), this::read);
    }

    private void sendMore() {
        boolean isTooFarAhead = !unanswered.isEmpty() && sent.size() - unanswered.first() >= Habit.MOST_AHEAD;
        if (readings.isEmpty() || unanswered.size() >= habit.inFlight() || isTooFarAhead) {
            return;
        }
        // Unless it tells their age, the cluster cannot know of rows that trickle in for longer than the stall lasted.
        List<Long> made = IntStream.range(0, Math.min(habit.tellsAge() ? 2 : 4, readings.size()))
                .mapToObj(unused -> habit.newestFirst() ? readings.removeLast() : readings.removeFirst())
                .toList();
        Parcel parcel = new Parcel(made);
        unanswered.add(sent.size());
        sent.add(parcel);
        parcel.sendTo(nextNode());
    }

    private int nextNode() {
        int count = restedUntil.length;
        if (habit.route() == Habit.Route.AT_RANDOM) {
            node = fleet.dice().between(0, count - 1);
        } else if (habit.route() == Habit.Route.FAILS_BACK && restedUntil[home] <= world.wallMs()) {
            node = home;
        } else if (!habit.staysWhileServed()) {
            node = IntStream.rangeClosed(node + 1, node + count)
                    .map(turn -> turn % count)
                    .filter(turn -> restedUntil[turn] <= world.wallMs())
                    .findFirst()
                    .orElse((node + 1) % count);
        }
        return node;
    }

    private void noteFailureAt(int failed) {
        if (habit.failsOver() && node == failed) {
            node = (failed + 1) % restedUntil.length;
        }
        if (habit.route() == Habit.Route.RESTS || habit.route() == Habit.Route.FAILS_BACK) {
            restedUntil[failed] = world.wallMs() + REST_MS;
        }
    }

    /** One request. */
    private final class Parcel {
        private final int place = sent.size();
        private final String id = name + "/" + place;
        private final String stream = streams.get(place % streams.size());
        private final Tries tries = new Tries();
        private final long madeAt;
        private final List<Long> stamps;
        private final @Nullable ProducerNumber number;

        /** The only try whose end is still of interest. */
        private Tries.@Nullable Open open;

        private @Nullable Long acceptedAt;

        Parcel(List<Long> made) {
            madeAt = Collections.min(made);
            stamps = made.stream().map(time -> time - behindMs).toList();
            number = switch (habit.ids()) {
                case ONE -> new ProducerNumber(name, place);
                case BY_CLOCK -> new ProducerNumber(name, world.wallMs() * 100 + place % 100);
                case NEW -> new ProducerNumber(id, 0);
                case NONE -> null;
            };
        }

        Request recorded() {
            return new Request(
                    id,
                    stream,
                    name,
                    number == null ? null : number.producerId(),
                    number == null ? 0 : number.sequence(),
                    madeAt,
                    stamps,
                    tries.all(),
                    acceptedAt);
        }

        @SuppressWarnings("ReferenceEquality") // Each try is another object.
        void sendTo(int target) {
            Tries.Open attempt = tries.begin(fleet.hosts().get(target), world.wallMs());
            open = attempt;
            long ageMs = world.wallMs() - readings.stream().reduce(madeAt, Math::min);
            fleet.call(
                    "ingest",
                    fleet.hosts().get(target),
                    api -> {
                        if (habit.tellsAge() && ageMs >= TELLS_AGE_FROM_MS) {
                            api.noteAge(stream, ageMs);
                        }
                        return api.ingest(stream, RecordFormat.NDJSON, body(), number);
                    },
                    ack -> {
                        acceptedAt = ack.acceptedAt();
                        if (open == attempt) {
                            attempt.acknowledge(ack, world.wallMs());
                            settle();
                        }
                    },
                    error -> fail(attempt, target, error));
            world.after(habit.timeoutMs(), () -> fail(attempt, target, null));
        }

        @SuppressWarnings("ReferenceEquality") // As above.
        private void fail(Tries.Open attempt, int target, @Nullable MillraceException error) {
            if (open != attempt) {
                return;
            }
            open = null;
            attempt.fail(error, world.wallMs());
            noteFailureAt(target);
            if (number != null || (error != null && error.code().retryable())) {
                world.after(RETRY_MS, () -> sendTo(nextNode()));
            } else {
                settle();
            }
        }

        private void settle() {
            open = null;
            unanswered.remove(place);
            if (!habit.newestFirst()) {
                sendMore();
            }
        }

        private Bytes body() {
            return Bytes.of(stamps.stream()
                    .map(stamp -> "{\"ts\":" + stamp + ",\"request\":\"" + id + "\"}\n")
                    .collect(Collectors.joining())
                    .getBytes(StandardCharsets.UTF_8));
        }
    }
}
