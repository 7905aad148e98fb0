package dev.millrace.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.millrace.records.MillraceException;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A damaged MATCH_RECOGNIZE is either refused with its place, or runs. */
class PatternFuzzTest {
    private static final long START = 1_000_000;
    private static final TestStream STREAM = TestStream.of(0, "k INT, v DOUBLE, t VARCHAR");
    private static final List<String> WORDS = List.of("""
            SELECT k , a + 1 AS e , b , c , d FROM ( SELECT k , v , t , k % 2 AS j FROM s WHERE v > 0 ) MATCH_RECOGNIZE (
            PARTITION BY k , j ORDER BY accepted_at
            MEASURES SUM ( A . v * 2 ) FILTER ( WHERE A . t <> 'x' ) AS a , FINAL LAST ( CLASSIFIER ( ) , 1 ) AS b ,
            PREV ( FIRST ( U . t , 1 ) , 2 ) AS c , MAX_BY ( t , v ) || COUNT ( B . * ) AS d ONE ROW PER MATCH
            AFTER MATCH SKIP TO LAST U PATTERN ( A + ? ( B | C { 1 , 2 } ) * D ) WITHIN INTERVAL '1' SECOND SUBSET U = ( A , B )
            DEFINE A AS v < PREV ( v + j ) OR t IS NULL , B AS v > AVG ( A . v ) , D AS k IN ( 1 , 2 ) ) r WHERE k = 1
            """.strip().split("\\s+"));

    private final Bytes rows = STREAM.encode(LongStream.range(0, 24)
            .mapToObj(row -> new Object[] {row % 2, 1.0 + row * row % 7, row % 3 == 0 ? null : "t" + row})
            .toList());
    private int planned;

    @Test
    void noStatementBreaksThePlannerOrTheEngine() {
        Random random = new Random(1);
        for (int left = 20_000 * Integer.getInteger("fuzz.times", 1); left > 0; left--) {
            List<String> words = new ArrayList<>(WORDS);
            int at = random.nextInt(words.size() - 6);
            int from = random.nextInt(words.size() - 6);
            boolean swapsOne = random.nextBoolean();
            words.subList(at, at + (swapsOne ? 1 : random.nextInt(7))).clear();
            words.addAll(at, WORDS.subList(from, from + (swapsOne ? 1 : random.nextInt(7))));
            String select = String.join(" ", words);
            assertThatCode(() -> run(select)).as(select).doesNotThrowAnyException();
        }
        assertThat(planned).isGreaterThan(500);
    }

    private void run(String select) {
        RegisteredQuery query;
        try {
            query = STREAM.query(0, START, 1, select);
        } catch (MillraceException refusal) {
            assertThat(refusal).hasMessageStartingWith("line 1, column");
            return;
        }
        if (query.findsPatterns() && query.lane() == Lane.LONG_PANES) {
            planned++;
            MegaGraph graph = Engine.newGraph(1);
            WindowShard shard = Engine.newShard(query.lane());
            graph.add(query);
            shard.add(query);
            MegaGraph.Fold fold = graph.open(query.lane(), START + 200);
            graph.fold(new LoggedRows(0, STREAM.schema(), START, 0, rows, new int[0]), List.of(fold));
            shard.merge(START + 200, fold.finish().get(0));
            shard.advanceTo(START + 2000);
        }
    }
}
