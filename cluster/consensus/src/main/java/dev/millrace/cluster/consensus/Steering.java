package dev.millrace.cluster.consensus;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a leader's next change of the roster. A newcomer votes only once it keeps up, a voter leaves only once its
 * replacement votes, and no step leaves the group without a majority that keeps up.
 */
final class Steering {
    /** A learner that takes longer is dropped, and gets a new seat if it is still wanted. */
    private static final long CATCH_UP_MS = 30_000;

    private static final int MAX_LEARNERS = 2;

    sealed interface Step permits Add, Promote, Remove, HandOver {}

    record Add(String address) implements Step {}

    record Promote(Seat learner) implements Step {}

    record Remove(Seat member) implements Step {}

    record HandOver(Seat successor) implements Step {}

    private final Seat self;
    private final Predicate<Seat> keepsUp;
    private final Map<Seat, Long> learningSinceMs = new HashMap<>();

    Steering(Seat self, Predicate<Seat> keepsUp) {
        this.self = self;
        this.keepsUp = keepsUp;
    }

    /** Null if there is nothing to do, or nothing safe yet. */
    @Nullable
    Step next(Roster roster, List<String> wanted, long nowMs) {
        learningSinceMs.keySet().retainAll(roster.learners());
        for (Seat learner : roster.learners()) {
            long sinceMs = learningSinceMs.computeIfAbsent(learner, seat -> nowMs);
            if (!wanted.contains(learner.address()) || (nowMs - sinceMs > CATCH_UP_MS && !keepsUp.test(learner))) {
                return new Remove(learner);
            }
        }
        return shrink(roster, wanted)
                .or(() -> promote(roster))
                .or(() -> add(roster, wanted))
                .orElse(null);
    }

    private Optional<Step> shrink(Roster roster, List<String> wanted) {
        if (roster.voters().size() <= wanted.size()) {
            return Optional.empty();
        }
        Optional<Step> removal = roster.voters().stream()
                .filter(voter -> !wanted.contains(voter.address()) && !voter.equals(self))
                .filter(voter -> canCommit(roster.voters().stream()
                        .filter(other -> !other.equals(voter))
                        .toList()))
                .min(Comparator.comparing(keepsUp::test))
                .map(Remove::new);
        if (removal.isPresent() || wanted.contains(self.address())) {
            return removal;
        }
        return roster.voters().stream()
                .filter(voter -> wanted.contains(voter.address()) && keepsUp.test(voter))
                .findFirst()
                .map(HandOver::new);
    }

    private Optional<Step> promote(Roster roster) {
        return roster.learners().stream()
                .filter(keepsUp)
                .filter(learner -> canCommit(Stream.concat(roster.voters().stream(), Stream.of(learner))
                        .toList()))
                .findFirst()
                .map(Promote::new);
    }

    private static Optional<Step> add(Roster roster, List<String> wanted) {
        return wanted.stream()
                .filter(address -> roster.learners().size() < MAX_LEARNERS
                        && roster.seatOf(address).isEmpty())
                .findFirst()
                .map(Add::new);
    }

    private boolean canCommit(List<Seat> voters) {
        return voters.stream().filter(keepsUp).count() > voters.size() / 2;
    }
}
