package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.cluster.runtime.Pace;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Redundancy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Fetches and stores the batches that this node lacks, as many in a round as its {@link Pace} allows. While records are coming in, it rests
 * after each round for as long as the round took, so it slows down by itself when the nodes are busy.
 */
final class Repairs {
    private static final int MAX_OPEN = 8192;
    /** Batches whose holders are silent may take only so many of those places, or they would keep all others from repair. */
    private static final int MOST_RETRIED = MAX_OPEN / 2;

    private static final int ROUND_BATCHES = 64;
    private static final long MAX_REST_MS = 100;
    private static final long REPORT_AFTER_MS = 10_000;

    private final Environment environment;
    private final ClusterView view;
    private final BatchStore store;
    private final BatchSource source;
    private final Pace pace;
    private final Runnable onRoom;

    /** In order of tick. */
    private final Set<Duty> open = new LinkedHashSet<>();

    private final ArrayDeque<Duty> toFetch = new ArrayDeque<>();
    private final List<Duty> toRetry = new ArrayList<>();
    private final Set<Duty> failed = new HashSet<>();

    /** Batches of which every member said it had no copy, by stream. */
    private final Map<Integer, Loss> losses = new TreeMap<>();

    private record Loss(Duty first, Duty last, long records) {}

    private int setAside;
    private long firstSetAsideTick = Long.MAX_VALUE;
    private boolean inRound;
    private int awaited;
    private long roundStartMs;
    private long bytesPerRow = 64;
    private boolean liveLoad;
    private boolean awaitsDisk;
    private long progressMs;

    Repairs(Environment environment, ClusterView view, BatchStore store, BatchSource source, Runnable onRoom) {

        this.environment = environment;
        this.view = view;
        this.store = store;
        this.source = source;
        pace = new Pace(
                (int) Math.min(environment.memory().share(MemoryUse.LOG_READS).limitBytes(), 8 << 20));
        this.onRoom = onRoom;
    }

    int openCount() {
        return open.size() + setAside;
    }

    /** Whether all that is left was set aside, and must be looked for again. */
    boolean needsNewAudit() {
        return open.isEmpty() && setAside > 0;
    }

    boolean isFull() {
        return open.size() >= MAX_OPEN;
    }

    long firstOpenTick() {
        return open.isEmpty()
                ? firstSetAsideTick
                : Math.min(firstSetAsideTick, open.iterator().next().tickIndex());
    }

    long firstLostTick() {
        return losses.values().stream()
                .mapToLong(loss -> loss.first().tickIndex())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void noteLiveLoad() {
        liveLoad = true;
    }

    void addAll(List<Duty> duties) {
        if (open.isEmpty()) {
            progressMs = environment.clock().steadyMs();
        }
        open.addAll(duties);
        toFetch.addAll(duties);
        startRound();
    }

    void clear() {
        open.clear();
        toFetch.clear();
        toRetry.clear();
        failed.clear();
        losses.clear();
        setAside = 0;
        firstSetAsideTick = Long.MAX_VALUE;
    }

    void retry() {
        liveLoad = false;
        losses.values().removeIf(loss -> loss.last().isOver(view));
        toFetch.addAll(toRetry);
        toRetry.clear();
        startRound();
    }

    List<String> problems() {
        List<String> problems = new ArrayList<>();
        losses.forEach((streamId, loss) ->
                problems.add("every copy of " + (loss.records() > 0 ? loss.records() : "some") + " records of "
                        + view.derived().describe(streamId, view.catalog()) + " is gone, the first at offset "
                        + loss.first().batch().firstOffset()));
        if (!open.isEmpty() && environment.clock().steadyMs() - progressMs > REPORT_AFTER_MS) {
            String advice = Redundancy.adviceOnSilent(view.members(), view);
            String cause = awaitsDisk || store.isFull()
                    ? "its disk is nearly full"
                    : "no node that answers has them" + (advice == null ? "" : ". " + advice);
            problems.add(environment.address() + " cannot restore its copies of " + openCount() + " batches: " + cause);
        }
        return problems;
    }

    private void startRound() {
        if (inRound || toFetch.isEmpty()) {
            return;
        }
        if (store.isFull()) {
            awaitsDisk = true;
            return;
        }
        if (awaitsDisk) {
            // Nobody has been asked meanwhile.
            awaitsDisk = false;
            progressMs = environment.clock().steadyMs();
        }
        inRound = true;
        roundStartMs = environment.clock().steadyMs();
        long bytes = 0;
        while (!toFetch.isEmpty() && awaited < ROUND_BATCHES && bytes < pace.bytes()) {
            Duty duty = toFetch.remove();
            awaited++;
            bytes += bytesPerRow * duty.batch().rowCount();
            source.fetch(duty.batch(), fetched -> onFetched(duty, fetched));
        }
    }

    private void onFetched(Duty duty, BatchSource.Fetched fetched) {
        if (duty.isOver(view)) {
            settle(duty, true);
        } else if (fetched instanceof BatchSource.Fetched.Found found) {
            bytesPerRow = 1L + found.rows().length() / Math.max(1, duty.batch().rowCount());
            store.write(duty.copyOf(found.rows()), verdict -> settle(duty, verdict == Copy.Verdict.SYNCED));
        } else if (fetched instanceof BatchSource.Fetched.Gone) {
            noteLoss(duty);
            settle(duty, true);
        } else {
            settle(duty, false);
        }
    }

    private void noteLoss(Duty duty) {
        if (open.contains(duty)) {
            losses.merge(
                    duty.batch().streamId(),
                    new Loss(duty, duty, duty.batch().rowCount()),
                    (old, added) -> new Loss(
                            duty.tickIndex() < old.first().tickIndex() ? duty : old.first(),
                            duty.tickIndex() > old.last().tickIndex() ? duty : old.last(),
                            old.records() + added.records()));
        }
    }

    private void settle(Duty duty, boolean done) {
        long nowMs = environment.clock().steadyMs();
        if (done) {
            open.remove(duty);
            failed.remove(duty);
            progressMs = nowMs;
        } else if (open.contains(duty) && (failed.size() < MOST_RETRIED || failed.contains(duty))) {
            failed.add(duty);
            toRetry.add(duty);
        } else if (open.remove(duty)) {
            setAside++;
            firstSetAsideTick = Math.min(firstSetAsideTick, duty.tickIndex());
        }
        if (--awaited == 0) {
            pace.onAnswer(nowMs - roundStartMs);
            environment.loop().schedule(liveLoad ? Math.min(MAX_REST_MS, nowMs - roundStartMs) : 0, () -> {
                inRound = false;
                startRound();
                onRoom.run();
            });
        }
    }
}
