package dev.millrace.simulator.check;

import dev.millrace.simulator.history.History;

/** The voters tell of a loss that they cannot rule out only after faults that could have hidden one. */
final class DoubtsOnlyWithCause implements Promise {
    @Override
    public void check(History history, Reference reference) {
        history.doubts.forEach((from, to) -> require(
                history.causesOfDoubt.stream().anyMatch(cause -> cause.from() < to && to <= cause.through()),
                () -> "the log is in doubt from " + History.sinceStart(from) + " to " + History.sinceStart(to)
                        + ", but the only causes are " + history.causesOfDoubt));
    }
}
