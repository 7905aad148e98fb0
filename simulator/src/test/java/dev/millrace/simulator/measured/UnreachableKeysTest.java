package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.simulator.world.Machine;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A raised key is cleared by the very change of a table after which no record could reach it, and by no earlier one. */
final class UnreachableKeysTest {
    private static final String TABLES = """
CREATE STREAM s (site INT, id BIGINT, feeder_id INT, kw BIGINT);
CREATE TABLE meters (site INT, meter BIGINT, name VARCHAR, feeder INT, rating BIGINT, in_service BOOLEAN, PRIMARY KEY (site, meter));
CREATE TABLE feeders (feeder INT PRIMARY KEY, live BOOLEAN);
INSERT INTO meters VALUES (1, 1, 'one', 17, 5, TRUE), (1, 2, 'two', 17, 5, TRUE), (2, 3, 'three', 18, 5, TRUE), (2, 4, 'four', 19, NULL, TRUE);
INSERT INTO feeders VALUES (17, TRUE), (18, FALSE), (19, FALSE);""";
    private static final String JOIN = "JOIN meters m ON m.site = s.site AND m.meter = id ";
    private static final List<String> CHANGES = List.of(
            "DELETE FROM meters WHERE site = 1 AND meter = 1",
            "DELETE FROM meters WHERE site = 1 AND meter = 2",
            "DELETE FROM meters WHERE site = 2 AND meter = 3",
            "UPDATE meters SET in_service = FALSE WHERE site = 2 AND meter = 4",
            "DELETE FROM meters WHERE site = 2 AND meter = 4");
    private static final int NEVER = CHANGES.size();

    /** @param clearedBy a position among the changes */
    private record Case(String clauses, int clearedBy) {}

