package dev.millrace.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.runtime.MemoryUse;
import dev.millrace.simulator.fleet.Shape;
import dev.millrace.testkit.KnownBug;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A sink of many keeps something for each alarm that it follows. */
class SinksRoomTest {
    private static final int MOST_SINKS = 32;

    private final Scene scene = new Scene(Shape.ofNodes(1).withHeap(16 << 20), "SELECT id FROM s");

    @Test
    void sinksOfManyAlarmsAreRefusedOrKeepToTheShare() {
        scene.sql(
                0,
                IntStream.range(0, 400)
                        .mapToObj(n -> "CREATE ALARM a" + n + " ON s RAISE WHEN id > " + n)
                        .collect(Collectors.joining(";")));

        for (int sink = 0; sink < MOST_SINKS; sink++) {
            String create = "CREATE SINK out" + sink
                    + " FROM ALARMS LIKE '%' WITH (connector = 'http', url = 'http://127.0.0.1/', format = 'json')";
            CompletableFuture<?> reply = scene.node(0).sql(create, null);
            assertThat(scene.world.runUntil(reply::isDone, 10_000)).isTrue();
        }
        scene.world.runFor(5_000);

        MemoryAccount.Share catalog = scene.machine(0).memory().share(MemoryUse.CATALOG);
        assertThat(catalog.usedBytes()).as("the catalog's bytes").isLessThanOrEqualTo(catalog.limitBytes());
    }

    @KnownBug(value = "XF11", shows = "definitions that fit are taken")
    @Test
    void anAlarmIsRefusedByTheSinksThatWouldFollowItInWhicheverOrderTheyCome() {
        String sinks = each(
                MOST_SINKS,
                n -> "CREATE OR REPLACE SINK out" + n
                        + " FROM ALARMS LIKE 'a%' WITH (connector = 'http', url = 'http://127.0.0.1/', format = 'json');");
        String alarms = each(300, n -> "CREATE ALARM a" + n + " ON s RAISE WHEN id > " + n + ";");
        String half = alarms.substring(0, alarms.indexOf("CREATE ALARM a150 "));

        assertThat(isTaken(sinks + alarms)).isFalse();
        assertThat(isTaken(alarms + sinks)).isFalse();
        assertThat(isTaken(sinks + half)).isTrue();
        assertThat(isTaken(alarms)).isFalse();
        assertThat(isTaken(each(150, n -> "DROP ALARM a" + n + ";"))).isTrue();
        assertThat(isTaken(half.replace("ALARM a", "ALARM again"))).isTrue();
        assertThat(isTaken(sinks.replace("'a%'", "'again1_'") + alarms))
                .as("definitions that fit are taken")
                .isTrue();
        assertThat(isTaken(sinks)).isFalse();
    }

    private boolean isTaken(String statements) {
        CompletableFuture<?> reply = scene.node(0).sql(statements, null);
        assertThat(scene.world.runUntil(reply::isDone, 10_000)).isTrue();
        if (reply.isCompletedExceptionally()) {
            assertThatThrownBy(reply::join).hasMessageContaining("that the heap has for them");
        }
        return !reply.isCompletedExceptionally();
    }

    private static String each(int count, IntFunction<String> text) {
        return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining());
    }
}
