package dev.millrace.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.judge.Finding.Clause;
import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class HistoryFileTest {
    private static final String HISTORY = """
            {"kind": "run", "ordinary_ms": 500}
            {"kind": "stream", "name": "s", "watermark": "clock", "delay_ms": 2000}
            {"kind": "query", "name": "q", "stream": "s", "form": "measured", "size": 1000, "slide": 1000, "counts": true, "starts_at": 0}
            {"kind": "query", "name": "quiet", "stream": "s", "form": "silence", "size": 3000, "slide": 1, "counts": false, "starts_at": 0}
            {"kind": "fault", "nodes": ["a"], "reach": "node", "from": 2000, "to": 9000}
            {"kind": "request", "id": "r0", "stream": "s", "sender": "m", "producer": null, "number": 0, "made_at": 1000, "stamps": [1000],
              "tries": [{"node": "a", "sent_at": 1000, "ended_at": 1010, "outcome": "accepted"}], "accepted_at": 1005}
            {"kind": "request", "id": "r1", "stream": "s", "sender": "m", "producer": null, "number": 0, "made_at": 2100, "stamps": [2100],
              "tries": [{"node": "a", "sent_at": 2100, "ended_at": 9010, "outcome": "accepted"}], "accepted_at": 9005}
            {"kind": "subscriber", "name": "u", "queries": ["q", "quiet"], "after": 0}
            {"kind": "line", "subscriber": "u", "line": {"query": "q", "window_end": 2000, "rows": [{"request": "r0", "n": 1}]}}
            {"kind": "line", "subscriber": "u", "line": {"query": "quiet", "window_end": 4006, "rows": [{"sender": "m", "alarm": "raised", "at": 4005}]}}
            {"kind": "line", "subscriber": "u", "line": {"progress": 10000, "log_progress": 12000}}
            """;

    private static List<Clause> broken(String history) throws IOException {
        return Judge.of(HistoryFile.read(new StringReader(history))).findings().stream()
                .map(Finding::clause)
                .toList();
    }

    private static String heard(String line) {
        return "{\"kind\": \"line\", \"subscriber\": \"u\", \"line\": " + line.replace('\'', '"') + "}\n";
    }

    @Test
    void eachKindOfLineMendsItsOwnClause() throws IOException {
        String lost = heard("{'query': 'q', 'lost': {'from': 2000, 'to': 3000}}");
        String late = heard("{'query': 'q', 'short': {'cause': 'late', 'from': 2100, 'to': 2101}, 'at': 10000}");
        String delayed =
                heard("{'stream': 's', 'short': {'cause': 'delayed', 'from': 2000, 'to': 9000}, 'queries': ['quiet']}");

        assertThat(broken(HISTORY))
                .containsExactlyInAnyOrder(Clause.SHORT_UNMARKED, Clause.ROW_UNTOLD, Clause.RAISE_UNTOLD);
        assertThat(broken(HISTORY + lost + late)).containsExactly(Clause.RAISE_UNTOLD);
        assertThat(broken(HISTORY + lost + delayed)).containsExactly(Clause.ROW_UNTOLD);
        assertThat(broken(HISTORY + lost + late + delayed)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "made_at, made",
        "\"fault\", \"flaw\"",
        "'\"name\": \"s\"', '\"name\": \"t\"'",
        "'\"name\": \"u\"', '\"name\": \"v\"'"
    })
    void aHistoryThatIsNotWholeIsRefused(String right, String wrong) {
        assertThatThrownBy(() -> broken(HISTORY.replace(right, wrong))).isInstanceOf(IOException.class);
    }

    @Test
    void soIsAnEmptyOne() {
        assertThatThrownBy(() -> broken("")).hasMessageContaining("needs a run");
    }
}
