package dev.millrace.kafka;

import dev.millrace.connector.SoleWriter;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import dev.millrace.records.Ack;
import dev.millrace.records.EncodedRows;
import dev.millrace.records.SentThrough;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves any number of a topic's partitions on together with one request of rows, although a request moves one position.
 *
 * <p>A round has a random name. It first notes in each partition's position where it will take it, and then writes its
 * rows while moving the topic's position to that name. A note counts only while the topic's position names its round, so
 * the next round first turns it into a plain mark.
 *
 * <pre>
 * position of    text
 * the topic      partitions "/" round
 * a partition    mark, or a note: mark after the round "/" round "/" mark before it
 * </pre>
 *
 * One copy writes, and the others stand by while the topic's position keeps moving. After any failure, such as that another copy
 * has moved a position, go on with {@link #standBy} and {@link #takeOver}.
 */
final class TopicPositions {
    /** Before a topic's id, it names the topic's position. Its other positions add a colon and more. */
    static final String PREFIX = "kafka:";

    private static final String SEPARATOR = "/";
    private static final long SIGN_OF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(SoleWriter.SIGN_OF_LIFE_MS);
    private static final long RESTATE_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final SoleWriter topic;
    private final Function<Integer, Source> sourceOfPartition;
    private final List<Source> partitions = new ArrayList<>();
    private final List<Mark> marks = new ArrayList<>();

    /** The last that was written. */
    private String round = "";

    private long writtenAtNanos;

    /** By the cluster's clock. */
    private long writtenAtMs;

    /** The last statement of progress that was acknowledged. */
    private @Nullable SentThrough stated;

    TopicPositions(Target target, String topicId) {
        String name = PREFIX + topicId;
        topic = target.soleWriter(name);
        sourceOfPartition = partition -> new Source(target.rows(), name + ":" + partition);
    }

    Mark mark(int partition) {
        return marks.get(partition);
    }

    /** See {@link SoleWriter#standBy}. */
    void standBy(Runnable onRival) {
        topic.standBy(onRival, position -> {});
    }

    /** See {@link SoleWriter#whileBusy}. */
    <T> T whileBusy(Supplier<T> work) {
        return topic.whileBusy(work);
    }

    /** See {@link SoleWriter#warnOfPauses}. */
    void warnOfPauses(boolean mayPause) {
        topic.warnOfPauses(mayPause);
    }

    /** Writes an empty round, unless one was written lately with the same progress. */
    void showSignOfLife(@Nullable SentThrough through) {
        if (System.nanoTime() - writtenAtNanos > SIGN_OF_LIFE_NANOS || !Objects.equals(through, stated)) {
            write(Source.NO_ROWS, Map.of(), through);
        }
    }

    /** Keeps the stream waiting while nothing can be read. It is done so seldom that a copy which can read takes over. */
    void restate() {
        if (stated != null && System.nanoTime() - writtenAtNanos > RESTATE_NANOS) {
            write(Source.NO_ROWS, Map.of());
            warnOfPauses(false); // A standby would wait for longer than until the next.
        }
    }

    /** It is never ahead, whatever this machine's clock says. Call it after a write. */
    long clusterTimeMs() {
        return writtenAtMs + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - writtenAtNanos);
    }

    /**
     * Reads the partitions' positions. Its empty round proves that none was written since this copy last looked, so of two that take
     * over at once, one fails.
     */
    void takeOver(int partitionCount) {
        loadMarks(partitionCount);
        write(Source.NO_ROWS, Map.of());
    }

    /** Makes any writer's next round fail, and lets the stream's watermark go on without this topic. */
    void retire() {
        topic.load();
        takeOver(0);
        write(Source.NO_ROWS, Map.of(), SentThrough.END);
    }

    /** Reads the partitions' positions, and disturbs no writer. */
    List<Mark> look() {
        topic.load();
        loadMarks(0);
        return List.copyOf(marks);
    }

    private void loadMarks(int partitionCount) {
        int count = partitionCount;
        if (!topic.position().isEmpty()) {
            String[] parts = topic.position().split(SEPARATOR, -1);
            if (parts.length != 2 || !parts[0].matches("\\d{1,6}")) {
                throw Mark.foreign(topic.position());
            }
            // The last round may have known of more partitions, and their notes must not be left behind.
            count = Math.max(count, Integer.parseInt(parts[0]));
            round = parts[1];
        }
        while (partitions.size() < count) {
            partitions.add(sourceOfPartition.apply(partitions.size()));
        }
        Brokers.awaitAll(partitions.stream().map(Source::load).toList());
        marks.clear();
        partitions.forEach(partition -> marks.add(markIn(partition.position())));
    }

    /** Writes the rows and moves the partitions, all or nothing. */
    Ack write(EncodedRows rows, Map<Integer, Mark> targets) {
        return write(rows, targets, stated);
    }

    /** The same, with a new statement of progress. */
    Ack write(EncodedRows rows, Map<Integer, Mark> targets, @Nullable SentThrough through) {
        String next = UUID.randomUUID().toString();
        List<CompletableFuture<Ack>> notes = new ArrayList<>();
        for (int index = 0; index < partitions.size(); index++) {
            Source partition = partitions.get(index);
            Mark target = targets.get(index);
            String present = mark(index).text();
            if (target != null) {
                notes.add(partition.move(Source.NO_ROWS, String.join(SEPARATOR, target.text(), next, present)));
            } else if (partition.position().contains(SEPARATOR + round + SEPARATOR)) {
                notes.add(partition.move(Source.NO_ROWS, present));
            }
        }
        Brokers.awaitAll(notes);
        Ack ack = topic.write(rows, partitions.size() + SEPARATOR + next, through);
        stated = through;
        writtenAtMs = ack.acceptedAt();

        round = next;
        writtenAtNanos = System.nanoTime();
        targets.forEach(marks::set);
        return ack;
    }

    private Mark markIn(String position) {
        String[] note = position.split(SEPARATOR, -1);
        return Mark.parse(note.length != 3 ? position : note[1].equals(round) ? note[0] : note[2]);
    }
}
