package dev.millrace.simulator.measured;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.definitions.KeptResults;
import dev.millrace.records.Name;
import org.junit.jupiter.api.Test;

/** What can be read under a name that has been dropped, purged or used again. */
final class ReadsAcrossLivesTest {
    private static final String ALERT = "CREATE QUERY q AS SELECT kw FROM s";
    private static final String PLAIN = "CREATE STREAM s (ts TIMESTAMP, kw BIGINT);";

    @Test
    void aSelectCoversTheDroppedLivesWithTheSameColumnsAndTellsOfTheRest() {
        Desk desk = new Desk(PLAIN + ALERT);
        long first = desk.send(0).acceptedAt();
        desk.sql("DROP QUERY q;" + ALERT + " WHERE kw > 0");
        assertThat(kept(desk).keptAfter()).isLessThanOrEqualTo(first);
        assertThat(kept(desk).leftOut()).isEqualTo(KeptResults.LeftOut.NONE);

        desk.stop("q");
        desk.sql(ALERT.replace("CREATE", "CREATE OR REPLACE"));
        assertThat(kept(desk).leftOut()).isEqualTo(KeptResults.LeftOut.DROPPED_QUERY);

        desk.sql("DROP QUERY q; CREATE QUERY q AS SELECT ts FROM s");
        assertThat(kept(desk).leftOut()).isEqualTo(KeptResults.LeftOut.OTHER_COLUMNS);
    }

    private static KeptResults kept(Desk desk) {
        return desk.await(desk.nextNode().keptResults(Name.unquoted("q")));
    }
}
