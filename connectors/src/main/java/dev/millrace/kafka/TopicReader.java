package dev.millrace.kafka;

import dev.millrace.client.StreamDescription;
import dev.millrace.connector.Attempts;
import dev.millrace.connector.ConnectorFailure;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.Watermark;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.jspecify.annotations.Nullable;

/** One attempt of a {@link TopicImport}. It ends only by throwing. */
final class TopicReader {
    private static final long POLL_MS = 250;

    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long REPORT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final TopicImport job;
    private final SourceTopic topic;
    private final KafkaConsumer<byte[], byte[]> consumer;

    /** Looks at other offsets than the consumer's next. */
    private final KafkaConsumer<byte[], byte[]> scout;

    private final StreamWriter writer;
    private final Consumer<String> log;
    private final RestoreWatch restores;
    private final HoleScan holeScan;
    private final KeyMoves keyMoves;

    /** By partition. */
    private final List<PartitionFeed> feeds = new ArrayList<>();

    private KeyOrder keys = new MovedKeys(feeds);
    private Merge merge = new Merge(feeds, Merge.Horizon.UNLIMITED, keys);
    private boolean isScouting;

    /** As it was last described. Null before the first takeover. */
    private @Nullable Schema described;

    /** Null unless the stream has a watermark. */
    private @Nullable Progress progress;

    private long nextLookNanos;

    /** Null unless it fills a table. */
    private @Nullable TombstoneWatch tombstones;

    /** The offsets that had been written by the last report of deleted ones, which covers them all. */
    private final Map<TopicPartition, Long> toldUpTo = new HashMap<>();

    private long keysMoveUntilNanos = System.nanoTime();
    private long recheckedAtNanos = System.nanoTime();
    private long unhinderedAtNanos = System.nanoTime();
    private boolean hasBegun;
    private boolean hasAskedForHeap;

    TopicReader(
            TopicImport job,
            SourceTopic topic,
            KafkaConsumer<byte[], byte[]> consumer,
            KafkaConsumer<byte[], byte[]> scout,
            HoleScan holeScan,
            StreamWriter writer,
            Consumer<String> log) {
        this.job = job;
        this.topic = topic;
        this.consumer = consumer;
        this.scout = scout;
        this.writer = writer;
        this.log = log;
        this.holeScan = holeScan;
        keyMoves = new KeyMoves(writer.keysSettled(), feeds);
        restores = new RestoreWatch(consumer, scout, writer.lastMessages(), holeScan);
    }

    /**
     * A stalled cluster holds its watermarks for only about 3 s more. That is too short for new connections to Kafka, so these are kept
     * through any failure of the cluster's that may pass.
     *
     * @param onTakenOver called each time that this copy has become the writer
     */
    void run(boolean showsProgress, Runnable onTakenOver) {
        while (true) {
            try {
                writer.stream(); // After a failure, it may have been replaced.
                standBy();
                writer.whileBusy(this::takeOver);
                onTakenOver.run();
                announce();
                followUntilPartitionsAreAdded(showsProgress);
            } catch (MillraceException failure) {
                if (failure.code() != ErrorCode.POSITION_MOVED && failure.code() != ErrorCode.COLUMNS_CHANGED) {
                    Attempts.waitOut(failure, log);
                }
            }
        }
    }

    private void standBy() {
        writer.standBy(() -> {
            announce();
            log.accept("Standing by, while another copy writes");
        });
    }

    private void announce() {
        if (!hasBegun) {
            hasBegun = true;
            log.accept("Reading " + job.topic() + " into " + job.stream());
        }
    }

    private void takeOver() {
        for (int count = topic.partitionCount(); feeds.size() < count; ) {
            feeds.add(new PartitionFeed(
                    new TopicPartition(job.topic(), feeds.size()), job.target().fields(), System.nanoTime()));
        }
        writer.takeOver(feeds.size());
        boolean isNew = writer.mark(0).equals(Mark.NONE);
        writer.succession(topic, log).settle(job.kinship(), feeds.size());
        consumer.assign(feeds.stream().map(feed -> feed.partition).toList());
        if (writer.topicWasReplaced()) {
            onLoss(
                    "The topic " + job.topic()
                            + " was deleted and created again, and the old one may have had unread messages. If the new one is a copy, "
                            + Succession.howToContinue(writer.idOfReplacedTopic()),
                    "the start of the new one");
        }
        Schema schema = writer.stream().schema();
        described = schema;
        keyMoves.load();
        tombstones = schema.isTable()
                ? TombstoneWatch.load(topic, writer.readThrough(), writer.sparedFor(), isNew, writer::clusterTimeMs)
                : null;
        markNewPartitions();
        writer.adoptTopic();
        Watermark rule = schema.watermark();
        progress = rule == null ? null : Progress.of(rule, feeds);
        mergeAfresh();
        nextLookNanos = System.nanoTime();
        feeds.forEach(this::seek);
    }

