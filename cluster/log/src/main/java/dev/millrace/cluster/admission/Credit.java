package dev.millrace.cluster.admission;

/**
 * How many bytes of requests a node may have under way. It grows while they finish within a target time, and shrinks
 * while they do not, so it settles where the slowest stage is kept busy by a short queue.
 */
final class Credit {
    /** Small, so that one core whose code is cold takes little. Each round of prompt requests multiplies it. */
    static final long FIRST_BYTES = 256 << 10;

    /** The first core also has the node's fixed work to do. */
    private static final long FIRST_BYTES_PER_FURTHER_CORE = 5 * FIRST_BYTES;

    /**
     * Requests that would only wait here may have this much under way while they are not what makes the node slow. It is folded in about
     * 50 ms, so it adds little to another's queue.
     */
    static final long BLAMELESS_BYTES = 2 << 20;

    /** Refusing a small request costs about as much as taking it, so a node that refused nearly all would not recover. */
    static final long LEAST_BYTES = 32 << 10;

    /**
     * What a request may take besides its copy: the waits for its batch and its tick, and a queue. That must cover the scatter on busy
     * cores, where it waits for its turn at each step. With less, a node that could keep up would refuse.
     */
    static final double ALLOWED_MS = 115;

    /** The queue that is allowed however slow the ticks are, or the stages would run dry. */
    private static final double LEAST_QUEUE_MS = 40;

    /** The same for hurried requests, whose producers would rather be refused than late. */
    private static final double HURRIED_QUEUE_MS = 10;

    /** So few rows take less of a core than their refusal would. */
    private static final long NOT_WORTH_REFUSING_BYTES = 1 << 10;

    private static final double FIRST_FLOOR_MS = 500;

    /** At an overload's onset a request can seem to be alone, and yet meet a queue. */
    private static final double FLOOR_RISE = 1.1;

    /** Above 1, so that credit still grows quickly where disks or links are far away. */
    private static final double FLOOR_WEIGHT = 1.5;

    /**
     * A wait for CPU counts only as far as the requests' own work explains it. The rest is the compiler's or the shards', or
     * another process's, and taking fewer records would not shorten it.
     */
    private static final double CPU_WAIT_PER_CPU_MS = 3;

    /**
     * Where a copy takes far longer than a fold, the queue is at a link or a disk, and the tick meets it again at each hop. Otherwise a slow
     * copy is one more sign of busy cores.
     */
    private static final double QUEUES_MET = 4;

    /** A copy passes through about this many times as many threads as a fold, and on busy cores waits for each. */
    private static final double COPY_WAITS_PER_FOLD_WAIT = 4;

    private static final double DEEPEST_CUT = 0.1;

    /** A large request gets this much longer, since its own work is no sign of a queue. */
    private static final double BYTES_PER_EXTRA_MS = 50_000;

    /** The shards' lateness that halves the credit. It is lenient, since cold code makes them late too, whatever the input. */
    private static final double HALVING_MS = 200;

    /** @param loadBytes what it met on its way, itself included */
    record Loan(long bytes, long loadBytes, boolean isHurried) {}

    private static final class Loans {
        long bytes;
        int count;

        /** No loan counts as larger than the request that asks, so small requests pass large ones. */
        long aheadOf(long askedBytes) {
            return Math.min(bytes, count * askedBytes);
        }

        void add(Loan loan, int sign) {
            bytes += sign * loan.bytes();
            count += sign;
        }
    }

    /**
     * How one request went.
     *
     * @param copyMs about how long it took to become durable
     * @param foldMs about how long it took from its tick until it was folded
     * @param cpuMs about how much CPU time its parsing and folding took
     */
    record Times(double tookMs, double copyMs, double foldMs, double cpuMs) {}

    private final long firstBytes;
    private final long mostBytes;
    private double limitBytes;
    private double workableBytes = Double.POSITIVE_INFINITY;
    private double promptBytes = Double.POSITIVE_INFINITY;
    private double blamelessBytes = BLAMELESS_BYTES;
    private final Loans lent = new Loans();
    private final Loans hurried = new Loans();

    /** How long a copy takes that meets no queue. Only such a one can raise it, so a lasting queue does not. */
    private double floorMs = FIRST_FLOOR_MS;

    Credit(long mostBytes, int cores) {
        firstBytes = FIRST_BYTES + (cores - 1) * FIRST_BYTES_PER_FURTHER_CORE;
        this.mostBytes = Math.max(LEAST_BYTES, mostBytes);
        limitBytes = (double) Math.min(firstBytes, this.mostBytes);
    }

    /** Any credit at all covers a request of any size. It is halved again and again as the shards fall behind. */
    boolean covers(long bytes, long shardsLateMs) {
        return lent.count == 0 || isWithin(Math.min(limitBytes, workableBytes), bytes, shardsLateMs);
    }

    /**
     * For a request that prefers to wait. Where cold code or other work makes every request slow, a line would only multiply that delay,
     * since the node then takes no more than its credit in each such time.
     */
    boolean coversAsBlameless(long bytes, long shardsLateMs) {
        return isWithin(Math.min(blamelessBytes, (double) mostBytes), bytes, shardsLateMs);
    }

