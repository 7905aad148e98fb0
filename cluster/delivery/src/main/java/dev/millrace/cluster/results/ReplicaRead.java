package dev.millrace.cluster.results;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Listening;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.runtime.Urgent;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.records.FadingSum;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One read from whichever of a shard's replicas can answer. It asks one at a time, and goes on to the next when that one says no or
 * falls silent. A late answer still counts, so a dead replica costs little and a slow one is not asked twice.
 */
public final class ReplicaRead {
    private static final long STEP_MS = 25;
    private static final long FIRST_TIMEOUT_MS = 400;
    /** With a step's delay and a slow network's, a subscriber is then about to miss its beat. */
    private static final long OUT_OF_REACH_MS = 200;

    private static final int MOST_VOLLEYS = 8;

    /** It overtakes results and needs no disk, so its answer tells a slow replica from one that requests do not reach. */
    public record DoYouHearMe() implements Urgent {}

    /** What the reads of one shard share. The replicas come with the likeliest to answer first. */
    public record Context(
            Environment environment, Messenger messenger, ClusterView view, Supplier<List<String>> replicas) {}

    /** For reads that a subscriber waits for inside a line, where no progress can reach it. It knows how long they take lately. */
    public static final class Haste {
        private static final long LEAST_OVERDUE_MS = 75;
        private static final double MEMORY_MS = 5_000;

        private final FadingSum slowestMs = new FadingSum(MEMORY_MS);
        /** Until then, an overdue answer is likelier lost than slow, since a call has lately been seen to be lost. */
        private long lossyUntilMs = Long.MIN_VALUE;

        /** On a full link it is long, since asking twice would only fill that more. */
        private long overdueMs(long nowMs) {
            return Math.max(LEAST_OVERDUE_MS, Math.round(2 * slowestMs.at(nowMs)));
        }
    }

    private final Context context;
    private final @Nullable Haste haste;
    private final Record request;
    private final Consumer<ReadReply> then;
    private final long beganAtMs;
    private final long patienceMs;
    private final Listening listening;

    /** Those that have been asked in this round. */
    private final Set<String> tried = new HashSet<>();

    private final Map<String, Long> askedAtMs = new LinkedHashMap<>();
    private final Map<String, Long> missingUntil = new HashMap<>();
    private final Set<String> inReach = new HashSet<>();
    /** Those that have answered that they cannot give it. */
    private final Set<String> unable = new HashSet<>();

    /** By replica, the number of the last call that it has answered. */
    private final Map<String, Integer> lastAnswered = new HashMap<>();

    private int calls;
    private int volleys;
    private int steps;
    private long timeoutMs = FIRST_TIMEOUT_MS;
    private int rounds;
    private long layoutVersion;
    private Loop.@Nullable Timer timer;
    private boolean done;

    /** The first that was ahead of this node's view. A node that is behind could otherwise find every answer so. */
    private ReadReply.@Nullable Page early;

    private ReplicaRead(
            Context context, Record request, long patienceMs, @Nullable Haste haste, Consumer<ReadReply> then) {
        this.context = context;
        this.haste = haste;
        this.request = request;
        this.then = then;
        this.patienceMs = patienceMs;
        beganAtMs = nowMs();
        listening = new Listening(context.environment().clock());
    }

    /**
     * Answers on a later turn of the loop, and within the patience, less any time for which the node stood still. A page is one that this node's view can read. The answer is
     * {@link ReadReply.Missing} only if all the replicas say so.
     */
    public static void start(Context context, Record request, long patienceMs, Consumer<ReadReply> then) {
        start(context, request, patienceMs, null, then);
    }

    /** With haste, it takes an overdue answer for lost, even from a replica that is well, and asks again. It soon gives up if none that may answer is in reach. */
    public static void start(
            Context context, Record request, long patienceMs, @Nullable Haste haste, Consumer<ReadReply> then) {
        ReplicaRead read = new ReplicaRead(context, request, patienceMs, haste, then);
        read.askNext();
        read.timer = context.environment().loop().schedule(STEP_MS, read::step);
    }

    /** The addresses of the shard's replicas, less any that are written off, whose answer nobody waits for. */
    public static List<String> replicasOf(ShardId shard, ClusterView view) {
        return view.replicaMembers(shard.partition()).stream()
                .filter(member -> !view.isWrittenOff(member))
                .map(Member::address)
                .toList();
    }

    private void step() {
        if (early != null && early.knownAt() <= context.view().time()) {
            finish(early);
            return;
        }
        if (finishIfMissing()) {
            return;
        }
        long leftMs = patienceMs - listening.partOf(nowMs() - beganAtMs);
        if (leftMs <= 0 || (haste != null && isOutOfReach(leftMs))) {
            finish(new ReadReply.NotNow());
            return;
        }
        timer = context.environment().loop().schedule(STEP_MS, this::step);
        if (isLikelyLost() && volleys++ < MOST_VOLLEYS) {
            tried.clear();
            context.replicas().get().forEach(replica -> askNext());
        } else if (askedAtMs.keySet().stream().noneMatch(this::mayYetAnswer) && !askNext()) {
            tried.retainAll(askedAtMs.keySet());
            rounds += tried.removeIf(this::isOverdue) ? 1 : 0;
            askNext();
        }
    }

