package dev.millrace.kafka;

import dev.millrace.connector.ConnectorFailure;
import dev.millrace.connector.Source;
import dev.millrace.connector.Target;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.IsolationLevel;

/**
 * Keeps a stream from reading the same messages from two topics. A mirror has an id and offsets of its own, so it looks just like
 * another region's topic, and only an operator can say which it is.
 *
 * <p>A topic that a copy has taken over from has the copy's id in a position of its own, so going back to it needs offsets too.
 */
final class Succession {
    private final SourceTopic topic;
    private final Target target;
    private final Source.Destination stream;
    private final StreamWriter writer;
    private final Consumer<String> log;

    Succession(SourceTopic topic, Target target, StreamWriter writer, Consumer<String> log) {
        this.topic = topic;
        this.target = target;
        stream = target.rows();
        this.writer = writer;
        this.log = log;
    }

    /** Call it after taking over. Throws unless it is certain where the topic is to be read from. */
    void settle(Kinship kinship, int partitionCount) {
        String id = topic.id().toString();
        if (kinship instanceof Kinship.Continues copy) {
            takeOverFrom(copy, partitionCount);
        }
        String successor = successorOf(id).position();
        if (!successor.isEmpty()) {
            throw new ConnectorFailure(stream.stream() + " has gone on from " + topic.name() + " to its copy "
                    + described(successor) + ". To come back, " + howToContinue(successor));
        }
        boolean isNew = writer.mark(0).equals(Mark.NONE) && !writer.topicWasReplaced();
        if (isNew && !kinship.equals(new Kinship.Separate(id))) {
            refuseIfItMayBeACopy(id);
        }
    }

    static String howToContinue(String earlierId) {
        return "start with --continues " + earlierId
                + " and --offsets, the first unread offset of each partition of this topic";
    }

    private void refuseIfItMayBeACopy(String id) {
        List<String> originals = new ArrayList<>(currentTopics());
        originals.remove(id);
        if (originals.isEmpty()) {
            // Of two topics that begin at once, neither has marks yet.
            Source first = new Source(stream, "kafka-first");
            Brokers.await(first.load());
            if (first.position().isEmpty()) {
                Brokers.await(first.move(Source.NO_ROWS, id));
            } else if (!first.position().equals(id)) {
                originals.add(first.position());
            }
        }
        if (!originals.isEmpty()) {
            throw new ConnectorFailure(stream.stream() + " has been fed by the topic "
                    + originals.stream().map(this::described).collect(Collectors.joining(" and by "))
                    + ", and " + topic.name()
                    + " may be a copy, whose messages would count twice or be skipped. If it is, "
                    + howToContinue(originals.size() == 1 ? originals.get(0) : "ID")
                    + ". If its messages are its own, start with --separate " + id);
        }
    }

    /** The last step makes this void, and no row is read before it, so it may be begun any number of times. */
    private void takeOverFrom(Kinship.Continues copy, int partitionCount) {
        String id = topic.id().toString();
        Source earlier = successorOf(copy.earlierId());
        if (!earlier.position().isEmpty()) {
            return;
        }
        if (copy.earlierId().equals(id) || marksOf(copy.earlierId()).isEmpty()) {
            throw new ConnectorFailure("--continues must name another topic that has fed " + stream.stream()
                    + ". Start without it to see their ids");
        }
        Map<Integer, Mark> starts = startsIn(copy, partitionCount);
        writer.inheritFrom(copy.earlierId());
        writer.jumpTo(starts);
        writer.adoptTopic();
        Brokers.await(successorOf(id).move(Source.NO_ROWS, ""));
        Brokers.await(earlier.move(Source.NO_ROWS, id));
        // A connector of the earlier topic may only be frozen. Its next write must fail.
        new TopicPositions(target, copy.earlierId()).retire();
        log.accept("Going on from offsets " + copy.offsets() + ", after the topic " + described(copy.earlierId()));
    }

    private Map<Integer, Mark> startsIn(Kinship.Continues copy, int partitionCount) {
        if (copy.offsets().size() != partitionCount) {
            throw new ConnectorFailure(
                    "--offsets needs one offset for each partition, and " + topic.name() + " has " + partitionCount);
        }
        Map<Integer, Mark> starts = new HashMap<>();
        Topics.endOffsets(topic.admin(), topic.firstPartitions(partitionCount), IsolationLevel.READ_UNCOMMITTED)
                .forEach((partition, end) -> {
                    long offset = copy.offsets().get(partition.partition());
                    long read = Math.max(0, writer.mark(partition.partition()).offset());
                    if (offset < read || offset > end) {
                        throw new ConnectorFailure("--offsets has " + offset + " for " + partition
                                + ", whose unread messages go from " + read + " to its end at " + end);
                    }
                    starts.put(partition.partition(), Mark.at(offset));
                });
        return starts;
    }

    /** The ids of those that have fed the stream, and that no copy has taken over from. */
    private List<String> currentTopics() {
        List<String> ids = new ArrayList<>();
        String name = stream.sourceAfter(TopicPositions.PREFIX);
        while (name.startsWith(TopicPositions.PREFIX)) {
            String id = name.substring(TopicPositions.PREFIX.length()).split(":", -1)[0];
            if (successorOf(id).position().isEmpty() && !marksOf(id).isEmpty()) {
                ids.add(id);
            }
            name = stream.sourceAfter(
                    TopicPositions.PREFIX + id + ";"); // It sorts after the colon of each partition's name.
        }
        return ids;
    }

    private List<Mark> marksOf(String id) {
        return new TopicPositions(target, id)
                .look().stream().filter(mark -> !mark.equals(Mark.NONE)).toList();
    }

    private String described(String id) {
        return "with the id " + id + " (read up to offsets "
                + marksOf(id).stream().map(mark -> Long.toString(mark.offset())).collect(Collectors.joining(","))
                + ")";
    }

    private Source successorOf(String id) {
        Source successor = new Source(stream, TopicPositions.PREFIX + id + ":successor");
        Brokers.await(successor.load());
        return successor;
    }
}
