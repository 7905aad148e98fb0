package dev.millrace.cluster.reruns;

import dev.millrace.cluster.coverage.BatchRef;
import dev.millrace.cluster.coverage.Epoch;
import dev.millrace.cluster.log.batches.BatchSource;
import dev.millrace.cluster.reduce.Collector;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.RollCall;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.DoubleSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what this node's shards lack, and asks for it. The node that folded a batch first is asked first, since a late partial is far
 * more often slow than lost. The next holder is asked once that one has been silent for a deadline, or has had its turn in vain.
 *
 * <p>A rerun helps against a straggler. Where many nodes that answer are late at once, they share a cause, such as this node's own link, and
 * reruns would add to it. So those nodes are waited for the longer, the more of them there are. So is one that is at work while this
 * node's own cores are full.
 */
public final class RerunRequests {
    private static final int MOST_ROWS_IN_RERUN = 200_000;

    /** How long a holder that answers is given to deliver. It doubles with each holder that has had its turn in vain. */
    private static final long TURN_MS = 500;

    /** A node whose own folds are stuck must still ask others. */
    private static final long MOST_ALLOWANCE_MS = 1000;

    private static final int MOST_DOUBLINGS = 3;
    private static final int LARGEST_CROWD = 8;
    private static final int PATIENCES_IN_A_SHORT_TURN = 3;
    private static final int MOST_HELPERS = 48;

    private static final long NOT_AWAITED = Long.MAX_VALUE;

    private record Wanted(ShardId served, long firstKey, boolean forReducers) {}

    private static final class Chase {
        final Set<Integer> partitions = new TreeSet<>();
        List<BatchRef> batches = List.of();
        String asked = "";
        int askedIncarnation;
        int passedOver;
        int doublings;
        long turnBeganMs;
        long awaitedSinceMs = NOT_AWAITED;
        long askAtMs = Long.MIN_VALUE;
        boolean insists;
        boolean isAtWork;
        boolean gone;
        boolean isTooLarge;
        boolean isBacklog;
    }

    private final Messenger messenger;
    private final Clock clock;
    private final ClusterView view;
    private final BatchSource source;
    private final DoubleSupplier ownFoldsMs;
    private final Supplier<@Nullable String> leader;
    private final RollCall rollCall;
    private final Collector collector;
    private final Map<Wanted, Chase> chases = new LinkedHashMap<>();

    /** The entry nodes that have been passed over for their silence, and have said nothing since. */
    private final IntSet suspects = new IntArraySet();

    /**
     * Holders whose last answer did not come in time. It travels behind their partials, so they are asked only how things stand until one
     * does. Anything that they sent again would join the same queue. Never iterated.
     */
    private final Set<String> backedUp = new HashSet<>();

    /** Those that have been silent for longer than most pauses last. */
    private IntSet silentFolders = IntSets.EMPTY_SET;

    private @Nullable Member lastLeader;
    private long doubtsRackUntilMs = Long.MIN_VALUE;

    /** How many entry nodes answer, and are late for the founding shards. */
    private int crowd = 1;

    /** @param ownFoldsMs how long this node now takes to fold a batch of its own */
    public RerunRequests(
            Messenger messenger,
            Clock clock,
            ClusterView view,
            BatchSource source,
            RollCall rollCall,
            Collector collector,
            Supplier<@Nullable String> leader,
            DoubleSupplier ownFoldsMs) {
        this.leader = leader;
        this.ownFoldsMs = ownFoldsMs;
        this.messenger = messenger;
        this.clock = clock;
        this.view = view;
        this.source = source;
        this.rollCall = rollCall;
        this.collector = collector;
    }

    /** How long a healthy node may take over a partial, or over an answer. */
    long deadlineMs() {
        return patienceMs() + view.topology().tickPeriodMs();
    }

    /**
     * Which entry nodes' partials may never come, or null if none. When ticks stall, that takes in the leader's rack. It goes on doing so for
     * long enough to find them silent, which may be longer than the election.
     */
    @Nullable
    IntPredicate mayBeLost(boolean haveTicksStalled) {
        long nowMs = clock.steadyMs();
        if (haveTicksStalled) {
            if (nowMs >= doubtsRackUntilMs) {
                lastLeader = Optional.ofNullable(leader.get()).map(view::member).orElse(null);
            }
            doubtsRackUntilMs = nowMs + PATIENCES_IN_A_SHORT_TURN * patienceMs();
        }
        if (nowMs >= doubtsRackUntilMs) {
            return silentFolders.isEmpty() ? null : silentFolders::contains;
        }
        Member last = lastLeader;
        return id -> last == null || view.member(id).rack().equals(last.rack()) || silentFolders.contains(id);
    }

    private long patienceMs() {
        return messenger.health().patienceMs() + allowanceMs();
    }

    private long turnMs() {
        return TURN_MS + 2 * allowanceMs();
    }

