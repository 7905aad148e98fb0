package dev.millrace.cluster.log;

import dev.millrace.cluster.runtime.DiskAccount;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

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

    private static final int INDEXES_IN_A_STEP = 8;

    /** It holds until another stream in the segment's range is dropped. */
    private record Finding(int liveStreams, LabelledLog.Share share) {}

    private final LabelledLog shelf;
    private Map<Integer, Finding> findings = new HashMap<>();

    Compactor(LabelledLog shelf) {
        this.shelf = shelf;
    }

    static Label.Span spanOf(int streamId) {
        return new Label.Span(STREAM_KEY, streamId, streamId);
    }

    /**
     * Writes one segment at most, since copies wait meanwhile. Returns whether it did.
     *
     * @param liveIds in rising order
     */
    boolean step(Horizon horizon, int[] liveIds, DiskAccount account) {
        Predicate<Label> isDropped = label -> mayHaveDropped(label, horizon, liveIds);
        LabelledLog.Share active = shelf.shareOfActive(isDropped);
        if (active.matchingBytes() >= LEAST_ACTIVE_BYTES && isWorthIt(active)) {
            shelf.sealIfFirst(first -> true);
        }
        List<LabelledLog.Summary> mixed = shelf.sealedSegments().stream()
                .filter(summary -> isDropped.test(summary.label()))
                .toList();
        review(mixed, liveIds, isDropped);
        for (LabelledLog.Summary summary : mixed) {
            Finding finding = findings.get(summary.segment());
            if (finding != null && isWorthIt(finding.share())) {
                if (finding.share().otherBytes() == 0) {
                    shelf.delete(List.of(summary));
                } else if (account.trySave(
                        finding.share().otherBytes(), () -> shelf.rewriteWithout(summary, isDropped))) {
                    return true;
                }
            }
        }
        return false;
    }

    private void review(List<LabelledLog.Summary> mixed, int[] liveIds, Predicate<Label> isDropped) {
        Map<Integer, Finding> current = new HashMap<>();
        int reads = 0;
        for (LabelledLog.Summary summary : mixed) {
            int live = countIn(summary.label(), liveIds);
            Finding known = findings.get(summary.segment());
            if (known != null && known.liveStreams() == live) {
                current.put(summary.segment(), known);
            } else if (reads++ < INDEXES_IN_A_STEP) {
                current.put(summary.segment(), new Finding(live, shelf.shareOf(summary, isDropped)));
            }
        }
        findings = current;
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
