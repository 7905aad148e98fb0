package dev.millrace.kafka;

import dev.millrace.client.StreamDescription;
import dev.millrace.connector.CountFromZero;
import dev.millrace.connector.Shortfall;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import dev.millrace.records.Ack;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.Schema;
import dev.millrace.records.SentThrough;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes one topic's messages to a stream and its companion, and keeps the topic's positions in both. */
final class StreamWriter {
    private static final String STRAY_KEYS = ":stray-keys";
    private static final String READ_THROUGH = ":read-through";

    private final Source.Destination rows;
    private final Target target;
    private final boolean skipsLost;
    private final String source;

    private final TopicPositions positions;

    /** Holds the id of the topic that was last read under this name. */
    private final Source lineage;

    private final String topicId;

    /** Holds a table's {@link StrayKeys}. */
    private final Source strayKeys;

    private final CountFromZero fromZero;

    /** By partition. */
    private final List<Source> rejected = new ArrayList<>();

    private final LastMessages lastMessages;
    private final Shortfall shortfall;

    StreamWriter(SourceTopic topic, Target target, boolean skipsLost) {
        this.target = target;
        rows = target.rows();
        shortfall = new Shortfall(target);
        this.skipsLost = skipsLost;
        topicId = topic.id().toString();
        source = TopicPositions.PREFIX + topicId;

        positions = new TopicPositions(target, topicId);
        strayKeys = new Source(rows, source + STRAY_KEYS);
        fromZero = new CountFromZero(rows, source);
        lastMessages = new LastMessages(rows, source);
        lineage = new Source(rows, "kafka-name:" + topic.lineage());
    }

    /** Asks where the partitions stand, and makes any other copy's next write fail. */
    void takeOver(int partitionCount) {
        positions.takeOver(partitionCount);
        lastMessages.load(partitionCount);
        while (rejected.size() < partitionCount) {
            rejected.add(target.rejectedSource(source + ":" + rejected.size()));
        }
        target.createRejected();
        Brokers.awaitAll(rejected.stream().map(Source::load).toList());
        Brokers.awaitAll(List.of(lineage.load(), strayKeys.load(), fromZero.load()));
    }

    /** Whether the stream was last fed by another topic of this name. */
    boolean topicWasReplaced() {
        return !lineage.position().isEmpty() && !lineage.position().equals(topicId);
    }

    String idOfReplacedTopic() {
        return lineage.position();
    }

    Succession succession(SourceTopic topic, Consumer<String> log) {
        return new Succession(topic, target, this, log);
    }

    /** A copy has the same messages, so what is known of the earlier topic's holds for it too, and the watermark must wait for it. */
    void inheritFrom(String earlierId) {
        String earlier = TopicPositions.PREFIX + earlierId;
        positions.showSignOfLife(new SentThrough(0));
        copy(earlier + STRAY_KEYS, strayKeys, "");
        copy(earlier + READ_THROUGH, readThrough(), "0");
        CountFromZero counted = new CountFromZero(rows, earlier);
        Brokers.await(counted.load());
        if (counted.isShown()) {
            fromZero.onShown();
        }
    }

    private void copy(String name, Source to, String ifEmpty) {
        Source from = new Source(rows, name);
        Brokers.awaitAll(List.of(from.load(), to.load()));
        Brokers.await(to.move(Source.NO_ROWS, from.position().isEmpty() ? ifEmpty : from.position()));
    }

    void adoptTopic() {
        if (!lineage.position().equals(topicId)) {
            Brokers.await(lineage.move(Source.NO_ROWS, topicId));
        }
    }

    /** For a {@link TombstoneWatch}. */
    Source readThrough() {
        return new Source(rows, source + READ_THROUGH);
    }

    /** For {@link KeyMoves}. */
    Source keysSettled() {
        return new Source(rows, source + ":keys-settled");
    }

