package dev.millrace.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class StallsTest {
    private static final String DELAYED = "{\"stream\":\"s\",\"short\":{\"cause\":\"delayed\",\"from\":1,\"to\":9}}";

    @Test
    void nothingButWhatTellsOfAStallIsLeftOut() {
        String others = DELAYED.replace("delayed", "lost") + """

                {"query":"q","gap":true,"rows":[{"k":1}]}
                {"results":[{"rows":[[1]],"notice":"rows were held up, so results of q may be short"}]}
                12:00:09  q  [short]  records or results were lost
                -- q has stopped
                """;
        String told = DELAYED + """

                12:00:09  q  [short]  rows were held up, so results from 12:00:01 to 12:00:09 may be short or missing
                -- STALE: results are not getting through
                """;

        assertThat(Stalls.leftOutOf(told + others + told)).isEqualTo(others);
        assertThat(Stalls.leftOutOf("[" + DELAYED + ",{\"rows\":[]}]")).isEqualTo("[{\"rows\":[]}]");
    }

    @Test
    void aFinalErrorIsNotOutlasted() throws Exception {
        var replies = List.of("{\"retryable\":true}", "{\"ready\":false}", "{\"retryable\":false}", "{}")
                .iterator();

        assertThat(Stalls.outlast(replies::next)).isEqualTo("{\"retryable\":false}");
    }
}