    private static final List<Case> CASES = List.of(
            new Case(JOIN + "PER kw", 4),
            new Case(JOIN + "PER kw WHERE in_service", 3),
            new Case(JOIN + "WHERE in_service", 3),
            new Case(JOIN + "PER kw WHERE kw > rating", 2),
            new Case(JOIN + "PER s.site, id WHERE kw > rating", 0),
            new Case(JOIN + "PER s.site", 1),
            new Case(JOIN + "PER feeder_id WHERE m.feeder = feeder_id", 1),
            new Case(JOIN + "PER kw WHERE id < 3", 1),
            new Case(JOIN + "PER name || id AS tag", 0),
            new Case(JOIN + "PER m.rating + kw", 2),
            new Case(JOIN + "PER FLOOR(kw / rating * 10.0) AS band", 2),
            new Case(JOIN + "JOIN feeders f ON f.feeder = m.feeder PER kw WHERE live", 1),
            new Case("JOIN meters m ON m.site = 1 AND m.meter = id PER kw", 1),
            new Case("JOIN meters m ON m.site = 1 AND m.meter = 2", 1),
            new Case("LEFT " + JOIN + "PER kw", NEVER),
            new Case("LEFT " + JOIN + "PER s.site WHERE COALESCE(in_service, TRUE)", NEVER),
            new Case("LEFT " + JOIN + "PER kw WHERE in_service", 3),
            new Case("LEFT " + JOIN + "WHERE s.site = 1 AND id = 1 AND COALESCE(feeder, 0) <> 0", 0),
            new Case("LEFT " + JOIN + "PER kw WHERE s.site = 1 AND id IN (1, 2) AND COALESCE(in_service, FALSE)", 1),
            new Case("LEFT " + JOIN + "PER s.site WHERE (id = 1 OR id = 3) AND COALESCE(in_service, FALSE)", 0),
            new Case("LEFT " + JOIN + "PER kw WHERE s.site = 1 AND id > 0 AND id < 2 AND COALESCE(feeder, 0) > 0", 0),
            new Case("LEFT " + JOIN + "PER m.feeder WHERE s.site = 1 AND id = 1", 0),
            new Case("LEFT " + JOIN + "PER kw WHERE s.site = 1 AND id = 1 AND COALESCE(in_service, TRUE)", NEVER),
            new Case("LEFT " + JOIN + "PER (kw > rating) AS high", 2),
            new Case("LEFT " + JOIN + "PER s.site, id, (kw > rating) AS high", 0),
            new Case("LEFT " + JOIN + "AND kw > rating PER m.feeder", 1),
            new Case("LEFT " + JOIN + "AND kw < rating PER m.feeder", NEVER));

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s %s RAISE WHEN kw > 0",
                "TUMBLE(s, accepted_at, INTERVAL '1' SECOND) s %s RAISE WHEN MAX(kw) > 0",
                "s %s RAISE WHEN SILENT FOR 1 SECOND"
            })
    void aKeyLeavesWithTheLastRowThatCouldGiveIt(String form) {
        List<Case> cases = CASES.stream()
                .filter(each -> each.clauses().contains("PER") || !form.contains("SILENT"))
                .toList();
        Desk desk = new Desk(TABLES
                + IntStream.range(0, cases.size())
                        .mapToObj(n -> "CREATE ALARM a%d ON %s;"
                                .formatted(n, form.formatted(cases.get(n).clauses())))
                        .collect(Collectors.joining()));
        desk.world.runFor(1_000);
        desk.send(null, "{\"site\":1,\"id\":1,\"feeder_id\":17,\"kw\":9}");

        assertRaisedAfter(-1, cases, desk);
        for (int change = 0; change < CHANGES.size(); change++) {
            desk.sql(CHANGES.get(change));
            assertRaisedAfter(change, cases, desk);
            if (change == 1) {
                desk.world.machines().forEach(Machine::kill);
                desk.world.runFor(8_000);
                assertRaisedAfter(change, cases, desk);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "s %s RAISE WHEN SILENT FOR 1 SECOND",
                "TUMBLE(s, accepted_at, INTERVAL '1' SECOND) s %s RAISE WHEN COUNT(*) < 1"
            })
    void anAlarmOnTheWholeStreamsSilenceStaysRaised(String form) {
        Desk desk = new Desk(TABLES + "CREATE ALARM a0 ON " + form.formatted(JOIN));
        CHANGES.forEach(desk::sql);

        assertRaisedAfter(CHANGES.size() - 1, List.of(new Case(form, NEVER)), desk);
    }

    @Test
    void aKeyLeavesWhenEachRowThatItsFilterAllowsShutsItOut() {
        Desk desk = new Desk(TABLES + "CREATE ALARM a0 ON s LEFT " + JOIN
                + "WHERE s.site = 2 AND id = 4 AND COALESCE(in_service, TRUE) RAISE WHEN kw > 0");
        desk.send(null, "{\"site\":2,\"id\":4,\"kw\":9}");
        List<Case> cases = List.of(new Case("the only meter leaves service", 3));

        assertRaisedAfter(-1, cases, desk);
        desk.sql(CHANGES.get(3));
        assertRaisedAfter(3, cases, desk);
    }

    @Test
    void aKeyThatCannotBeFollowedIsRefused() {
        Desk desk = new Desk(TABLES);

        for (String clauses : List.of(
                JOIN + "PER name || kw",
                JOIN + "PER kw, m.feeder + kw",
                JOIN + "PER s.site, id, m.feeder * kw",
                "LEFT " + JOIN + "PER COALESCE(name, CAST(id AS VARCHAR))")) {
            assertThatThrownBy(() -> desk.sql("CREATE ALARM a ON s " + clauses + " RAISE WHEN kw > 0"))
                    .as(clauses)
                    .hasMessageContaining("as a key of its own");
        }
    }

    private static void assertRaisedAfter(int change, List<Case> cases, Desk desk) {
        desk.world.runFor(2_500);
        assertThat(IntStream.range(0, cases.size())
                        .filter(n -> desk.raised("a" + n).get(0).keys().rowCount() == 1)
                        .mapToObj(cases::get))
                .as("raised after change %d", change)
                .containsExactlyElementsOf(
                        cases.stream().filter(each -> each.clearedBy() > change).toList());
    }
}
