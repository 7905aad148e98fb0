package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.Node;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import org.junit.jupiter.api.Test;

/** A statement that meets a bug fails, and its node goes on. */
final class ContainedBugsTest {
    /** The damage is to one node's copy of a plan, so that whatever decodes it there throws. */
    @Test
    void aBugInCompilingOrExplainingFailsOnlyItsRequest() {
        Scene scene = new Scene(3, "SELECT id FROM s");
        scene.world.runFor(1_000);
        Node node = (Node) scene.node(0);
        byte[] plan = node.view().catalog().findLives("q").get(0).registration().encodedPlan();
        byte kind = plan[0];

        for (String statement : new String[] {"EXPLAIN q", "CREATE QUERY r AS SELECT id FROM q"}) {
            plan[0] = Byte.MAX_VALUE;
            assertThatThrownBy(() -> scene.sql(0, statement))
                    .cause()
                    .isInstanceOfSatisfying(
                            MillraceException.class,
                            error -> assertThat(error.code()).isEqualTo(ErrorCode.INTERNAL));
            plan[0] = kind;
            assertThat(scene.sql(0, statement)).isNotNull();
        }
        assertThat(scene.node(0)).isSameAs(node);
    }
}
