package dev.millrace.cluster.routing;

import dev.millrace.cluster.view.Member;
import org.jspecify.annotations.Nullable;

/** What this node knows of another's fold step, from the link between the two alone. */
public final class Neighbour {
    /** Other senders are likely to pick the same node for the same reasons, so work in flight counts twice. */
    private static final int SENDERS_ASSUMED = 2;

    private final int memberId;
    private final String address;
    private @Nullable Load load;
    private long heardAtMs;
    private double roundTripMs = 1;
    private long unackedWork;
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
        return backlogMs + SENDERS_ASSUMED * unackedWork * msPerRow(job);
    }

    public double msPerRow(Router.Job job) {
        return load == null ? job.ownMsPerRow() : load.msPerRow();
    }

    public double oneWayMs() {
        return roundTripMs / 2;
    }

    boolean isUnresponsive() {
        return unresponsive;
    }

    long heardAtMs() {
        return heardAtMs;
    }

    void addUnacked(long work) {
        unackedWork += work;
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
}
