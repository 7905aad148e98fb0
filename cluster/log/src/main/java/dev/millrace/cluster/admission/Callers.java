package dev.millrace.cluster.admission;

import java.util.concurrent.atomic.AtomicInteger;

/** Counts the connections that have sent records and have no reply yet. Credit does not see their wait to be read and answered. Safe from any thread. */
public final class Callers {
    /** A core reads and answers about so many requests in 100 ms. */
    private static final int CROWD_PER_CORE = 1024;

    /** So many of a crowd are served at once, since its refusals take their part of the core too. */
    private static final int SERVED_PER_CORE = 256;

    private final AtomicInteger served = new AtomicInteger();
    private final AtomicInteger held = new AtomicInteger();

    /** Those whose records are under way. */
    public int served() {
        return served.get();
    }

    public void countServed(int step) {
        served.addAndGet(step);
    }

    /** Of those whose {@link CrowdRefusal} is being held. */
    public void countHeld(int step) {
        held.addAndGet(step);
    }

    /** @param resting how many of them prefer to wait and are in line, where they cost nothing */
    boolean areACrowd(int cores, int resting) {
        return served.get() - resting + held.get() > CROWD_PER_CORE * cores;
    }

    boolean areTooMany(int cores, int resting) {
        return areACrowd(cores, resting) && served.get() - resting > SERVED_PER_CORE * cores;
    }
}
