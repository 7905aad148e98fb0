package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CatalogMemoryTest {
    private static final String LONG_LIST = LongStream.range(0, 4000)
            .map(n -> n * 1_000_003)
            .mapToObj(Long::toString)
            .collect(Collectors.joining(","));

    private final Scene scene = new Scene(3, "SELECT id FROM s");

    @Test
    void definitionsThatDoNotFitAreRefusedUntilOthersAreDropped() {
        int[] created = {0};
        assertThatThrownBy(() -> {
                    for (; created[0] < 1000; created[0]++) {
                        scene.sql(0, create(created[0]));
                    }
                })
                .rootCause()
                .isInstanceOfSatisfying(
                        MillraceException.class,
                        error -> assertThat(error.code()).isEqualTo(ErrorCode.LIMIT_EXCEEDED));

        assertThat(created[0]).isGreaterThan(10);
        assertThat(scene.sql(0, create(0)).startsAt()).as("a repeat").isNotNull();
        scene.sql(0, "DROP QUERY big0; DROP QUERY big1");
        assertThat(scene.sql(0, create(created[0])).startsAt()).isNotNull();
    }

    private static String create(int number) {
        return "CREATE QUERY big" + number + " AS SELECT id FROM s WHERE id IN (" + LONG_LIST + ")";
    }
}
