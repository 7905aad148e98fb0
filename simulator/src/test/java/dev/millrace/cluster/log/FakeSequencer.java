package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.Ack;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A sequencer that never fails and lives outside the network, so that a test sees the log's faults alone. */
final class FakeSequencer {
    private static final long TICK_MS = 20;
    private static final int RECENT_TICKS = 200;
    private static final int MEMBERS_THAT_VOTE = 3;

    private record Pending(Link link, Submission submission, Consumer<Outcome> then) {}

    private final World world;
    private final ClusterView view = new ClusterView();
    private final List<Tick> history = new ArrayList<>();
    private final Map<String, Link> links = new LinkedHashMap<>();
    private final List<Change> changes = new ArrayList<>();
    private final List<Pending> pending = new ArrayList<>();
    private final Map<String, Member> members = new LinkedHashMap<>();
    private final Map<ProducerNumber, Ack> firstReplies = new HashMap<>();
    private final Map<String, Long> syncedByVoter = new HashMap<>();
    private long releasedThrough;
    private int lastIncarnation;
    private boolean stalled;
    private boolean losesSubmissions;

    FakeSequencer(World world) {
        this.world = world;
        world.every(TICK_MS, this::tick);
    }

    ClusterView view() {
        return view;
    }

    List<TickBatch> batches() {
        return history.stream().flatMap(tick -> tick.batches().stream()).toList();
    }

    void change(Change change) {
        changes.add(change);
    }

    void setStanding(String address, Member.Standing standing, boolean up) {
        put(members.get(address).with(standing, up));
    }

    void setStalled(boolean isStalled) {
        stalled = isStalled;
    }

    void setLosesSubmissions(boolean loses) {
        losesSubmissions = loses;
    }

    /** As the real one does, it forgets the ticks that a majority of voters have synced. */
    void reportSynced(String address, long through) {
        if (view.voters().contains(address)) {
            syncedByVoter.put(address, through);
            long[] sorted = view.voters().stream()
                    .mapToLong(voter -> syncedByVoter.getOrDefault(voter, 0L))
                    .sorted()
                    .toArray();
            releasedThrough = Math.max(releasedThrough, sorted[(sorted.length - 1) / 2]);
        }
    }

    Ticks admit(Machine machine, String rack) {
        Member old = members.get(machine.address());
        int id = old == null ? members.size() : old.id();
        put(new Member(id, machine.address(), rack, 0, ++lastIncarnation, Member.Standing.ACTIVE, true, false));
        change(new Change.VotersChanged(
                members.keySet().stream().limit(MEMBERS_THAT_VOTE).toList()));
        Link link = new Link(machine);
        links.put(machine.address(), link);
        return link;
    }

    private void put(Member member) {
        members.put(member.address(), member);
        change(new Change.MemberChanged(member));
    }

    private void tick() {
        if (stalled) {
            return;
        }
        long time = world.wallMs();
        List<TickBatch> batches = new ArrayList<>();
        List<Runnable> receipts = new ArrayList<>();
        for (Pending each : pending) {
            Outcome outcome = each.submission() instanceof Submission.SyncedBatch synced
                    ? take(synced.batch(), time, batches)
                    : new Outcome.Done();
            receipts.add(() -> each.link().deliver(() -> each.then().accept(outcome)));
        }
        Tick tick = new Tick(view.tickIndex() + 1, time, batches, List.copyOf(changes), List.of());
        pending.clear();
        changes.clear();
        view.apply(tick);
        history.add(tick);
        links.values().forEach(link -> link.send(tick));
        receipts.forEach(Runnable::run);
    }

    private Outcome take(Submission.DurableBatch batch, long time, List<TickBatch> into) {
        if (losesSubmissions) {
            return new Outcome.Unknown();
        } else if (time > batch.deadline()) {
            return new Outcome.Refused(ErrorCode.UNAVAILABLE, "too late");
        }
        long firstOffset = view.nextOffset(batch.streamId())
                + into.stream()
                        .filter(other -> other.streamId() == batch.streamId())
                        .mapToLong(TickBatch::rowCount)
                        .sum();
        List<Outcome.LeftOut> leftOut = new ArrayList<>();
        IntStream.Builder skipped = IntStream.builder();
        int row = 0;
        int counted = 0;
        for (int i = 0; i < batch.requests().size(); i++) {
            Submission.Request request = batch.requests().get(i);
            Ack ack = new Ack(request.rowCount(), time - 1, firstOffset + counted, false);
            Ack first = request.number() == null ? null : firstReplies.putIfAbsent(request.number(), ack);
            if (first == null) {
                counted += request.rowCount();
            } else {
                leftOut.add(new Outcome.LeftOut(i, Outcome.FirstReply.of(first), 0, null));
                skipped.add(row).add(row + request.rowCount());
            }
            row += request.rowCount();
        }
        into.add(new TickBatch(
                batch.id(),
                batch.streamId(),
                batch.holders(),
                firstOffset,
                counted,
                skipped.build().toArray(),
                0));
        return new Outcome.Logged(time - 1, firstOffset, 0, leftOut);
    }

    private final class Link implements Ticks {
        private final Machine machine;
        private final ClusterView ownView = new ClusterView();
        private final List<Listener> listeners = new ArrayList<>();
        private long firstTick;
        private long heardMs;

        Link(Machine machine) {
            this.machine = machine;
        }

        void deliver(Runnable task) {
            if (links.get(machine.address()) == this) {
                machine.execute(task);
            }
        }

        void send(Tick tick) {
            ClusterView.Snapshot snapshot = firstTick == 0 ? view.snapshot() : null;
            firstTick = snapshot == null ? firstTick : tick.index();
            deliver(() -> {
                heardMs = world.nowMs();
                if (snapshot != null) {
                    ownView.restore(snapshot);
                    listeners.forEach(Listener::onViewReplaced);
                } else {
                    ownView.apply(tick);
                    listeners.forEach(listener -> listener.onTick(tick));
                }
            });
        }

        @Override
        public ClusterView view() {
            return ownView;
        }

        @Override
        public Member self() {
            return ownView.member(machine.address());
        }

        @Override
        public long silenceMs() {
            return world.nowMs() - heardMs;
        }

        @Override
        public void addListener(Listener listener) {
            listeners.add(listener);
        }

        @Override
        public Tick recent(long index) {
            boolean seenLately = index > Math.max(firstTick, ownView.tickIndex() - RECENT_TICKS);
            boolean keptAsVoter = index > releasedThrough && ownView.voters().contains(machine.address());
            return index <= ownView.tickIndex() && (seenLately || keptAsVoter) ? history.get((int) index - 1) : null;
        }

        @Override
        public void submit(Submission submission, Consumer<Outcome> then) {
            pending.add(new Pending(this, submission, then));
        }

        @Override
        public void vouch(Vouch vouch) {}

        @Override
        public void afterFreshTick(Runnable then, Consumer<MillraceException> otherwise) {
            submit(new Submission.Barrier(), outcome -> then.run());
        }
    }
}
