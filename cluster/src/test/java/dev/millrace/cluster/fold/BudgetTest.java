package dev.millrace.cluster.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.engine.Lane;
import dev.millrace.engine.Overflow;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A batch that overflows must end in a split, a stop or a partial. With none of them, its shards would wait for ever. */
class BudgetTest {
    private static final long ACCEPTED_AT = 10_500;

    private final ClusterView view = new ClusterView();
    private final MemoryAccount memory = new MemoryAccount(1L << 30);
    private final Ticks ticks = (Ticks) Proxy.newProxyInstance(
            Ticks.class.getClassLoader(), new Class<?>[] {Ticks.class}, (proxy, method, arguments) -> {
                assertThat(method.getName()).as("nothing is submitted").isEqualTo("view");
                return view;
            });
    private final Clock clock = (Clock) Proxy.newProxyInstance(
            Clock.class.getClassLoader(), new Class<?>[] {Clock.class}, (proxy, method, arguments) -> 0L);
    private final Budget budget = Budget.ofFoundingShards(ticks, clock, memory);

    @Test
    void aBatchThatOverflowsForNoQueryGetsAllTheRoomAndIsThenFoldedApart() {
        assertLeewayWidensFor(List.of());
    }

    @Test
    void soIsOneThatOverflowsForAShardThatHasClosedItsEpoch() {
        view.apply(new Change.FloorRaised(new ShardId(Lane.WHOLE_SECONDS, 3), 20_000));

        assertLeewayWidensFor(List.of(new Overflow.Load(Lane.WHOLE_SECONDS, 3, new long[] {7}, 1 << 30)));
    }

    private void assertLeewayWidensFor(List<Overflow.Load> loads) {
        overflow(loads);
        assertThat(ordersAt(ACCEPTED_AT).limits().bytes()).isEqualTo(memory.indivisiblePieceBytes());
        assertThat(budget.isUnavoidable(ACCEPTED_AT)).isFalse();

        overflow(loads);
        assertThat(budget.isUnavoidable(ACCEPTED_AT)).isTrue();
        for (long other : List.of(ACCEPTED_AT - 1000, ACCEPTED_AT + 1000)) {
            assertThat(budget.isUnavoidable(other)).isFalse();
            assertThat(ordersAt(other).limits().bytes()).isLessThan(memory.indivisiblePieceBytes());
        }
    }

    private void overflow(List<Overflow.Load> loads) {
        budget.onOutgrown(
                new FoldTask.Outgrew(
                        new Overflow(Overflow.Cause.BYTES, 1, loads, List.of()), ACCEPTED_AT, 1, List.of()),
                ordersAt(ACCEPTED_AT));
    }

    private FoldTask.Orders ordersAt(long acceptedAt) {
        return budget.ordersFor(null, Scope.FOUNDING, acceptedAt + 1);
    }
}