    /** A table would keep an older change for good, so it looks ahead even for producers that spread a key over the partitions. */
    private void mergeAfresh() {
        keys = feeds.size() > 1 && (tombstones != null || keyMoves.mayBeUnread())
                ? new KeysAhead(
                        feeds,
                        new BacklogScout(
                                job, scout, () -> Objects.requireNonNull(described), Duration.ofMillis(POLL_MS)),
                        Runtime.getRuntime().maxMemory() / 3,
                        this::onTooManyKeys)
                : new MovedKeys(feeds);
        merge = new Merge(feeds, progress == null ? Merge.Horizon.UNLIMITED : progress, keys);
    }

    /** Of the quiet partitions, one that has no leader must not hold up the others. */
    private void checkForRestore(ConsumerRecords<byte[], byte[]> polled, List<TopicPartitionInfo> quiet) {
        List<TopicPartition> led = quiet.stream()
                .filter(Topics::hasLeader)
                .map(partition -> feeds.get(partition.partition()).partition)
                .toList();
        for (TopicPartition partition : restores.restored(polled, led)) {
            long read = writer.mark(partition.partition()).offset();
            onLoss(
                    "Kafka has lost " + partition + " from some offset before " + read
                            + ", up to which it had been read. It has other messages there now, as after a restore",
                    "offset " + read);
            Brokers.await(writer.lastMessages().forget(partition.partition()));
        }
    }

    /** Only the first start may begin past offset 0. After it, whatever Kafka has deleted unread shows as a loss. */
    private void markNewPartitions() {
        List<TopicPartition> unmarked = feeds.stream()
                .map(feed -> feed.partition)
                .filter(partition -> writer.mark(partition.partition()).equals(Mark.NONE))
                .toList();
        if (unmarked.isEmpty()) {
            return;
        }
        if (unmarked.size() < feeds.size()) {
            keysMoveUntilNanos = System.nanoTime() + KeyMoves.LAST_NANOS;
        }
        boolean isFirstStart = writer.mark(0).equals(Mark.NONE) && !writer.topicWasReplaced();
        Map<TopicPartition, Mark> starts = new HashMap<>();
        if (isFirstStart && job.fromNow()) {
            starts.putAll(Topics.endMarks(topic.admin(), unmarked, IsolationLevel.READ_COMMITTED));
        } else if (isFirstStart) {
            consumer.beginningOffsets(unmarked).forEach((partition, first) -> starts.put(partition, Mark.at(first)));
        }
        writer.jumpTo(unmarked.stream()
                .collect(Collectors.toMap(
                        TopicPartition::partition, partition -> starts.getOrDefault(partition, Mark.at(0)))));
    }

    private void followUntilPartitionsAreAdded(boolean showsProgress) {
        boolean moved = false;
        while (true) {
            // What waits for the partition that has just run dry may be able to pass it.
            ConsumerRecords<byte[], byte[]> polled = poll(moved || isScouting ? 0 : Math.min(POLL_MS, untilLookMs()));
            boolean hasWork = !polled.nextOffsets().isEmpty() || feeds.stream().anyMatch(PartitionFeed::holdsAny);
            boolean isDue = System.nanoTime() - recheckedAtNanos > RECHECK_NANOS;
            boolean looks = untilLookMs() == 0;
            // Only now is it known that the messages are this topic's, and that no new partition has earlier ones.
            List<TopicPartitionInfo> partitions = hasWork || isDue || looks ? topic.partitions() : List.of();
            if (partitions.size() > feeds.size()) {
                return;
            }
            writer.whileBusy(() -> checkForRestore(polled, partitions));
            if (looks && progress != null) {
                look(progress, partitions);
            }
            isScouting = false;
            moved = hasWork && write(polled, partitions);
            writer.showSignOfLife(progress);
            writer.warnOfPauses(keys instanceof KeysAhead ahead && ahead.isFarAhead());
            writer.shortfall().report(log);
            if (!hasWork || moved || merge.awaited() == null) {
                unhinderedAtNanos = System.nanoTime();
            }
            if (isDue) {
                recheckedAtNanos = System.nanoTime();
                report(showsProgress);
                noteWrittenEnds(partitions);
                if (tombstones != null) {
                    tombstones.follow(topic.firstPartitions(feeds.size()), writer::mark);
                }
            }
        }
    }

    private long untilLookMs() {
        return progress == null
                ? Long.MAX_VALUE
                : Math.max(0, TimeUnit.NANOSECONDS.toMillis(nextLookNanos - System.nanoTime()));
    }

