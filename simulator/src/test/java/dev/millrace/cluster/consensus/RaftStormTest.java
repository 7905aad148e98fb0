package dev.millrace.cluster.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Set the system property {@code raft.seeds} for a longer search. */
class RaftStormTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("raft.seeds", 36));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noCommandIsLostOrChanged(long seed) {
        fullStorm(seed).run();
    }

    @Test
    void aStormReplaysExactly() {
        assertThat(fullStorm(1).run()).isEqualTo(fullStorm(1).run());
    }

    @Test
    void commandsAreLostWithoutTheGate() {
        assertThat(someSeedForks(
                        seed -> new Storm(seed, false).withDamagedDisks().run()))
                .isTrue();
    }

    @Test
    void commandsAreLostWithoutSyncs() {
        assertThat(someSeedForks(seed -> new Storm(seed, true).withoutSyncs().run()))
                .isTrue();
    }

    private static Storm fullStorm(long seed) {
        Storm storm = new Storm(seed, true).withDamagedDisks();
        return seed % 5 == 0 ? storm : storm.withChangesOfVoters();
    }

    private static boolean someSeedForks(LongConsumer run) {
        return LongStream.range(0, 20)
                .mapToObj(seed -> catchThrowable(() -> run.accept(seed)))
                .anyMatch(failure -> failure != null && failure.getMessage().contains(History.FORK));
    }
}
