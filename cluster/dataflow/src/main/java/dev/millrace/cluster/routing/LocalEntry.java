package dev.millrace.cluster.routing;

import dev.millrace.cluster.admission.Admission;
import dev.millrace.cluster.log.Log;
import dev.millrace.cluster.log.Turn;
import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Loop;
import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.runtime.Slowest;
import dev.millrace.cluster.tables.TableHost;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.Ack;
import dev.millrace.records.FadingSum;
import dev.millrace.records.MillraceException;
import dev.millrace.records.ProducerNumber;
import dev.millrace.records.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a request on this node: it waits for credit, goes into the log, and is folded. */
public final class LocalEntry {
    /** Reading a request, answering it and handing it on, as measured. For a small one that is more than its rows take. */
    private static final double REQUEST_CPU_MS = 0.035;

    /** On one core the path of a request is not optimised, and its threads take turns, so it was measured at this much more. */
    private static final double ONE_CORE_REQUEST_CPU_MS = 0.035;

    private static final double MIX_MEMORY_MS = 500;

    private final double extraRequestCpuMs;
    private final Clock clock;
    private final Loop loop;
    private final Slowest slowest;
    private final Admission admission;
    private final TableHost tables;
    private final Log log;
    private final OwnBatches folds;
    private final FadingSum takenRows = new FadingSum(MIX_MEMORY_MS);
    private final FadingSum takenBytes = new FadingSum(MIX_MEMORY_MS);
    private double rowsPerByte;
    private volatile long lastDelayMs;

    public LocalEntry(Environment environment, Admission admission, TableHost tables, Log log, OwnBatches folds) {
        extraRequestCpuMs = environment.cpuCount() == 1 ? ONE_CORE_REQUEST_CPU_MS : 0;
        clock = environment.clock();
        loop = environment.loop();
        slowest = environment.timings().slowest();
        this.admission = admission;
        this.tables = tables;
        this.log = log;
        this.folds = folds;
    }

    /** How long a new request would take. The wait for its tick is left out, since that is the same on every node. */
    public double delayMs() {
        double delayMs = Math.max(
                (double) log.holdUps().pauses().likelyStallMs(),
                admission.waitMs() + log.parseDelayMs() + log.copyDelayMs() + folds.delayMs());
        lastDelayMs = Math.round(delayMs);
        return delayMs;
    }

    boolean isDiskFull() {
        return log.isDiskFull();
    }

    /** See {@link Router.Job}. A small request passes the large ones in line, and its acknowledgment does not wait for their folds. */
    boolean isSlight(Ingest request) {
        return admission.isSmallHere(request.body().length()) && !copiesSlowly();
    }

    boolean copiesSlowly() {
        return log.copyDelayMs() > PeerHealth.STUCK_MS;
    }

    /** About what a request will take of the CPU, if its rows are like those of the last few. */
    double cpuMsOf(Ingest request) {
        return extraRequestCpuMs
                + cpuMsOf(request.body().length(), request.body().length() * rowsPerByte);
    }

    boolean wouldWait(Ingest request) {
        return !admission.hasCreditFor(request.body().length());
    }

    double blame() {
        return admission.blame();
    }

    double copyDelayMs() {
        return log.copyDelayMs();
    }

    /** As of the last request or report. Safe from any thread. */
    public long lastDelayMs() {
        return lastDelayMs;
    }

    /** {@code onParsed} gets its encoded rows. */
    void take(
            Ingest request,
            @Nullable StreamInfo stream,
            Turn turn,
            Consumer<Bytes> onParsed,
            CompletableFuture<Ack> reply) {
        MillraceException tooManyChanges = tables.refusal(request.stream());
        if (tooManyChanges != null) {
            reply.completeExceptionally(tooManyChanges);
            return;
        }
        ProducerNumber number = request.number();
        int bodyBytes = request.body().length();
        long cameAtMs = clock.steadyMs();
        admission.admit(
                number == null ? "" : number.producerId(),
                stream,
                bodyBytes,
                request.client().prefersToWait(),
                pass -> {
                    long waitedMs = clock.steadyMs() - cameAtMs;
                    if (waitedMs > 0) {
                        slowest.note("credit", clock.wallMs() - waitedMs, waitedMs);
                    }
                    loop.whenDone(reply, (ack, failure) -> {
                        if (failure == null) {
                            noteMix(bodyBytes, ack.accepted());
                            folds.afterFolding(
                                    ack.acceptedAt(),
                                    () -> pass.finish(
                                            log.copyDelayMs(), folds.delayMs(), cpuMsOf(bodyBytes, ack.accepted())));
                        } else {
                            pass.abandon();
                        }
                    });
                    log.setFullBatchBytes(admission.fullBatchBytes());
                    log.ingest(
                            request.stream(),
                            request.format(),
                            request.body(),
                            number,
                            request.sender(),
                            turn,
                            onParsed,
                            reply);
                },
                reply::completeExceptionally);
    }

    private double cpuMsOf(int bodyBytes, double rows) {
        return REQUEST_CPU_MS + bodyBytes * log.parseCpuMsPerByte() + rows * folds.cpuMsPerRow();
    }

    private void noteMix(int bodyBytes, int rows) {
        long nowMs = clock.steadyMs();
        takenRows.add(rows, nowMs);
        takenBytes.add(bodyBytes, nowMs);
        rowsPerByte = takenRows.at(nowMs) / Math.max(1, takenBytes.at(nowMs));
    }
}
