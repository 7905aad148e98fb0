package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.connector.Fields;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionFeedTest {
    @ParameterizedTest
    @CsvSource({"0, 19, 11", "12, 19, 14", "15, 19, 15", "16, 19, 18", "16, 18, -1", "25, 19, -1"})
    void aHoleThatHasBeenToldOfHidesNoLaterOne(long from, long after, long hole) {
        PartitionFeed feed = new PartitionFeed(new TopicPartition("t", 0), Fields.BY_NAME, 0);
        feed.restartAt(Mark.at(10), 0);
        List<ConsumerRecord<byte[], byte[]>> fetched = LongStream.of(10, 12, 13, 16, 17)
                .mapToObj(offset -> new ConsumerRecord<>("t", 0, offset, new byte[0], new byte[0]))
                .toList();

        assertThat(feed.holes(fetched, from, Mark.at(after)).stream()
                        .mapToLong(Hole::first)
                        .findFirst()
                        .orElse(-1))
                .isEqualTo(hole);
    }
}
