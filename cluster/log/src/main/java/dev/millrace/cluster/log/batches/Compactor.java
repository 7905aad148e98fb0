package dev.millrace.cluster.log.batches;

import dev.millrace.cluster.log.segments.Label;
import dev.millrace.cluster.log.segments.LabelledLog;
import dev.millrace.cluster.runtime.DiskAccount;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Frees the room of records that expire before the others on their shelf, as after a DROP or a change of retention, by writing their segments again. It belongs to the
 * shelf's writer, and its calls block.
 */
final class Compactor {
    /** The key of the span that names a record's stream. A segment's label thus has the range of its streams. */
    private static final int STREAM_KEY = -1;
    /** A segment is written again only to free at least this part of it. */
    private static final int LEAST_PART = 8;
    /** The active segment is not sealed early for less. */
    private static final long LEAST_ACTIVE_BYTES = 256 << 10;

    private static final long PIECE_BYTES = 1 << 20;

    /** It holds until another stream in the segment's range has no more use for it. */
    private record Finding(long liveStreams, LabelledLog.Share share) {}

    private record Job(LabelledLog.Rewrite rewrite, long bytes) {}

    private final LabelledLog shelf;
    private final Map<Integer, Finding> findings = new HashMap<>();
    private @Nullable Job job;

    Compactor(LabelledLog shelf) {
        this.shelf = shelf;
    }

    static Label.Span spanOf(int streamId) {
        return new Label.Span(STREAM_KEY, streamId, streamId);
    }

    static Label.@Nullable Span streamsIn(Label label) {
        return label.span(STREAM_KEY);
    }

    /** Does a little, since copies wait meanwhile. Returns whether it found anything to do. */
    boolean step(Horizon horizon, DiskAccount account) {
        Predicate<Label> hasExpired = label -> mayHaveExpired(label, horizon);
        if (job != null) {
            return goOn(job, hasExpired, account);
        }
        LabelledLog.Share active = shelf.shareOfActive(hasExpired);
        if (active.matchingBytes() >= LEAST_ACTIVE_BYTES && isWorthIt(active)) {
            shelf.sealIfFirst(first -> true);
        }
        List<LabelledLog.Summary> mixed = shelf.sealedSegments().stream()
                .filter(summary -> hasExpired.test(summary.label()))
                .toList();
        findings.keySet()
                .retainAll(mixed.stream().map(LabelledLog.Summary::segment).collect(Collectors.toSet()));
        for (LabelledLog.Summary summary : mixed) {
            long live = horizon.countKeeping(
                    Objects.requireNonNull(streamsIn(summary.label())),
                    summary.label().latestTime());
            Finding finding = findings.get(summary.segment());
            if (finding == null || finding.liveStreams() != live) {
                findings.put(summary.segment(), new Finding(live, shelf.shareOf(summary, hasExpired)));
                return true;
            }
            long keptBytes = finding.share().otherBytes();
            if (keptBytes == 0) {
                shelf.delete(List.of(summary));
                return true;
            } else if (isWorthIt(finding.share()) && account.hasRoomToSave(keptBytes)) {
                job = new Job(shelf.beginRewrite(summary), keptBytes);
                return true;
            }
        }
        return false;
    }

    /** It gives back what it has written if others take the room for the rest. */
    private boolean goOn(Job current, Predicate<Label> hasExpired, DiskAccount account) {
        LabelledLog.Rewrite rewrite = current.rewrite();
        boolean fits = account.hasRoomToSave(current.bytes() - rewrite.copiedBytes());
        if (!fits) {
            rewrite.abandon();
        }
        if (!fits || rewrite.step(PIECE_BYTES, hasExpired)) {
            job = null;
        }
        return fits;
    }

    private static boolean isWorthIt(LabelledLog.Share share) {
        return share.matchingBytes() > 0 && share.matchingBytes() * (LEAST_PART - 1) >= share.otherBytes();
    }

    /** Exact for one record. A stream that the view has yet to hear of has none before the cut. Before data format 5 a record named no stream. */
    private static boolean mayHaveExpired(Label label, Horizon horizon) {
        Label.Span streams = streamsIn(label);
        return streams != null
                && horizon.hasPassed(label.latestTime(), 0)
                && horizon.countKeeping(streams, label.latestTime()) <= streams.last() - streams.first();
    }
}