    private boolean isLikelyLost() {
        return haste != null && nowMs() < haste.lossyUntilMs && steps * STEP_MS >= haste.overdueMs(nowMs());
    }

    /** Calls come back in order, so an answer that skips one shows that it was lost. */
    private void onHeard(String replica, int call) {
        inReach.add(replica);
        if (call > lastAnswered.getOrDefault(replica, 0) + 1 && haste != null) {
            haste.lossyUntilMs = nowMs() + (long) Haste.MEMORY_MS;
        }
        lastAnswered.merge(replica, call, Math::max);
    }

    /** It goes by steps, so that a pause of this node's own does not count. */
    private boolean isOutOfReach(long leftMs) {
        long waitedMs = ++steps * STEP_MS;
        boolean hearsNone = unable.containsAll(inReach);
        if (waitedMs >= Haste.LEAST_OVERDUE_MS && (hearsNone || waitedMs < FIRST_TIMEOUT_MS)) {
            int call = ++calls;
            for (String replica : context.replicas().get()) {
                context.messenger()
                        .ask(
                                replica,
                                new DoYouHearMe(),
                                DoYouHearMe.class,
                                leftMs,
                                heard -> onHeard(replica, call),
                                () -> {});
            }
        }
        return hearsNone
                && waitedMs
                        >= OUT_OF_REACH_MS + 3 * context.messenger().health().patienceMs();
    }

    /** A read may wait for the disk, so only a replica that has said nothing at all is suspected. */
    private boolean mayYetAnswer(String replica) {
        PeerHealth health = context.messenger().health();
        long waitedMs = nowMs() - Objects.requireNonNull(askedAtMs.get(replica));
        if (Math.min(waitedMs, context.messenger().silenceMs(replica)) > 2 * health.patienceMs()) {
            health.suspect(replica);
        }
        return (health.isPrompt(replica) && !isOverdue(replica)) || waitedMs < health.patienceMs();
    }

    private boolean isOverdue(String replica) {
        return haste != null
                && nowMs() - Objects.requireNonNull(askedAtMs.get(replica)) >= haste.overdueMs(nowMs()) * (1 + rounds);
    }

    /** False if all have been asked in this round. */
    private boolean askNext() {
        for (String replica : context.replicas().get()) {
            if (tried.add(replica)) {
                long layout = context.view().layoutVersion();
                long atMs = nowMs();
                askedAtMs.put(replica, atMs);
                context.messenger()
                        .ask(
                                replica,
                                request,
                                ReadReply.class,
                                timeoutMs,
                                reply -> {
                                    if (haste != null && !done) {
                                        haste.slowestMs.raiseTo((double) (nowMs() - atMs), nowMs());
                                    }
                                    unable.add(replica);
                                    onReply(replica, layout, reply);
                                },
                                () -> {
                                    timeoutMs *= 2;
                                    onReply(replica, layout, new ReadReply.NotNow());
                                });
                return true;
            }
        }
        return false;
    }

    private void onReply(String replica, long layout, ReadReply reply) {
        if (done) {
            return;
        }
        if (reply instanceof ReadReply.Piece
                || (reply instanceof ReadReply.Page page
                        && page.knownAt() <= context.view().time())) {
            finish(reply);
            return;
        }
        if (early == null && reply instanceof ReadReply.Page page) {
            early = page;
        }
        askedAtMs.remove(replica);
        forgetOtherLayouts();
        missingUntil.remove(replica);
        if (reply instanceof ReadReply.Missing missing && layout == layoutVersion) {
            missingUntil.put(replica, missing.until());
        }
        if (!finishIfMissing()) {
            askNext();
        }
    }

    /** What one replica lacks may have moved to another meanwhile. */
    private void forgetOtherLayouts() {
        if (layoutVersion != context.view().layoutVersion()) {
            layoutVersion = context.view().layoutVersion();
            missingUntil.clear();
        }
    }

    private boolean finishIfMissing() {
        forgetOtherLayouts();
        if (missingUntil.keySet().containsAll(context.replicas().get())) {
            finish(new ReadReply.Missing(missingUntil.values().stream().reduce(Long.MAX_VALUE, Math::min)));
        }
        return done;
    }

    private void finish(ReadReply reply) {
        done = true;
        Objects.requireNonNull(timer).cancel();
        then.accept(reply);
    }

    private long nowMs() {
        return context.environment().clock().steadyMs();
    }
}