    private boolean isWithin(double creditBytes, long bytes, long shardsLateMs) {
        return lent.aheadOf(bytes)
                < creditBytes * (shardsLateMs == 0 ? 1 : StrictMath.pow(0.5, shardsLateMs / HALVING_MS));
    }

    /** Requests are to blame as far as they use the cores, and wholly for a queue at a link or a disk. */
    void setBlame(double blameForCores, double copyMs, double foldMs) {
        boolean copiesQueue = copyMs > Math.max(LEAST_QUEUE_MS, COPY_WAITS_PER_FOLD_WAIT * foldMs);
        blamelessBytes = copiesQueue ? 0 : (1 - blameForCores) * BLAMELESS_BYTES;
    }

    /**
     * Whether the hurried requests under way are already more than the cores could work off by the next tick. Unlike the limit, that is known
     * before a queue has formed, so it holds from an overload's first moment.
     */
    boolean areCoresBooked(long bytes) {
        return bytes > NOT_WORTH_REFUSING_BYTES && hurried.aheadOf(bytes) >= promptBytes;
    }

    boolean isUnderHalfOfMeanLoan(long bytes) {
        return 2 * lent.aheadOf(bytes) < lent.bytes;
    }

    Loan lend(long bytes, boolean isHurried) {
        Loan loan = new Loan(bytes, lent.aheadOf(bytes) + bytes, isHurried);
        count(loan, 1);
        return loan;
    }

    void takeBack(Loan loan) {
        count(loan, -1);
    }

    private void count(Loan loan, int sign) {
        lent.add(loan, sign);
        if (loan.isHurried()) {
            hurried.add(loan, sign);
        }
    }

    /**
     * Moves the limit by this request's part of a round, towards the load at which it would have met the target.
     *
     * @param paceMs how long a request may wait for its batch and its tick
     * @param clusterIsSlack the cluster is taking far less than it lately has, so others' requests make no queue
     */
    void learn(Loan loan, Times times, double paceMs, boolean clusterIsSlack) {
        if (times.copyMs() < floorMs) {
            floorMs = times.copyMs();
        } else if (clusterIsSlack && loan.loadBytes() - loan.bytes() < LEAST_BYTES) {
            floorMs = Math.min(times.copyMs(), FLOOR_RISE * floorMs + 1);
        }
        double load = (double) loan.loadBytes();
        double queuesMs = (times.copyMs() - floorMs)
                * (times.copyMs() > COPY_WAITS_PER_FOLD_WAIT * times.foldMs() ? QUEUES_MET : 1);
        double explainedMs = floorMs + queuesMs + paceMs + CPU_WAIT_PER_CPU_MS * times.cpuMs() * load / loan.bytes();
        double allowedMs = Math.max(targetMs(paceMs) + loan.bytes() / BYTES_PER_EXTRA_MS, FLOOR_WEIGHT * times.cpuMs());
        double spare = allowedMs / Math.max(1, Math.min(times.tookMs(), explainedMs));
        if (spare >= 1) {
            double grown = Math.max(limitBytes, load) + loan.bytes() * (spare - 1);
            // One request more in each round, whatever the limit, evens out the shares of nodes that queue for the same
            // disks.
            double evening = load + loan.bytes() > limitBytes ? loan.bytes() * (loan.bytes() / load) : 0;
            limitBytes = Math.max(limitBytes, Math.min(grown, load * spare)) + evening;
        } else {
            // As much of a copy as a fold took was a wait for cores, which counts already as far as it is the requests'
            // doing.
            double ownMs = explainedMs - Math.min(times.foldMs(), queuesMs);
            double kept = Math.min(1, allowedMs / Math.min(times.tookMs(), ownMs));
            limitBytes *= StrictMath.pow(Math.max(DEEPEST_CUT, kept), loan.bytes() / Math.max(load, limitBytes));
        }
        limitBytes = Math.max(LEAST_BYTES, Math.min((double) mostBytes, limitBytes));
    }

    /**
     * No more is lent than all the cores could work off within the target. The limit may have been learnt from cheaper records, or
     * before today's queries. A first fold builds indexes, and seems costlier than the next will be, so this never binds a small credit.
     */
    void setWorkRate(double bytesPerMs, double paceMs, double foldMs) {
        workableBytes = Math.max((double) firstBytes, bytesPerMs * targetMs(paceMs));
        double periodMs = paceMs / 2;
        // A period's folds take longer than that only if other work has part of the cores. Squaring drains their queue.
        double ownShare = periodMs / Math.max(periodMs, foldMs);
        double spanMs = FLOOR_WEIGHT * floorMs + periodMs + HURRIED_QUEUE_MS;
        promptBytes = Math.max((double) firstBytes, ownShare * ownShare * bytesPerMs * spanMs);
    }

    double targetMs(double paceMs) {
        return FLOOR_WEIGHT * floorMs + Math.max(ALLOWED_MS, paceMs + LEAST_QUEUE_MS);
    }

    long limitBytes() {
        return (long) limitBytes;
    }
}
