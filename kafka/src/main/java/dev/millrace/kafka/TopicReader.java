package dev.millrace.kafka;

import dev.millrace.client.StreamDescription;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** One attempt of a {@link TopicImport}. It ends only by throwing. */
final class TopicReader {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final long RECHECK_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final TopicImport job;
    private final Admin admin;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Source.Destination rows;
    private final Source.Destination rejected;
    private final Consumer<String> log;
    private final Uuid topicId;
    private final long streamCreatedAt;

    /** By partition. */
    private final List<PartitionFeed> feeds = new ArrayList<>();

    private long recheckedAtNanos = System.nanoTime();

    TopicReader(
            TopicImport job,
            Admin admin,
            KafkaConsumer<byte[], byte[]> consumer,
            Source.Destination rows,
            Source.Destination rejected,
            Consumer<String> log) {
        this.job = job;
        this.admin = admin;
        this.consumer = consumer;
        this.rows = rows;
        this.rejected = rejected;
        this.log = log;
        topicId = describeTopic().topicId();
        streamCreatedAt = rows.client().describe(job.stream()).createdAt();
    }

    void run(boolean showsProgress) {
        checkTopic();
        log.accept("Reading " + job.topic() + " into " + job.stream());
        while (true) {
            ConsumerRecords<byte[], byte[]> polled = poll();
            if (!polled.nextOffsets().isEmpty()) {
                // Only now is it known that these messages came from the topic that the positions are for.
                checkTopic();
                polled.nextOffsets()
                        .forEach((partition, next) -> feedOf(partition).take(polled.records(partition), Mark.of(next)));
                writeAll();
            }
            if (System.nanoTime() - recheckedAtNanos > RECHECK_NANOS) {
                recheckedAtNanos = System.nanoTime();
                checkTopic();
                resume(consumer.paused().stream().map(this::feedOf).toList());
                if (showsProgress) {
                    consumer.commitAsync(
                            feeds.stream()
                                    .collect(Collectors.toMap(
                                            feed -> feed.partition,
                                            feed -> feed.mark().toKafka())),
                            null);
                }
            }
        }
    }

    private ConsumerRecords<byte[], byte[]> poll() {
        try {
            return consumer.poll(POLL);
        } catch (OffsetOutOfRangeException gone) {
            checkTopic();
            gone.partitions().forEach(partition -> onOutOfRange(feedOf(partition), gone));
            return ConsumerRecords.empty();
        }
    }

    private void writeAll() {
        List<PartitionFeed> busy = feeds;
        while (true) {
            busy = busy.stream().filter(PartitionFeed::hasWork).toList();
            if (busy.isEmpty()) {
                return;
            }
            Schema schema = schema();
            busy = winners(busy, feed -> feed.writeRejected(schema));
            busy = winners(busy, PartitionFeed::writeRows);
        }
    }

    /** Takes a step in all the partitions at once. One in which another copy got there first is left to it for a while. */
    private List<PartitionFeed> winners(
            List<PartitionFeed> among, Function<PartitionFeed, CompletableFuture<Boolean>> step) {
        List<CompletableFuture<Boolean>> outcomes = among.stream().map(step).toList();
        List<PartitionFeed> winners = new ArrayList<>();
        for (int index = 0; index < among.size(); index++) {
            PartitionFeed feed = among.get(index);
            if (Brokers.await(outcomes.get(index))) {
                winners.add(feed);
            } else {
                feed.take(List.of(), Mark.NONE);
                consumer.pause(List.of(feed.partition));
            }
        }
        return winners;
    }

    private void resume(List<PartitionFeed> some) {
        some.stream().map(PartitionFeed::load).toList().forEach(Brokers::await);
        for (PartitionFeed feed : some) {
            if (feed.mark().equals(Mark.NONE)) {
                throw new MillraceException(ErrorCode.POSITION_MOVED, feed.partition + " no longer has a position");
            }
            consumer.seek(feed.partition, feed.mark().toKafka());
            consumer.resume(List.of(feed.partition));
        }
    }

    private Schema schema() {
        StreamDescription stream = rows.client().describe(job.stream());
        if (stream.createdAt() != streamCreatedAt) {
            throw new ConnectorFailure(
                    job.stream() + " was dropped and created again. Start again to read the topic into the new stream");
        }
        return stream.schema();
    }

