package dev.millrace.cluster.routing;

import dev.millrace.cluster.runtime.FadingSum;
import dev.millrace.cluster.view.Member;
import org.jspecify.annotations.Nullable;

/** What this node knows of another's load, from the link between the two alone. */
public final class Neighbour {
    /** Other senders are likely to pick the same node for the same reasons, so work in flight counts twice. */
    private static final int SENDERS_ASSUMED = 2;

    private static final double LATENESS_MEMORY_MS = 2000;

    private final int memberId;
    private final String address;
    private final FadingSum latenessMs = new FadingSum(LATENESS_MEMORY_MS);
    private @Nullable Load load;
    private long heardAtMs;
    private double roundTripMs = 1;
    private long unackedWork;
    private int unackedJobs;
    private int unackedFolds;
    private long owesSinceMs;
    private boolean unresponsive;

    Neighbour(Member member) {
        memberId = member.id();
        address = member.address();
    }

    public int memberId() {
        return memberId;
    }

    public String address() {
        return address;
    }

    /** How long the job would wait there before it started. An old backlog has probably been worked off. */
    public double waitMs(Router.Job job) {
        double fadedMs = (job.nowMs() - heardAtMs) * (job.hot() ? 1 : 0.1);
        double backlogMs = load == null ? 0 : Math.max(0, load.backlogMs() - fadedMs);
        // One that has stalled has sent no ack to say so.
        double owedMs = unackedFolds == 0 ? 0 : job.nowMs() - owesSinceMs;
        return Math.max(backlogMs, owedMs) + SENDERS_ASSUMED * unackedWork * msPerRow(job);
    }

    /** Until the job would be done there. */
    public double delayMs(Router.Job job) {
        return waitMs(job) + job.work() * msPerRow(job) + oneWayMs();
    }

    /** By how much it has lately been slower than it said. A node that is short of CPU is the last to know. */
    public double latenessMs(long nowMs) {
        return latenessMs.at(nowMs);
    }

    public double oneWayMs() {
        return roundTripMs / 2;
    }

    public int unackedJobs() {
        return unackedJobs;
    }

    boolean isUnresponsive() {
        return unresponsive;
    }

    long heardAtMs() {
        return heardAtMs;
    }

    void onSent(long work) {
        unackedWork += work;
        unackedJobs++;
    }

    /** The job was answered or given up on, this much later than expected. */
    void onSettled(long work, double lateMs, long nowMs) {
        unackedWork -= work;
        unackedJobs--;
        latenessMs.add(Math.max(0, lateMs - latenessMs.at(nowMs)) / 4, nowMs);
    }

    /** Unlike a request, which waits for its tick, a fold is acked as soon as it is done. */
    void onFoldSent(long nowMs) {
        if (unackedFolds++ == 0) {
            owesSinceMs = nowMs;
        }
    }

    void onFoldSettled(long nowMs) {
        unackedFolds--;
        owesSinceMs = nowMs;
    }

    void onLoad(Load news, long nowMs) {
        load = news;
        heardAtMs = nowMs;
        unresponsive = false;
    }

    void onRoundTrip(double sampleMs) {
        // A pause at either end makes a sample far too long, so the estimate falls fast and rises slowly.
        roundTripMs = Math.min(sampleMs, roundTripMs * 2 + 0.5);
    }

    void onSilence() {
        unresponsive = true;
    }

    private double msPerRow(Router.Job job) {
        return (load == null ? job.own() : load).msPerRow();
    }
}