    /** A partition with no leader has no known end, so the topic makes no progress meanwhile. */
    private void look(Progress progress, List<TopicPartitionInfo> partitions) {
        long clusterTimeMs = writer.clusterTimeMs();
        long nowNanos = System.nanoTime();
        nextLookNanos = nowNanos + progress.lookEveryNanos();
        writtenEnds(partitions, nowNanos).ifPresent(ends -> progress.onEnds(ends, clusterTimeMs));
    }

    private void noteWrittenEnds(List<TopicPartitionInfo> partitions) {
        if (keys instanceof KeysAhead ahead && feeds.stream().anyMatch(PartitionFeed::holdsAny)) {
            writtenEnds(partitions, System.nanoTime()).ifPresent(ahead::onWritten);
        }
    }

    /** With any open transactions. Empty while a partition has no leader. */
    private Optional<Ends> writtenEnds(List<TopicPartitionInfo> partitions, long nowNanos) {
        if (!partitions.stream().allMatch(Topics::hasLeader)) {
            return Optional.empty();
        }
        List<TopicPartition> all = topic.firstPartitions(feeds.size());
        return Optional.of(new Ends(Topics.endOffsets(topic.admin(), all, IsolationLevel.READ_UNCOMMITTED), nowNanos));
    }

    /**
     * A table would keep an older change for good, so it waits for every message. A stream's rows wait for an open transaction
     * in another partition, or for one that has no leader, only while keys are moving. With no ends, no row passes an earlier partition.
     */
    private Optional<Ends> endsToMergeBy(List<TopicPartitionInfo> partitions, boolean isTable) {
        long nowNanos = System.nanoTime();
        boolean keysMove = nowNanos - keysMoveUntilNanos < 0;
        if (keysMove && !partitions.stream().allMatch(Topics::hasLeader)) {
            return Optional.empty();
        }
        List<TopicPartition> asked = partitions.stream()
                .filter(partition -> isTable || Topics.hasLeader(partition))
                .map(partition -> feeds.get(partition.partition()).partition)
                .toList();
        boolean awaitsTransactions = isTable || keysMove;
        Map<TopicPartition, Long> ends = new HashMap<>(Topics.endOffsets(
                topic.admin(),
                asked,
                awaitsTransactions ? IsolationLevel.READ_UNCOMMITTED : IsolationLevel.READ_COMMITTED));
        feeds.forEach(feed -> ends.putIfAbsent(feed.partition, feed.fetchedUpTo()));
        return Optional.of(new Ends(ends, nowNanos));
    }

    private ConsumerRecords<byte[], byte[]> poll(long waitMs) {
        Map<Boolean, List<TopicPartition>> byWish = feeds.stream()
                .collect(Collectors.partitioningBy(
                        PartitionFeed::wantsMore, Collectors.mapping(feed -> feed.partition, Collectors.toList())));
        consumer.pause(byWish.get(false));
        consumer.resume(byWish.get(true));
        try {
            return consumer.poll(Duration.ofMillis(waitMs));
        } catch (OffsetOutOfRangeException gone) {
            topic.partitionCount();
            writer.jumpTo(Map.of()); // It fails if another copy has read on.
            gone.partitions().forEach(partition -> onOutOfRange(feeds.get(partition.partition()), gone));
            return ConsumerRecords.empty();
        }
    }

    private boolean write(ConsumerRecords<byte[], byte[]> polled, List<TopicPartitionInfo> partitions) {
        checkHoles(polled);
        StreamDescription stream = writer.stream();
        Schema schema = stream.schema();
        described = schema;
        long watermark = stream.onTime() == null ? 0 : stream.onTime().from();
        long nowMs = writer.clusterTimeMs();
        long nowNanos = System.nanoTime();
        polled.nextOffsets().forEach((partition, next) -> {
            PartitionFeed feed = feeds.get(partition.partition());
            feed.take(job.decode(polled.records(partition), schema), Mark.of(next), schema, watermark, nowMs, nowNanos);
        });
        feeds.forEach(feed -> feed.endOverdueDoubt(nowNanos));
        if (progress != null) {
            progress.onFetched(watermark, nowNanos);
        }
        if (merge.needsEnds()) {
            endsToMergeBy(partitions, schema.isTable()).ifPresent(ends -> {
                merge.onEnds(ends);
                keyMoves.onEnds(ends);
            });
        }
        writer.whileBusy(() -> isScouting = keys.lookOn());
        if (!schema.isTable() && keyMoves.haveJustBeenRead()) {
            keyMoves.noteAsRead();
            mergeAfresh();
        }
        return writer.write(merge, feeds, schema, progress);
    }

