package dev.millrace.cluster.admission;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.TickBatch;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.FadingSum;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Priority;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets a request start when there is credit for it, and refuses one that has waited too long. */
public final class Admission implements Ticks.Listener {
    /** Roughly what a request costs besides its body. */
    public static final int REQUEST_OVERHEAD_BYTES = 512;

    /** How long a request may wait while others finish. A burst is better queued than refused. */
    private static final long PATIENCE_MS = 120;

    /** In an overload, waiting would only add to the delay of the requests that do get in. */
    private static final long OVERLOAD_PATIENCE_MS = 15;

    private static final long OVERLOAD_LASTS_MS = 250;

    /** A longer gap between finishes is a stall, such as a failover, and the rest of it does not try anyone's patience. */
    private static final long USUAL_GAP_MS = 50;

    private static final long LONGEST_WAIT_MS = 1000;
    private static final long CHECK_GAP_MS = 10;

    /** Small requests of high priority may have this much under way, whatever the credit and however late the shards are. */
    private static final long PROTECTED_BYTES = 256 << 10;

    private static final long SMALL_BYTES = 16 << 10;

    /** The leader's next word on the shards. */
    private static final long BEHIND_RETRY_MS = 250;

    /** The rest of the requests' memory is for those that wait, and for parsing. */
    private static final int CREDIT_SHARE = 4;

    private static final int BATCHES_IN_CREDIT = 5;

    /**
     * While requests use less of a core than this, they are not what keeps the CPU busy, and less and less of their wait for it is
     * held against them.
     */
    private static final double BLAMED_SHARE_OF_CORE = 0.5;

    private static final double RATE_MEMORY_MS = 500;
    private static final double PEAK_MEMORY_MS = 30_000;

    private final Clock clock;
    private final Loop loop;
    private final ClusterView view;
    private final RequestMemory memory;
    private final int cores;
    private final Credit credit;
    private final Callers callers = new Callers();
    private final FadingSum spentCpuMs = new FadingSum(RATE_MEMORY_MS);
    private final FadingSum finishedBytes = new FadingSum(RATE_MEMORY_MS);
    private final FadingSum clusterRows = new FadingSum(RATE_MEMORY_MS);
    private final FadingSum peakClusterRows = new FadingSum(PEAK_MEMORY_MS);

    /** The highest priority first. */
    private final List<Rank> ranks;

    /** A clock that runs only while requests are finishing. */
    private long progressMs;

    private long finishedAtMs;
    private long promptAtMs;
    private long refusedAtMs = Long.MIN_VALUE / 2;
    private long protectedBytes;
    private boolean serving;
    private boolean checking;
    private long requestsRefused;

    public Admission(Clock clock, Loop loop, ClusterView view, RequestMemory memory, int cores) {
        this.cores = cores;
        this.clock = clock;
        this.loop = loop;
        this.view = view;
        this.memory = memory;
        credit = new Credit(memory.limitBytes() / CREDIT_SHARE, cores);
        finishedAtMs = promptAtMs = clock.steadyMs();
        ranks = Stream.of(Priority.HIGH, Priority.NORMAL, Priority.LOW)
                .map(priority -> new Rank(priority, new RetryTimes(cores)))
                .toList();
    }

    @Override
    public void onTick(Tick tick) {
        if (!tick.batches().isEmpty()) {
            long nowMs = clock.steadyMs();
            clusterRows.add(
                    (double) tick.batches().stream()
                            .mapToLong(TickBatch::rowCount)
                            .sum(),
                    nowMs);
            peakClusterRows.raiseTo(clusterRows.at(nowMs), nowMs);
        }
    }

    @Override
    public void onViewReplaced() {}

    /** Calls exactly one of the two, now or within about a second. Requests with no producer id share the empty one. A patient request has all of that second. */
    public void admit(
            String producer,
            @Nullable StreamInfo stream,
            int bodyBytes,
            boolean isPatient,
            Consumer<Pass> start,
            Consumer<MillraceException> refuse) {
        long bytes = (long) bodyBytes + REQUEST_OVERHEAD_BYTES;
        Priority priority = StreamInfo.priorityOf(stream);
        Rank rank = rankOf(priority);
        boolean isProtected = priority == Priority.HIGH && bytes <= SMALL_BYTES && protectedBytes < PROTECTED_BYTES;
        if (view.isOverloaded() && !isProtected) {
            refuse.accept(refusal(rank, "queries are far behind the log", BEHIND_RETRY_MS));
        } else if (stream != null && bodyBytes > 0 && !isProtected && isAtItsBound(stream)) {
            refuse.accept(refusal(rank, "most queries on this stream are far behind it", BEHIND_RETRY_MS));
        } else if (!isPatient && priority != Priority.HIGH && callers.areTooMany(cores, patientInLine())) {
            refuse.accept(refusal(rank, "too many connections are waiting for this node", retryAfterMs()));
        } else if (!memory.tryTake(bytes, priority)) {
            refuse.accept(refusal(rank, "this node has no memory for more records", retryAfterMs()));
        } else if (isProtected || (isNext(rank, producer) && hasRoomFor(bytes, isPatient))) {
            start.accept(new Pass(bytes, isProtected, isPatient));
        } else {
            rank.line.add(new Waiter(producer, bytes, isPatient, start, refuse));
            checkLater();
        }
    }

