package dev.millrace.cluster.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineTest {
    private final Line<String> line = new Line<>(request -> request.substring(0, 1), request -> request.endsWith("!"));

    @Test
    void producersTakeTurnsAndOneThatLosesARequestKeepsItsPlace() {
        List.of("a1", "a2", "a3", "a4", "b1", "c1", "c2").forEach(line::add);

        line.drop(line.oldest());
        List<String> served = new ArrayList<>();
        for (String next = line.next(); next != null; next = line.next()) {
            line.serve(next);
            served.add(next);
        }

        assertThat(served).containsExactly("a2", "b1", "c1", "a3", "c2", "a4");
        assertThat(line.has("a")).isFalse();
    }
}
