package dev.millrace.bench.check;

import dev.millrace.bench.measure.Delays;
import dev.millrace.bench.reference.AcceptedRequest;
import dev.millrace.bench.reference.LiveQuery;
import dev.millrace.bench.subject.Subject;
import dev.millrace.bench.workload.Grid;
import dev.millrace.bench.workload.Workload;
import java.util.NavigableSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Checks a finished run. Faults go to the ledger's findings. */
public final class Checker {
    private final Workload workload;
    private final Subject subject;
    private final Ledger ledger;
    private final long startedAt;
    private final Lateness lateness = new Lateness();
    private final Delays delays;
    private long nextOffset;
    private long lastAcceptedAt;

    private Checker(Workload workload, Subject subject, Ledger ledger, long startedAt) {
        this.workload = workload;
        this.subject = subject;
        this.ledger = ledger;
        this.startedAt = startedAt;
        delays = new Delays(workload.schedule(), subject.labels(), startedAt);
    }

    /**
     * Compares everything in the ledger with the reference, and gives the delays.
     *
     * @param startedAt the time from which requests' due times count
     * @param horizon where the check stops; each request accepted before then must be in the ledger
     */
    public static Delays check(Workload workload, Subject subject, Ledger ledger, long startedAt, long horizon) {
        ledger.flush();
        long firstStart =
                ledger.queries().stream().mapToLong(LiveQuery::startsAt).min().orElse(horizon);
        NavigableSet<Long> epochs = ledger.epochs().headSet(Spool.epochOf(horizon), true);
        LongStream.rangeClosed(Spool.epochOf(firstStart), Spool.epochOf(horizon))
                .forEach(epochs::add);

        Checker checker = new Checker(workload, subject, ledger, startedAt);
        epochs.forEach(epoch -> checker.checkAcks(epoch, horizon));
        IntStream.concat(
                        IntStream.range(0, Grid.REGIONS),
                        ledger.queries().stream().mapToInt(live -> live.query().region()))
                .distinct()
                .boxed()
                .toList()
                .parallelStream()
                .forEach(region -> checker.checkRegion(region, epochs, horizon));
        subject.falseAssumptions(ledger.queries().stream().map(LiveQuery::query).toList())
                .forEach(ledger.findings()::addWrong);
        return checker.delays;
    }

    private void checkAcks(long epoch, long horizon) {
        for (Ledger.AckEntry ack : ledger.acks(epoch, horizon)) {
            AcceptedRequest accepted = ack.accepted();
            if (accepted.firstOffset() != nextOffset) {
                ledger.findings().addWrong("after offset " + nextOffset + ", the next ack is " + accepted);
            }
            if (accepted.acceptedAt() < lastAcceptedAt) {
                ledger.findings().addWrong("accepted_at fell from " + lastAcceptedAt + " at " + accepted);
            }
            nextOffset = accepted.firstOffset() + accepted.request().rows();
            lastAcceptedAt = accepted.acceptedAt();
            if (accepted.late() > 0 && !subject.canBeLate(accepted, startedAt)) {
                ledger.findings().addWrong("no watermark makes just that many records late: " + accepted);
            }
            ledger.findings().countLate(accepted.late(), accepted.sentOnTime());
            long dueAt = startedAt + accepted.request().dueMs();
            lateness.add(accepted.acceptedAt(), dueAt);
            delays.addAck(dueAt, ack.ackedAt());
        }
    }

    private void checkRegion(int region, NavigableSet<Long> epochs, long horizon) {
        Delays inRegion = new Delays(workload.schedule(), subject.labels(), startedAt);
        new RegionCheck(region, subject, startedAt, ledger, lateness, inRegion).run(epochs, horizon);
        synchronized (delays) {
            delays.addAll(inRegion);
        }
    }
}
