package dev.millrace.cluster.access;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.cluster.runtime.Clock;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.ticks.Vouch;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.Outcome;
import dev.millrace.cluster.view.Submission;
import dev.millrace.cluster.view.Tick;
import dev.millrace.cluster.view.Token;
import dev.millrace.records.MillraceException;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request's thread races the loop's ticks. The simulator has one thread, so the tick is made to come as the clock is read. */
final class TokenGateTest {
    private static final String SECRET = "the first";

    private final World world = new World(1);
    private final Machine machine = world.machine("a");
    private final LoneTicks ticks = new LoneTicks();
    private int readingsUntilTick;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void theFirstTokenIsGoodWheneverTheFirstTickComes(int reading) {
        Environment environment = withRacingClock(machine.start());
        Backend unused = (Backend) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Backend.class}, (proxy, method, arguments) -> {
                    throw new AssertionError(method);
                });
        Gate gate = new TokenGate(
                environment, ticks, new Messenger(environment), List::of, unused, Token.first(Token.hashOf(SECRET)));
        world.runFor(100);

        readingsUntilTick = reading;
        CompletableFuture<Session> admission = gate.admit(SECRET);
        world.runFor(5000);

        assertThat(admission).isCompleted();
    }

    private Environment withRacingClock(Environment real) {
        Clock racing = new Clock() {
            @Override
            public long wallMs() {
                return real.clock().wallMs();
            }

            @Override
            public long steadyNanos() {
                if (--readingsUntilTick == 0) {
                    ticks.tick(List.of());
                }
                return real.clock().steadyNanos();
            }
        };
        return new Environment(
                real.address(),
                racing,
                real.loop(),
                real.random(),
                real.network(),
                real.disk(),
                real.memory(),
                real.cpu(),
                real.cpuCount(),
                real.background(),
                real.io(),
                real.logIo());
    }

    /** Of a cluster with one node, which takes any token that it is given. */
    private final class LoneTicks implements Ticks {
        private final ClusterView view = new ClusterView();
        private final List<Listener> listeners = new ArrayList<>();

        void tick(List<Change> changes) {
            Tick tick = new Tick(
                    view.tickIndex() + 1, Math.max(view.time() + 1, world.wallMs()), List.of(), changes, List.of());
            view.apply(tick);
            listeners.forEach(listener -> listener.onTick(tick));
        }

        @Override
        public void submit(Submission submission, Consumer<Outcome> then) {
            tick(List.of(new Change.TokenChanged(((Submission.CreateToken) submission).token())));
            then.accept(new Outcome.Done());
        }

        @Override
        public ClusterView view() {
            return view;
        }

        @Override
        public Member self() {
            return new Member(0, "a", "a", 0, 1, Member.Standing.ACTIVE, true, false);
        }

        @Override
        public long silenceMs() {
            return 0;
        }

        @Override
        public void addListener(Listener listener) {
            listeners.add(listener);
        }

        @Override
        public Tick recent(long index) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void vouch(Vouch vouch) {}

        @Override
        public void afterFreshTick(Runnable then, Consumer<MillraceException> otherwise) {
            tick(List.of());
            then.run();
        }
    }
}
