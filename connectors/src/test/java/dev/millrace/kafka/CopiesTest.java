package dev.millrace.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopiesTest {
    /** Kafka reads -1 as its own default. */
    @ParameterizedTest
    @CsvSource({"1, 1, -1,", "2, 1, 2,", "2, 2, 2,", "2, 3, 3, 2", "3, 1, 3, 2", "9, 1, 3, 2", "9, 5, 5, 2"})
    void cursorsAreAsSafeAsTheResultsAndTheBrokersAllow(int brokers, int ofResults, short copies, String inSync) {
        NewTopic topic =
                Copies.forNewTopic(brokers, ofResults).topic("t", Optional.of(1), Map.of("cleanup.policy", "compact"));

        assertThat(topic.replicationFactor()).isEqualTo(copies);
        assertThat(topic.configs().get("min.insync.replicas")).isEqualTo(inSync);
        assertThat(topic.configs()).containsEntry("cleanup.policy", "compact");
    }
}