    /** For a {@link LeastSetting}. */
    Source sparedFor() {
        return new Source(rows, source + ":spared-for");
    }

    LastMessages lastMessages() {
        return lastMessages;
    }

    /** The other copies stand by for as long as the work takes. */
    void whileBusy(Runnable work) {
        positions.whileBusy(() -> {
            work.run();
            return true;
        });
    }

    /** See {@link TopicPositions#warnOfPauses}. */
    void warnOfPauses(boolean mayPause) {
        positions.warnOfPauses(mayPause);
    }

    Mark mark(int partition) {
        return positions.mark(partition);
    }

    /** Goes on from other offsets, by partition, without writing what lies between. */
    void jumpTo(Map<Integer, Mark> targets) {
        targets.forEach((partition, to) -> {
            if (to.offset() < mark(partition).offset()) {
                Brokers.await(rejected.get(partition).move(Source.NO_ROWS, to.text()));
                Brokers.await(lastMessages.forget(partition));
            }
        });
        positions.write(Source.NO_ROWS, targets);
    }

    /** Writes all the messages that are due, and returns whether any partition moved. */
    boolean write(Merge merge, List<PartitionFeed> feeds, Schema schema, @Nullable Progress progress) {
        boolean moved = false;
        Slice slice;
        do {
            List<Mark> judged =
                    rejected.stream().map(at -> Mark.parse(at.position())).toList();
            Slice filling =
                    new Slice(schema, target.fields(), judged, strayKeys.position(), fromZero.isShown(), skipsLost);
            whileBusy(() -> merge.drain(feed -> filling.offer(feed.head())));
            slice = filling;
            if (slice.countsFromZero()) {
                fromZero.onShown();
            }
            moved |= positions.whileBusy(() -> write(filling, feeds, progress));
            slice.newStrayKeys().ifPresent(text -> Brokers.await(strayKeys.move(Source.NO_ROWS, text)));
            slice.checkWayIsClear();
        } while (slice.isFull());
        return moved;
    }

    Shortfall shortfall() {
        return shortfall;
    }

    /** See {@link TopicPositions#standBy}. */
    void standBy(Runnable onRival) {
        positions.standBy(onRival);
    }

    void showSignOfLife(@Nullable Progress progress) {
        positions.showSignOfLife(statementOf(progress));
    }

    /** See {@link TopicPositions#restate}. */
    void restate() {
        positions.restate();
    }

    long clusterTimeMs() {
        return positions.clusterTimeMs();
    }

    StreamDescription stream() {
        return target.describe();
    }

    private static @Nullable SentThrough statementOf(@Nullable Progress progress) {
        return progress == null ? null : progress.through();
    }

    private boolean write(Slice slice, List<PartitionFeed> feeds, @Nullable Progress progress) {
        Map<Integer, Mark> targets = new TreeMap<>();
        for (PartitionFeed feed : feeds) {
            int partition = feed.partition.partition();
            if (feed.hasPassedAny() && feed.reached().offset() > mark(partition).offset()) {
                targets.put(partition, feed.reached());
            }
        }
        if (targets.isEmpty()) {
            return false;
        }
        Stream<CompletableFuture<Ack>> notes =
                feeds.stream().flatMap(feed -> feed.takeLastPassed().stream()).map(lastMessages::note);
        Stream<CompletableFuture<Ack>> rejections = slice.rejected().entrySet().stream()
                .map(bad -> {
                    Mark judged = new Mark(
                            feeds.get(bad.getKey()).reached().offset(),
                            slice.reading().detail());
                    EncodedRows reasons = bad.getValue().finish();
                    shortfall.onRejected(reasons.rowCount());
                    return rejected.get(bad.getKey()).move(reasons, judged.text());
                });
        Brokers.awaitAll(Stream.concat(notes, rejections).toList());
        shortfall.onRows(positions.write(slice.rows(), targets, statementOf(progress)));
        return true;
    }
}