    private void onTooManyKeys() {
        if (!hasAskedForHeap) {
            hasAskedForHeap = true;
            log.accept("The backlog's keys do not fit this heap, so it is looked through several times."
                    + " More heap makes that faster, as with MILLRACE_OPTS=-Xmx4g");
        }
    }

    /** A table loses nothing to compaction, unless a tombstone may have gone too. */
    private void checkHoles(ConsumerRecords<byte[], byte[]> polled) {
        Map<TopicPartition, List<Hole>> holes = new HashMap<>();
        polled.nextOffsets()
                .forEach((partition, next) -> holes.put(
                        partition,
                        feeds.get(partition.partition())
                                .holes(
                                        polled.records(partition),
                                        toldUpTo.getOrDefault(partition, 0L),
                                        Mark.of(next))));
        holes.values().removeIf(List::isEmpty);
        if (!holes.isEmpty() && (tombstones == null || tombstones.mayHaveMissedAny())) {
            writer.whileBusy(() -> holeScan.firstDeleted(holes).forEach(this::onCompacted));
        }
    }

    private void onCompacted(TopicPartition partition, long offset) {
        if (tombstones != null) {
            onLoss(
                    "Kafka has compacted " + partition + " where it lay unread for longer than delete.retention.ms, so "
                            + job.stream() + " may keep rows that were deleted, until it is created again",
                    "what is left");
            tombstones.startAfresh();
            return;
        }
        Map<TopicPartition, Long> end =
                Topics.endOffsets(topic.admin(), List.of(partition), IsolationLevel.READ_UNCOMMITTED);
        onLoss(
                partition + " no longer has offset " + offset + ", so compaction may have deleted rows of "
                        + job.stream()
                        + ". For the future, raise min.compaction.lag.ms, or set cleanup.policy to delete",
                "what is left");
        toldUpTo.putAll(end);
    }

    private void report(boolean showsProgress) {
        if (System.nanoTime() - unhinderedAtNanos > REPORT_WAIT_NANOS) {
            unhinderedAtNanos = System.nanoTime();
            log.accept("Rows are waiting for " + merge.awaited() + ", whose stamps are behind or cannot be read yet");
        }
        if (showsProgress) {
            consumer.commitAsync(
                    feeds.stream()
                            .collect(Collectors.toMap(
                                    feed -> feed.partition, feed -> markOf(feed).toKafka())),
                    null);
        }
    }

    private void onOutOfRange(PartitionFeed feed, OffsetOutOfRangeException gone) {
        long tried = markOf(feed).offset();
        long next = nextThatIsLeft(feed, gone);
        onLoss(
                next > tried
                        ? "Kafka deleted offsets " + tried + " to " + (next - 1) + " of " + feed.partition
                                + " before they were read"
                        : "Kafka has lost " + feed.partition + " from offset " + next + ", which had been read up to "
                                + tried + ", so what is there now may or may not be new",
                "offset " + next);
        writer.jumpTo(Map.of(feed.partition.partition(), Mark.at(next)));
        seek(feed);
        if (keys instanceof KeysAhead) {
            // What was seen of the lost messages no longer holds.
            feeds.forEach(this::seek);
            mergeAfresh();
        }
    }

    private void onLoss(String loss, String wayOn) {
        if (!job.skipsLost()) {
            throw new ConnectorFailure(loss + ". To go on from " + wayOn + ", start with --skip-lost");
        }
        log.accept(loss + ". Going on from " + wayOn);
        job.target().reportLoss(0, log); // Nothing shows when a message was written that Kafka no longer has.
    }

    private long nextThatIsLeft(PartitionFeed feed, OffsetOutOfRangeException gone) {
        long first = offsetIn(consumer.beginningOffsets(List.of(feed.partition)), feed);
        if (first > markOf(feed).offset()) {
            return first;
        }
        OffsetAndMetadata fork = gone instanceof LogTruncationException cut
                ? cut.divergentOffsets().get(feed.partition)
                : null;
        long last = fork != null ? fork.offset() : offsetIn(consumer.endOffsets(List.of(feed.partition)), feed);
        return Math.min(last, markOf(feed).offset());
    }

    private void seek(PartitionFeed feed) {
        feed.restartAt(markOf(feed), System.nanoTime());
        restores.onSeek(feed.partition);
        consumer.seek(feed.partition, markOf(feed).toKafka());
    }

    private Mark markOf(PartitionFeed feed) {
        return writer.mark(feed.partition.partition());
    }

    private static long offsetIn(Map<TopicPartition, Long> offsets, PartitionFeed feed) {
        return Objects.requireNonNull(offsets.get(feed.partition));
    }
}