    /** Whether such a request could start now, if none were in line. */
    public boolean hasCreditFor(int bodyBytes) {
        return credit.covers((long) bodyBytes + REQUEST_OVERHEAD_BYTES, view.shardsLateMs());
    }

    /** Whether it is far smaller than the requests under way. */
    public boolean isSmallHere(int bodyBytes) {
        return credit.isUnderHalfOfMeanLoan((long) bodyBytes + REQUEST_OVERHEAD_BYTES);
    }

    /** How long the oldest request has waited for credit. */
    public long waitMs() {
        long waitMs = 0;
        for (Rank rank : ranks) {
            Waiter oldest = rank.line.oldest();
            waitMs = Math.max(waitMs, oldest == null ? 0 : clock.steadyMs() - oldest.arrivedAtMs);
        }
        return waitMs;
    }

    /** A batch that held all the credit would pass through the stages one at a time, leaving the others idle. */
    public long fullBatchBytes() {
        return credit.limitBytes() / BATCHES_IN_CREDIT;
    }

    /** From 0 to 1: how far this node's own requests can explain a wait for its CPU. */
    public double blame() {
        return Math.min(1, spentCpuMs.perMsAt(clock.steadyMs()) / BLAMED_SHARE_OF_CORE);
    }

    public long requestsRefused() {
        return requestsRefused;
    }

    public Callers callers() {
        return callers;
    }

    private boolean isAtItsBound(StreamInfo stream) {
        for (Change.StreamsBounded.Bound bound : view.streamBounds()) {
            if (bound.streamId() == stream.id()) {
                return view.nextOffset(stream.id()) >= bound.beforeOffset();
            }
        }
        return false;
    }

    private int patientInLine() {
        int count = 0;
        for (Rank rank : ranks) {
            count += rank.line.patientCount();
        }
        return count;
    }

    private boolean hasRoomFor(long bytes, boolean isPatient) {
        long lateMs = view.shardsLateMs();
        return isPatient
                ? credit.covers(bytes, lateMs) || credit.coversAsBlameless(bytes, lateMs)
                : credit.covers(bytes, lateMs) && !credit.areCoresBooked(bytes);
    }

    private Rank rankOf(Priority priority) {
        return ranks.get(
                switch (priority) {
                    case HIGH -> 0;
                    case NORMAL -> 1;
                    case LOW -> 2;
                });
    }

    /** It may pass others of its priority, who wait only because they are larger. */
    private boolean isNext(Rank rank, String producer) {
        for (int above = 0; ranks.get(above) != rank; above++) {
            if (!ranks.get(above).line.isEmpty()) {
                return false;
            }
        }
        return !rank.line.has(producer);
    }

    /** A whole tick's requests finish together, so all their credit is back before anybody is refused. */
    private void serveSoon() {
        if (!serving && checking) {
            serving = true;
            loop.execute(() -> {
                serving = false;
                serve();
                refuseOverdue();
            });
        }
    }

    private void serve() {
        for (Rank rank : ranks) {
            for (Waiter next = rank.line.next(); next != null; next = rank.line.next()) {
                if (!hasRoomFor(next.bytes, next.isPatient)) {
                    return;
                }
                rank.line.serve(next);
                next.start.accept(new Pass(next.bytes, false, next.isPatient));
            }
        }
    }

    private void refuseOverdue() {
        long nowMs = clock.steadyMs();
        for (Rank rank : ranks) {
            for (Waiter oldest = overdueIn(rank, nowMs); oldest != null; oldest = overdueIn(rank, nowMs)) {
                rank.line.drop(oldest);
                memory.giveBack(oldest.bytes);
                rank.overloadedUntilMs = nowMs + OVERLOAD_LASTS_MS;
                String why = view.shardsLateMs() > 0
                        ? "queries are behind the log"
                        : "too many records are waiting on this node";
                oldest.refuse.accept(refusal(rank, why, retryAfterMs()));
            }
        }
    }

    private @Nullable Waiter overdueIn(Rank rank, long nowMs) {
        Waiter oldest = rank.line.oldest();
        if (oldest == null || nowMs - oldest.arrivedAtMs >= LONGEST_WAIT_MS) {
            return oldest;
        }
        Waiter hurried = rank.line.oldestHurried();
        return hurried != null && isOverdue(hurried, rank, nowMs) ? hurried : null;
    }

    /** In an overload requests finish in clumps, and the gaps between those are no stalls. */
    private boolean isOverdue(Waiter waiter, Rank rank, long nowMs) {
        long periodMs = view.topology().tickPeriodMs();
        long patienceMs = credit.areCoresBooked(waiter.bytes) ? 0 : PATIENCE_MS;
        return (nowMs < rank.overloadedUntilMs
                        && nowMs - waiter.arrivedAtMs >= periodMs + Math.min(patienceMs, OVERLOAD_PATIENCE_MS))
                || progressMs - waiter.arrivedAtProgressMs > periodMs + patienceMs;
    }