    /** Others are allowed what this node needs itself. Where all are short of CPU, a rerun is no quicker, and slows them further. */
    private long allowanceMs() {
        return Math.min(MOST_ALLOWANCE_MS, (long) ownFoldsMs.getAsDouble());
    }

    /**
     * Notes batches of one epoch that a shard lacks. Shards say all that they lack before each {@link #askWhereDue}.
     *
     * @return whether every copy of one of them seems to be gone
     */
    boolean want(ShardId shard, long end, Epoch epoch, List<BatchRef> missing) {
        Collector.Need need = collector.needOf(shard, end, epoch, missing, patienceMs());
        boolean forReducers = need.path() == Collector.Path.THROUGH_REDUCERS;
        boolean gone = false;
        for (List<BatchRef> group : groups(need.batches())) {
            Chase chase = chases.computeIfAbsent(
                    new Wanted(Rerun.servedAs(shard), group.get(0).key(), forReducers), absent -> {
                        Chase begun = new Chase();
                        begun.turnBeganMs = clock.steadyMs();
                        begun.insists = need.path() == Collector.Path.AROUND_REDUCERS || view.time() - end > turnMs();
                        begun.isBacklog = shard.isForked() && begun.insists;
                        return begun;
                    });
            // Shards that lack different runs from one batch on take turns, and the others' come up again.
            if (chase.partitions.isEmpty() || group.size() < chase.batches.size()) {
                chase.batches = group;
            }
            chase.partitions.add(shard.partition());
            gone |= chase.gone;
            if (chase.isTooLarge) {
                epoch.leaveToParts();
            }
        }
        return gone;
    }

    public void askWhereDue() {
        chases.values().removeIf(chase -> chase.partitions.isEmpty());
        crowd = countCrowd();
        Map<String, Map<Chase, Rerun>> byHolder = new TreeMap<>();
        chases.forEach((wanted, chase) -> {
            String holder = holderToAsk(chase, Rerun.timeFactorOf(wanted.served()));
            if (holder != null) {
                int[] partitions =
                        chase.partitions.stream().mapToInt(Integer::intValue).toArray();
                byHolder.computeIfAbsent(holder, absent -> new LinkedHashMap<>())
                        .put(
                                chase,
                                new Rerun(
                                        wanted.served().lane(),
                                        partitions,
                                        chase.batches,
                                        chase.insists && !backedUp.contains(holder),
                                        wanted.forReducers(),
                                        TURN_MS + 2L * Rerun.timeFactorOf(wanted.served()) * patienceMs()));
            }
            chase.partitions.clear();
        });
        byHolder.forEach(this::ask);
        reviewSuspects();
    }

    private int countCrowd() {
        IntSet late = new IntArraySet();
        chases.forEach((wanted, chase) -> {
            int entryNode = chase.batches.get(0).entryNode();
            if (late.size() < LARGEST_CROWD && !wanted.served().isForked() && !suspects.contains(entryNode)) {
                late.add(entryNode);
            }
        });
        return Math.max(1, late.size());
    }

    private void reviewSuspects() {
        suspects.removeIf(
                id -> !view.member(id).up() || !isSilent(view.member(id).address()));
        silentFolders = suspects.isEmpty() ? IntSets.EMPTY_SET : new IntArraySet(suspects);
        silentFolders.removeIf(id -> messenger.silenceMs(view.member(id).address()) < 2 * patienceMs());
    }

    /** Null if it is not yet time to ask. Every replica comes to the same holder, which then folds once for all of them. */
    private @Nullable String holderToAsk(Chase chase, int slower) {
        long nowMs = clock.steadyMs();
        long patience = 1L << chase.doublings;
        // What a silent folder owed is known to be needed, so a slow stand-in is not waited out.
        boolean isOrphaned =
                slower == 1 && suspects.contains(chase.batches.get(0).entryNode());
        int late = chase.isAtWork && !messenger.headway().hasSpareCpu() ? LARGEST_CROWD : crowd;
        long turnMs =
                isOrphaned ? PATIENCES_IN_A_SHORT_TURN * patienceMs() : turnMs() * Math.max(late, slower * slower);
        boolean silent = chase.awaitedSinceMs != NOT_AWAITED && willNotAnswer(chase, patience * patienceMs());
        if (silent || nowMs - chase.turnBeganMs >= patience * turnMs) {
            chase.doublings = Math.min(MOST_DOUBLINGS, chase.doublings + (chase.passedOver == 0 && silent ? 0 : 1));
            passOver(chase);
        }
        if (chase.awaitedSinceMs != NOT_AWAITED || nowMs < chase.askAtMs) {
            return null;
        }
        List<String> holders = holdersOf(chase);
        while (isSilent(holders.get(chase.passedOver % holders.size()))) {
            passOver(chase);
        }
        String holder = holders.get(chase.passedOver % holders.size());
        Member entry = view.member(chase.batches.get(0).entryNode());
        if (!holder.equals(entry.address())) {
            chase.insists = true;
            if (entry.up() && isSilent(entry.address()) && suspects.add(entry.id())) {
                messenger.health().suspect(entry.address());
            }
        }
        return holder;
    }