    private void checkTopic() {
        TopicDescription topic = describeTopic();
        if (!topic.topicId().equals(topicId)) {
            throw new ConnectorFailure("the topic " + job.topic()
                    + " was deleted and created again, and the old one may have had unread messages."
                    + " Start again to read the new one");
        }
        if (topic.partitions().size() > feeds.size()) {
            addPartitions(topic.partitions().size());
        }
    }

    private TopicDescription describeTopic() {
        try {
            return Objects.requireNonNull(
                    Brokers.await(admin.describeTopics(List.of(job.topic())).allTopicNames())
                            .get(job.topic()));
        } catch (UnknownTopicOrPartitionException e) {
            throw new KafkaException("there is no topic " + job.topic());
        }
    }

    /** Where a partition begins is stored before any message is read, so that a later loss shows. */
    private void addPartitions(int count) {
        List<PartitionFeed> added =
                IntStream.range(feeds.size(), count).mapToObj(this::newFeed).toList();
        feeds.addAll(added);
        consumer.assign(feeds.stream().map(feed -> feed.partition).toList());
        added.stream().map(PartitionFeed::load).toList().forEach(Brokers::await);

        // Partition 0 is marked last, so its mark shows that the first start is over. Later partitions are read whole.
        boolean skipsOld = job.fromNow() && feeds.get(0).mark().equals(Mark.NONE);
        List<TopicPartition> unmarked = added.stream()
                .filter(feed -> feed.mark().equals(Mark.NONE))
                .map(feed -> feed.partition)
                .toList();
        Map<TopicPartition, Long> starts =
                skipsOld ? consumer.endOffsets(unmarked) : consumer.beginningOffsets(unmarked);
        Stream.of(false, true)
                .forEach(first -> winners(
                        unmarked.stream()
                                .filter(partition -> (partition.partition() == 0) == first)
                                .map(this::feedOf)
                                .toList(),
                        feed -> feed.jumpTo(offsetIn(starts, feed))));
        resume(added);
    }

    /** The topic's id tells it from another of the same name, and the stream's time does so for its companion. */
    private PartitionFeed newFeed(int partition) {
        String source = "kafka:" + topicId + ":" + partition;
        return new PartitionFeed(
                new TopicPartition(job.topic(), partition),
                new Source(rows, source),
                new Source(rejected, source + ":" + streamCreatedAt));
    }

    private void onOutOfRange(PartitionFeed feed, OffsetOutOfRangeException gone) {
        Mark tried = feed.mark();
        resume(List.of(feed));
        if (!feed.mark().equals(tried)) {
            return; // Another copy had read on.
        }
        long next = nextThatIsLeft(feed, gone);
        String loss = next > tried.offset()
                ? "Kafka deleted offsets " + tried.offset() + " to " + (next - 1) + " of " + feed.partition
                        + " before they were read"
                : "Kafka has lost " + feed.partition + " from offset " + next + ", which had been read up to "
                        + tried.offset() + ", so what is there now may or may not be new";
        if (!job.skipsLost()) {
            throw new ConnectorFailure(loss + ". To go on from offset " + next + ", start with --skip-lost");
        }
        log.accept(loss + ". Going on from offset " + next);
        Brokers.await(feed.jumpTo(next));
        resume(List.of(feed));
    }

    private long nextThatIsLeft(PartitionFeed feed, OffsetOutOfRangeException gone) {
        long first = offsetIn(consumer.beginningOffsets(List.of(feed.partition)), feed);
        if (first > feed.mark().offset()) {
            return first;
        }
        OffsetAndMetadata fork = gone instanceof LogTruncationException cut
                ? cut.divergentOffsets().get(feed.partition)
                : null;
        long last = fork != null ? fork.offset() : offsetIn(consumer.endOffsets(List.of(feed.partition)), feed);
        return Math.min(last, feed.mark().offset());
    }

    private PartitionFeed feedOf(TopicPartition partition) {
        return feeds.get(partition.partition());
    }

    private static long offsetIn(Map<TopicPartition, Long> offsets, PartitionFeed feed) {
        return Objects.requireNonNull(offsets.get(feed.partition));
    }
}
