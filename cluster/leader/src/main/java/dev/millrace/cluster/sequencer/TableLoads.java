package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Envelope;
import dev.millrace.cluster.ticks.WindowsClaim;
import dev.millrace.cluster.view.Caller;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.table.TableSizes;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.encoding.RowsReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Entry nodes do not know of each other's loads, which may each fit and together not. The leader sees them all, and proposes a refusal
 * in place of one that has no room. Its producer tries again, and is then judged by the tables as they have become.
 * Nor do entry nodes know of each other's windows, so it also refuses a load that some node's {@link WindowsClaim} does.
 */
final class TableLoads {
    /** Statements may pass the limit by this part of the share until the next cut, so that rows can always be changed and deleted. */
    private static final int OVERDRAFTS_IN_SHARE = 8;

    /** For a table that the same request creates. */
    private static final long WIDEST_ROW_BYTES = 10L * Limits.COLUMNS;

    private static final List<Definition> REFUSAL =
            refusal(ErrorCode.OVERLOADED, "other changes are taking the room for tables; nothing was applied");

    private final ClusterView view;
    private final MemoryAccount.Share memory;
    private final LongSupplier loggedBytes;
    private final Supplier<List<WindowsClaim>> claims;
    private final TreeMap<Long, Long> proposedBytesByTime = new TreeMap<>();
    private final TreeMap<Long, Long> overdraftsByTime = new TreeMap<>();
    private final TreeMap<Long, Long> updatesByTime = new TreeMap<>();
    private long weighedAt;
    private long takenBytes;

    /** {@code loggedBytes} is what the tables will take once they have every change that is in the log. */
    TableLoads(
            ClusterView view,
            MemoryAccount.Share memory,
            LongSupplier loggedBytes,
            Supplier<List<WindowsClaim>> claims) {
        this.view = view;
        this.memory = memory;
        this.loggedBytes = loggedBytes;
        this.claims = claims;
    }

    /** Gives what to propose for the tick of this time. */
    Envelope judge(Envelope envelope, long time) {
        if (envelope.submission() instanceof Submission.UpdatingBatch updates) {
            return judgeLoad(
                    with(updates.synced(), envelope), bytesOf(updates.synced().batch()), true, time);
        } else if (envelope.submission() instanceof Submission.SyncedBatch synced) {
            return judgeLoad(envelope, bytesOf(synced.batch()), false, time);
        } else if (envelope.submission() instanceof Submission.Definitions request
                && !takes(bytesOf(request), time, true)) {
            return with(
                    new Submission.Definitions(request.caller(), REFUSAL, request.number(), request.digest()),
                    envelope);
        }
        return envelope;
    }

    private Envelope judgeLoad(Envelope envelope, long bytes, boolean addsNoKey, long time) {
        if (bytes == 0) {
            return envelope;
        }
        return refusalForWindows(bytes, addsNoKey, time)
                .or(() -> takes(bytes, time, false) ? Optional.empty() : Optional.of(REFUSAL))
                .map(refusal -> with(new Submission.Definitions(Caller.ANYONE, refusal, null, 0), envelope))
                .orElse(envelope);
    }

    private Optional<List<Definition>> refusalForWindows(long bytes, boolean addsNoKey, long time) {
        if (!entryNodesSpareRepeats()) {
            return Optional.empty();
        }
        weigh(time);
        for (WindowsClaim claim : claims.get()) {
            MillraceException error = claim.refusalOf(takenBytes + bytes);
            if (error != null) {
                return addsNoKey && bytes <= claim.updatesBytes()
                        ? paceUpdates(bytes, claim.updatesBytes(), time)
                        : Optional.of(refusal(ErrorCode.LIMIT_EXCEEDED, String.valueOf(error.getMessage())));
            }
        }
        return Optional.empty();
    }

    private Optional<List<Definition>> paceUpdates(long bytes, long mostBytes, long time) {
        updatesByTime.headMap(view.cut().time(), true).clear();
        if (sumOf(updatesByTime) + bytes > mostBytes) {
            return Optional.of(REFUSAL);
        }
        updatesByTime.merge(time, bytes, Long::sum);
        return Optional.empty();
    }

    /** An earlier release would pass a final refusal on even to a request that was applied before. */
    private boolean entryNodesSpareRepeats() {
        return view.follows(Level9.ENTRY_NODES_SPARE_REPEATS);
    }

    private static List<Definition> refusal(ErrorCode code, String message) {
        return List.of(new Definition.OfRefusal(new Outcome.Refused(code, message)));
    }

    private void weigh(long time) {
        if (weighedAt != time) {
            weighedAt = time;
            proposedBytesByTime.headMap(view.time(), true).clear();
            takenBytes = sumOf(proposedBytesByTime) + loggedBytes.getAsLong();
        }
    }

    private boolean takes(long bytes, long time, boolean mayOverdraw) {
        if (bytes == 0) {
            return true;
        }
        weigh(time);
        if (takenBytes + bytes > memory.limitBytes()) {
            overdraftsByTime.headMap(view.cut().time(), true).clear();
            if (!mayOverdraw
                    || (!overdraftsByTime.isEmpty()
                            && sumOf(overdraftsByTime) + bytes > memory.mostBytes() / OVERDRAFTS_IN_SHARE)) {
                return false;
            }
            overdraftsByTime.merge(time, bytes, Long::sum);
        }
        takenBytes += bytes;
        proposedBytesByTime.merge(time, bytes, Long::sum);
        return true;
    }

    private static long sumOf(Map<Long, Long> bytesByTime) {
        return bytesByTime.values().stream().mapToLong(Long::longValue).sum();
    }

    private static Envelope with(Submission other, Envelope envelope) {
        return new Envelope(envelope.incarnation(), envelope.number(), envelope.settledBelow(), other);
    }

    /** A row that is changed or deleted takes room too, until the log is cut past it. */
    private long bytesOf(Submission.Definitions request) {
        long bytes = 0;
        for (Definition statement : request.statements()) {
            if (statement instanceof Definition.OfRows write) {
                StreamInfo table = view.catalog().stream(write.table());
                long rowBytes = table == null ? WIDEST_ROW_BYTES : TableSizes.rowBytes(table.schema());
                bytes += RowsReader.countRows(write.rows()) * rowBytes
                        + write.rows().length();
            }
        }
        return bytes;
    }

    private long bytesOf(Submission.DurableBatch batch) {
        if (view.catalog().table(batch.streamId()) == null) {
            return 0;
        }
        long rows = batch.requests().stream()
                .mapToLong(Submission.Request::rowCount)
                .sum();
        return rows
                * TableSizes.rowBytes(view.catalog().stream(batch.streamId()).schema());
    }
}