    /** A new start answers the roll call, but the request has gone with the old one. */
    private boolean willNotAnswer(Chase chase, long patienceMs) {
        return rollCall.isSilent(chase.asked, patienceMs) || incarnationOf(chase.asked) != chase.askedIncarnation;
    }

    private int incarnationOf(String address) {
        Member member = view.member(address);
        return member == null ? 0 : member.incarnation();
    }

    private void passOver(Chase chase) {
        chase.passedOver++;
        chase.isAtWork = false;
        chase.turnBeganMs = clock.steadyMs();
        chase.awaitedSinceMs = NOT_AWAITED;
        chase.askAtMs = Long.MIN_VALUE;
        chase.insists = true;
    }

    private void ask(String holder, Map<Chase, Rerun> reruns) {
        long askedAtMs = clock.steadyMs();
        for (Chase chase : reruns.keySet()) {
            chase.asked = holder;
            chase.askedIncarnation = incarnationOf(holder);
            chase.awaitedSinceMs = askedAtMs;
        }
        messenger.ask(
                holder,
                new Rerun.RerunRequest(List.copyOf(reruns.values())),
                Rerun.RerunReply.class,
                TURN_MS,
                reply -> {
                    backedUp.remove(holder);
                    Iterator<Rerun.Status> statuses = reply.statuses().iterator();
                    reruns.forEach((chase, rerun) -> onStatus(chase, rerun, statuses.next(), askedAtMs));
                },
                () -> {
                    backedUp.add(holder);
                    reruns.keySet().stream()
                            .filter(chase -> chase.awaitedSinceMs == askedAtMs)
                            .forEach(chase -> chase.awaitedSinceMs = NOT_AWAITED);
                });
    }

    /** An idle node's partial may still be on its way, so it is given one more deadline. */
    private void onStatus(Chase chase, Rerun rerun, Rerun.Status status, long askedAtMs) {
        chase.gone = status == Rerun.Status.GONE;
        chase.isTooLarge |= status == Rerun.Status.TOO_LARGE;
        if (chase.awaitedSinceMs == askedAtMs) {
            int slower = Math.max(crowd, status == Rerun.Status.IDLE ? 1 : Rerun.timeFactorOf(rerun.served()));
            chase.awaitedSinceMs = NOT_AWAITED;
            chase.askAtMs = clock.steadyMs() + slower * patienceMs();
            chase.isAtWork = status == Rerun.Status.WORKING;
            chase.insists |= status != Rerun.Status.WORKING;
        }
    }

    /**
     * The entry node, the other holders, and this node, which can fetch the batches. A hot stream has only a few holders, who would take
     * long over all that its folder owed. So each full run goes to a helper before them. A fork's backlog is shared among the holders instead,
     * since forks drift apart and a helper would fetch the log again for each.
     */
    private List<String> holdersOf(Chase chase) {
        BatchRef batch = chase.batches.get(0);
        List<String> others = new ArrayList<>();
        Set<String> holders = new LinkedHashSet<>();

        for (Member holder : source.holdersOf(batch.batch())) {
            if (holder.up()) {
                (holder.id() == batch.entryNode() && !chase.isBacklog ? holders : others).add(holder.address());
            }
        }
        if (!chase.isBacklog && BatchRef.rowsIn(chase.batches) >= MOST_ROWS_IN_RERUN) {
            helperFor(batch).ifPresent(holders::add);
        }
        Collections.rotate(others, (int) (batch.tickIndex() / 10 % ClusterView.COPIES));
        holders.addAll(others);
        holders.add(messenger.address());
        return List.copyOf(holders);
    }

    /** Any node near the holders: the same for every shard and replica, so that it fetches the batches once. */
    private Optional<String> helperFor(BatchRef batch) {
        List<Member> active = view.topology().active();
        Member helper = active.get(
                (batch.entryNode() + Math.floorMod(HashCommon.mix(batch.key()), MOST_HELPERS)) % active.size());
        return helper.up() && !view.isDegraded(helper) && active.size() > ClusterView.COPIES
                ? Optional.of(helper.address())
                : Optional.empty();
    }

    private boolean isSilent(String address) {
        return rollCall.isSilent(address, patienceMs());
    }

    /** One entry node's batches are lost together and mostly have the same holders, so they are rerun together. */
    private static List<List<BatchRef>> groups(List<BatchRef> missing) {
        Map<Integer, List<BatchRef>> byEntryNode = new TreeMap<>();
        missing.forEach(batch -> byEntryNode
                .computeIfAbsent(batch.entryNode(), unused -> new ArrayList<>())
                .add(batch));
        return byEntryNode.values().stream()
                .flatMap(batches -> BatchRef.inRunsOf(MOST_ROWS_IN_RERUN, batches).stream())
                .toList();
    }
}
