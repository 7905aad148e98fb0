package dev.millrace.cluster.log.history;

import dev.millrace.cluster.log.segments.Label;
import dev.millrace.cluster.log.segments.LabelledLog;
import dev.millrace.cluster.runtime.Disk;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.NamedLosses;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Tick;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The ticks on this disk, a page to a record. A page's label gives its ticks and the offsets of each stream in them.
 * Pages may overlap and come in any order, so a damaged one is simply stored again. Calls block, one at a time.
 */
final class TickArchive {
    /** The key of tick indexes in a label. It sorts before the others, which are the ids of streams. */
    private static final int TICKS = -1;

    private static final long SEAL_AFTER_MS = 60_000;
    private static final Codec<TickPage> PAGES = Codec.of(TickPage.class);

    private final LabelledLog archive;
    private NamedLosses losses = new NamedLosses();
    private long contiguousThrough;

    TickArchive(Disk disk) {
        archive = new LabelledLog(disk, "ticks", Runnable::run, () -> contiguousThrough = 0);
    }

    void writeAndSync(List<Tick> ticks) {
        Tick last = ticks.get(ticks.size() - 1);
        Stream<Label.Span> offsets = ticks.stream()
                .flatMap(tick -> tick.batches().stream())
                .filter(batch -> batch.rowCount() > 0)
                .map(batch -> new Label.Span(
                        batch.streamId(), batch.firstOffset(), batch.firstOffset() + batch.rowCount() - 1));
        Label.Span indexes = new Label.Span(TICKS, ticks.get(0).index(), last.index());
        archive.append(
                Label.around(
                        Stream.concat(
                                Stream.of(indexes),
                                Stream.concat(offsets, ticks.stream().flatMap(TickArchive::footingMovesIn))),
                        last.time()),
                PAGES.encode(new TickPage(ticks)));
        archive.commit();
        archive.sealIfFull();
    }

    /** The index and time of the tick here that was made last, or zeros. An earlier one of a lost end may have a higher index. */
    Lineage.Newest newest() {
        long time = archive.summary().latestTime();
        long[] index = {0};
        archive.search(label -> label.latestTime() >= time, entry -> {
            index[0] = entry.label().firstSpan().last();
            return false;
        });
        return new Lineage.Newest(index[0], index[0] == 0 ? 0 : time);
    }

    /** From now on, the ticks of the log's lost ends count as absent. A page that ends in one must be stored again. */
    void disown(NamedLosses named) {
        losses = named;
        contiguousThrough = 0;
    }

    /** The end of the unbroken run of ticks that starts at the first kept one. */
    long contiguousThrough(long firstKeptTick) {
        contiguousThrough = Math.max(contiguousThrough, firstKeptTick - 1);
        long before;
        do {
            before = contiguousThrough;
            archive.search(label -> hasTick(label, contiguousThrough + 1), entry -> {
                if (!losses.hasNoTickAt(entry.label().latestTime())) {
                    contiguousThrough = entry.label().firstSpan().last();
                }
                return true;
            });
        } while (contiguousThrough > before);
        return Math.max(contiguousThrough, firstKeptTick - 1);
    }

    List<Tick> read(long fromIndex) {
        TickPage.Builder page = new TickPage.Builder(fromIndex);
        archive.search(label -> hasTick(label, page.nextIndex()), entry -> {
            Bytes content = archive.read(entry);
            if (content != null) {
                losses.without(PAGES.decode(content).ticks()).forEach(page::offer);
            }
            return !page.isFull();
        });
        return page.ticks();
    }

    /** A tick at or shortly before the stream's first batch that has not expired and ends after the offset. */
    long findTick(StreamInfo stream, long offset, long expiredThrough, long firstKeptTick) {
        return findPage(
                label -> label.overlaps(stream.id(), offset, Long.MAX_VALUE) && label.latestTime() > expiredThrough,
                firstKeptTick,
                firstKeptTick);
    }

    /** See {@link TickHistory#findFootingMove}. */
    long findFootingMove(int streamId, long afterTime, long fromIndex, long firstKeptTick) {
        return Math.max(
                fromIndex,
                findPage(
                        label -> label.overlaps(footingKeyOf(streamId), afterTime + 1, Long.MAX_VALUE),
                        fromIndex,
                        firstKeptTick));
    }

    /** The first tick of the earliest page that matches and reaches the index, or else the first that this disk lacks. */
    private long findPage(Predicate<Label> matches, long fromIndex, long firstKeptTick) {
        long[] earliest = {contiguousThrough(firstKeptTick) + 1};
        archive.search(label -> label.overlaps(TICKS, fromIndex, earliest[0] - 1) && matches.test(label), entry -> {
            earliest[0] = entry.label().firstSpan().first();
            return true;
        });
        return Math.min(earliest[0], contiguousThrough(firstKeptTick) + 1);
    }

    void deleteBefore(long firstKeptTick, long time) {
        Predicate<Label> isExpired = label -> !label.overlaps(TICKS, firstKeptTick, Long.MAX_VALUE);
        archive.sealIfFirst(label -> isExpired.test(label) && time - label.latestTime() > SEAL_AFTER_MS);
        archive.deleteSegments(isExpired);
    }

    boolean scrub(int bytes) {
        return archive.scrub(bytes);
    }

    private static Stream<Label.Span> footingMovesIn(Tick tick) {
        return tick.changes().stream()
                .flatMap(change -> change instanceof Change.FootingMoved moved
                        ? Stream.of(new Label.Span(footingKeyOf(moved.streamId()), tick.time(), tick.time()))
                        : Stream.empty());
    }

    /** The key of the times at which a stream's footing moved. These count down from the top, as streams count up. */
    private static int footingKeyOf(int streamId) {
        return Integer.MAX_VALUE - streamId;
    }

    private static boolean hasTick(Label label, long index) {
        return label.overlaps(TICKS, index, index);
    }
}
