package dev.millrace.cluster.log;

import dev.millrace.cluster.ticks.NodeReport.Tally;
import dev.millrace.cluster.ticks.NodeReport.Testimony;
import dev.millrace.cluster.view.ClockDoubt;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.engine.time.Stamps;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/**
 * What this node's rows say of the cluster's time. The nodes cannot tell a shutdown from clocks that all came back fast, nor that a new
 * cluster's are fast. But then hardly a row is on time.
 */
public final class ClockWitness {
    /** A stream with slow meters stays in doubt from one reading to the next. */
    private static final long DOUBT_MS = 15 * 60_000;

    /** With no jump to explain them, late rows are live if their stamps keep pace with the clock for this long, within a fifth. */
    private static final long PACED_MS = 5_000;

    private static final int PACED_REQUESTS = 3;

    /** Late requests since one that came at this time, and was so far behind. */
    private record LateRun(long since, long behindMs, long requests) {}

    /** Counts halve this often until they are down to a few rows, so that a backlog does not outweigh what follows it for long. */
    private static final long HALVED_EACH_MS = 1_000;

    private static final long FEW_ROWS = 32;

    private static final class Count {
        long onTime;
        long late;
        long halvedAt;
        long heardAt;

        void age(long now) {
            for (; onTime + late > FEW_ROWS && now - halvedAt >= HALVED_EACH_MS; halvedAt += HALVED_EACH_MS) {
                onTime /= 2;
                late /= 2;
            }
            halvedAt = onTime + late > FEW_ROWS ? halvedAt : now;
        }
    }

    private final ClusterView view;
    private final ClockDoubt doubt;
    private final Map<Integer, Count> counts = new TreeMap<>();
    private final Map<Integer, LateRun> lateRuns = new TreeMap<>();
    private long jumpedTo;

    ClockWitness(ClusterView view) {
        this.view = view;
        doubt = new ClockDoubt(view);
    }

    void onAccepted(int streamId, Stamps stamps, long acceptedAt, long watermark) {
        followJump();
        if (acceptedAt < jumpedTo || stamps.rule().followsData() || !doubt.isOpen(streamId)) {
            return;
        }
        long unheld = stamps.rule().behind(acceptedAt);
        long onTime = stamps.from(unheld, acceptedAt).count();
        LongSummaryStatistics late = stamps.lateByMs(0, watermark).summaryStatistics();
        boolean isExplained =
                late.getCount() > 0 && isExplained(streamId, acceptedAt, late.getMin() + unheld - watermark);
        if (onTime > 0 || isExplained) {
            Count count = counts.computeIfAbsent(streamId, id -> new Count());
            count.age(acceptedAt);
            count.heardAt = acceptedAt;
            count.onTime += onTime;
            count.late += isExplained ? late.getCount() : 0;
        }
    }

    /** Whether fast clocks would make rows this late. It takes more once the stream has had rows on time. */
    private boolean isExplained(int streamId, long acceptedAt, long behindMs) {
        boolean keepsPace = keepsPace(streamId, acceptedAt, behindMs);
        return doubt.isAbout(streamId)
                ? keepsPace || behindMs <= doubt.unprovenJumpsMs(streamId)
                : keepsPace && behindMs <= doubt.lastJumpedTo() - doubt.lastJumpedFrom();
    }

    /** History runs faster than the clock, and a straggler comes alone. */
    private boolean keepsPace(int streamId, long acceptedAt, long behindMs) {
        LateRun fresh = new LateRun(acceptedAt, behindMs, 1);
        LateRun run = lateRuns.merge(
                streamId,
                fresh,
                (old, same) -> acceptedAt - old.since >= PACED_MS
                                && Math.abs(behindMs - old.behindMs) > (acceptedAt - old.since) / 5
                        ? fresh
                        : new LateRun(old.since, old.behindMs, old.requests + 1));
        return acceptedAt - run.since >= PACED_MS && run.requests >= PACED_REQUESTS;
    }

    public Testimony testimony() {
        followJump();
        counts.values().removeIf(count -> view.time() - count.heardAt > DOUBT_MS);
        List.of(counts.keySet(), lateRuns.keySet()).forEach(ids -> ids.removeIf(id -> !doubt.isOpen(id)));
        counts.values().forEach(count -> count.age(view.time()));
        return new Testimony(
                view.time(),
                counts.entrySet().stream()
                        .map(each -> new Tally(each.getKey(), each.getValue().onTime, each.getValue().late))
                        .toList());
    }

    private void followJump() {
        if (doubt.lastJumpedTo() != jumpedTo) {
            jumpedTo = doubt.lastJumpedTo();
            counts.clear();
            lateRuns.clear();
        }
    }
}
