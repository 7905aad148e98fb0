package dev.millrace.cluster.fold;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.MemoryAccount;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Submission;
import dev.millrace.engine.Lane;
import dev.millrace.engine.Overflow;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A batch that overflows must end in a split, a stop or a partial. With none of them, its shards would wait for ever. */
class BudgetTest {
    private static final long ACCEPTED_AT = 10_500;

    private final ClusterView view = new ClusterView();
    private final MemoryAccount memory = new MemoryAccount(1L << 30);
    private final List<Submission> submitted = new ArrayList<>();
    private long nowMs;
    private final Ticks ticks = (Ticks) Proxy.newProxyInstance(
            Ticks.class.getClassLoader(), new Class<?>[] {Ticks.class}, (proxy, method, arguments) -> {
                if (method.getName().equals("submit")) {
                    submitted.add((Submission) arguments[0]);
                }
                return view;
            });
    private final Clock clock = (Clock) Proxy.newProxyInstance(
            Clock.class.getClassLoader(), new Class<?>[] {Clock.class}, (proxy, method, arguments) -> nowMs);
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

    @Test
    void oneThatOverflowsEvenThenHasItsCostliestQueryStoppedOnceNoReplicaHasComeToHelp() {
        ShardId shard = new ShardId(Lane.WHOLE_SECONDS, 3);
        view.apply(new Change.FloorRaised(shard, 20_000));
        Budget apart = Budget.ofForks(ticks, clock, memory, 2, () -> false);
        Scope scope = Scope.of(List.of(shard), view.shardMap());
        List<Overflow.Load> loads = List.of(new Overflow.Load(Lane.WHOLE_SECONDS, 0, new long[] {7}, 1 << 30));

        for (; submitted.isEmpty() && nowMs < 600_000; nowMs += 10_000) {
            apart.onOutgrown(
                    new FoldTask.Outgrew(
                            new Overflow(Overflow.Cause.BYTES, 1, loads, List.of()), ACCEPTED_AT, 1, List.of()),
                    apart.ordersFor(null, scope, ACCEPTED_AT + 1));
        }

        assertThat(nowMs).isGreaterThan(240_000);
        assertThat(submitted).singleElement().isInstanceOfSatisfying(Submission.Unfoldable.class, request -> {
            assertThat(request.shard()).isEqualTo(shard);
            assertThat(request.epochEnd()).isEqualTo(11_000);
            assertThat(request.queryIds()).containsExactly(7);
        });
    }

    private void assertLeewayWidensFor(List<Overflow.Load> loads) {
        overflow(loads);
        assertThat(ordersAt(ACCEPTED_AT).limits().bytes()).isEqualTo(memory.indivisiblePieceBytes());
        assertThat(budget.isUnavoidable(ACCEPTED_AT)).isFalse();

        overflow(loads);
        assertThat(budget.isUnavoidable(ACCEPTED_AT)).isTrue();
        assertThat(submitted).isEmpty();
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
