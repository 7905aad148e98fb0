package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.DiskAccount;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Frees the room that dropped streams take on one shelf, by writing again the segments that they share with live ones. It belongs to the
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

    /** It holds until another stream in the segment's range is dropped. */
    private record Finding(int liveStreams, LabelledLog.Share share) {}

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

    /**
     * Does a little, since copies wait meanwhile. Returns whether it found anything to do.
     *
     * @param liveIds in rising order
     */
    boolean step(Horizon horizon, int[] liveIds, DiskAccount account) {
        Predicate<Label> isDropped = label -> mayHaveDropped(label, horizon, liveIds);
        if (job != null) {
            return goOn(job, isDropped, account);
        }
        LabelledLog.Share active = shelf.shareOfActive(isDropped);
        if (active.matchingBytes() >= LEAST_ACTIVE_BYTES && isWorthIt(active)) {
            shelf.sealIfFirst(first -> true);
        }
        List<LabelledLog.Summary> mixed = shelf.sealedSegments().stream()
                .filter(summary -> isDropped.test(summary.label()))
                .toList();
        findings.keySet()
                .retainAll(mixed.stream().map(LabelledLog.Summary::segment).collect(Collectors.toSet()));
        for (LabelledLog.Summary summary : mixed) {
            int live = countIn(summary.label(), liveIds);
            Finding finding = findings.get(summary.segment());
            if (finding == null || finding.liveStreams() != live) {
                findings.put(summary.segment(), new Finding(live, shelf.shareOf(summary, isDropped)));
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
    private boolean goOn(Job current, Predicate<Label> isDropped, DiskAccount account) {
        LabelledLog.Rewrite rewrite = current.rewrite();
        boolean fits = account.hasRoomToSave(current.bytes() - rewrite.copiedBytes());
        if (!fits) {
            rewrite.abandon();
        }
        if (!fits || rewrite.step(PIECE_BYTES, isDropped)) {
            job = null;
        }
        return fits;
    }

    private static boolean isWorthIt(LabelledLog.Share share) {
        return share.matchingBytes() > 0 && share.matchingBytes() * (LEAST_PART - 1) >= share.otherBytes();
    }

    /** Exact for one record. A stream that the view has yet to hear of has none before the cut. Before data format 5 a record named no stream. */
    private static boolean mayHaveDropped(Label label, Horizon horizon, int[] liveIds) {
        Label.Span streams = label.span(STREAM_KEY);
        return streams != null
                && horizon.hasPassed(label.latestTime(), 0)
                && countIn(label, liveIds) <= streams.last() - streams.first();
    }

    private static int countIn(Label label, int[] ids) {
        Label.Span streams = label.span(STREAM_KEY);
        return streams == null ? 0 : countBelow(streams.last() + 1, ids) - countBelow(streams.first(), ids);
    }

    private static int countBelow(long id, int[] ids) {
        int found = Arrays.binarySearch(ids, Math.toIntExact(id));
        return found < 0 ? -found - 1 : found;
    }
}