    private void checkLater() {
        if (!checking && ranks.stream().anyMatch(rank -> !rank.line.isEmpty())) {
            checking = true;
            loop.schedule(CHECK_GAP_MS, () -> {
                serve();
                refuseOverdue();
                checking = false;
                checkLater();
            });
        }
    }

    /** Requests are slow, but have not been for long. Less credit after a pause or a whole second's burst would only slow the catching up. */
    private boolean isHiccupAt(long nowMs) {
        return nowMs > promptAtMs && nowMs - promptAtMs < LONGEST_WAIT_MS && nowMs - refusedAtMs >= OVERLOAD_LASTS_MS;
    }

    private long progressNowMs() {
        return progressMs + Math.min(USUAL_GAP_MS, clock.steadyMs() - finishedAtMs);
    }

    /** A request may wait a period for its batch, and another for its tick. */
    private long paceMs() {
        return 2 * view.topology().tickPeriodMs();
    }

    /** By then, what is under way now will have finished. */
    private long retryAfterMs() {
        return Math.round(credit.targetMs((double) paceMs()));
    }

    private MillraceException refusal(Rank rank, String why, long retryAfterMs) {
        requestsRefused++;
        refusedAtMs = clock.steadyMs();
        String message = rank.priority == Priority.LOW ? why + ", and this stream has low priority" : why;
        long spreadMs = rank.retries.nextWaitMs(refusedAtMs, retryAfterMs) - retryAfterMs;
        return spreadMs > 0 && callers.areACrowd(cores, patientInLine())
                ? new CrowdRefusal(message, retryAfterMs, spreadMs)
                : new MillraceException(ErrorCode.OVERLOADED, message, retryAfterMs);
    }

    /** A started request's credit and memory. Call one of its methods, once. */
    public final class Pass {
        private final Credit.Loan loan;
        private final long ownProtectedBytes;
        private final boolean isPatient;
        private final long startedNanos = clock.steadyNanos();

        private Pass(long bytes, boolean isProtected, boolean isPatient) {
            this.isPatient = isPatient;
            ownProtectedBytes = isProtected ? bytes : 0;
            protectedBytes += ownProtectedBytes;
            loan = credit.lend(bytes, !isPatient);
        }

        /** The request has been acknowledged and folded. The times are as in {@link Credit.Times}. */
        public void finish(double copyMs, double foldMs, double cpuMs) {
            long nowMs = clock.steadyMs();
            boolean clusterIsSlack = clusterRows.at(nowMs) < peakClusterRows.at(nowMs) / 2;
            // A small batch may pass the copies that are queued, and its own time then hides them.
            double tookMs = Math.max(copyMs, (clock.steadyNanos() - startedNanos) / 1e6);
            spentCpuMs.add(cpuMs, nowMs);
            double blame = blame();
            credit.setBlame(blame, copyMs, foldMs);
            promptAtMs = tookMs <= credit.targetMs((double) paceMs()) ? nowMs : promptAtMs;
            if (!isPatient || !isHiccupAt(nowMs)) {
                credit.learn(
                        loan,
                        new Credit.Times(tookMs, copyMs, foldMs, blame * blame * cpuMs),
                        (double) paceMs(),
                        clusterIsSlack);
            }
            finishedBytes.add((double) loan.bytes(), nowMs);
            credit.setWorkRate(cores * finishedBytes.at(nowMs) / spentCpuMs.at(nowMs), (double) paceMs(), foldMs);
            progressMs = progressNowMs();
            finishedAtMs = nowMs;
            abandon();
        }

        /** The request has failed, so its time says nothing of the queues. */
        public void abandon() {
            credit.takeBack(loan);
            protectedBytes -= ownProtectedBytes;
            memory.giveBack(loan.bytes());
            serveSoon();
        }
    }

    private static final class Rank {
        final Priority priority;
        final RetryTimes retries;
        final Line<Waiter> line = new Line<>(waiter -> waiter.producer, waiter -> !waiter.isPatient);
        long overloadedUntilMs = Long.MIN_VALUE;

        Rank(Priority priority, RetryTimes retries) {
            this.retries = retries;
            this.priority = priority;
        }
    }

    private final class Waiter {
        final String producer;
        final long bytes;
        final boolean isPatient;
        final Consumer<Pass> start;
        final Consumer<MillraceException> refuse;
        final long arrivedAtMs = clock.steadyMs();
        final long arrivedAtProgressMs = progressNowMs();

        Waiter(
                String producer,
                long bytes,
                boolean isPatient,
                Consumer<Pass> start,
                Consumer<MillraceException> refuse) {
            this.isPatient = isPatient;
            this.producer = producer;
            this.bytes = bytes;
            this.start = start;
            this.refuse = refuse;
        }
    }
}
