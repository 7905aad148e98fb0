package dev.millrace.kafka;

import dev.millrace.connector.ConnectorFailure;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * A source's position in a partition, stored as two numbers with a space between.
 *
 * @param offset the first that has not been dealt with
 * @param detail in the stream, the leader epoch before that offset, by which Kafka tells if its log has since been cut
 *     back. In the stream of rejected rows, the {@link Reading} that the last messages were judged by
 */
record Mark(long offset, int detail) {
    static final int NO_DETAIL = -1;
    static final Mark NONE = new Mark(-1, NO_DETAIL);

    static Mark parse(String position) {
        if (position.isEmpty()) {
            return NONE;
        }
        if (!position.matches("\\d{1,18} -?\\d{1,9}")) {
            throw foreign(position);
        }
        int space = position.indexOf(' ');
        return new Mark(Long.parseLong(position.substring(0, space)), Integer.parseInt(position.substring(space + 1)));
    }

    static ConnectorFailure foreign(String position) {
        return new ConnectorFailure("something else has set this topic's position, to '" + position + "'");
    }

    static Mark at(long offset) {
        return new Mark(offset, NO_DETAIL);
    }

    static Mark of(OffsetAndMetadata next) {
        return new Mark(next.offset(), next.leaderEpoch().orElse(NO_DETAIL));
    }

    OffsetAndMetadata toKafka() {
        return new OffsetAndMetadata(offset, Optional.of(detail).filter(epoch -> epoch >= 0), "");
    }

    String text() {
        return equals(NONE) ? "" : offset + " " + detail;
    }

    /** @param marks by partition */
    static boolean allReach(IntFunction<Mark> marks, Map<TopicPartition, Long> ends) {
        return ends.entrySet().stream()
                .allMatch(end -> marks.apply(end.getKey().partition()).offset() >= end.getValue());
    }
}
