package dev.millrace.cluster.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.Name;
import dev.millrace.testkit.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForgottenLivesTest {
    @Test
    @KnownBug(value = "W12", shows = "its last end")
    void aNamePastTheLimitKeepsItsOwnLastEnd() {
        ForgottenLives forgotten = new ForgottenLives();
        RegisteredQuery registration = new RegisteredQuery(0, 0, Lane.ALERTS, 0, 0, new byte[0]);
        for (int end = 1; end <= 10_005; end++) {
            forgotten.add(new QueryInfo(Name.unquoted("q" + end), registration, List.of(), 1, 1, end), end);
        }

        assertThat(forgotten.through(Name.unquoted("q1"))).as("its last end").isEqualTo(1);
    }

    @Test
    void namesPastTheLimitAreNeverTakenToHaveEndedEarlierThanTheyDid() {
        ForgottenLives forgotten = new ForgottenLives();
        RegisteredQuery registration = new RegisteredQuery(0, 0, Lane.ALERTS, 0, 0, new byte[0]);
        for (int end = 1; end <= 10_005; end++) {
            forgotten.add(
                    new QueryInfo(Name.unquoted("q" + end), registration, List.of(), 1, 1, end), LastEnds.UNKNOWN);
        }
        ForgottenLives restored = new ForgottenLives();
        restored.restore(forgotten.snapshot());

        assertThat(restored.snapshot().nameKeys()).hasSize(10_000);
        assertThat(restored.through(Name.unquoted("q1"))).isEqualTo(5);
        assertThat(restored.through(Name.unquoted("q6"))).isEqualTo(6);
    }
}
