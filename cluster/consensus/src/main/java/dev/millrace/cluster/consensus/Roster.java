package dev.millrace.cluster.consensus;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The members of the group.
 *
 * @param index of the log entry that set them
 * @param learners receive the log, but have no say
 */
record Roster(long index, List<Seat> voters, List<Seat> learners) {
    /** Every log begins with an empty snapshot at this index, whose voters are the founders. */
    static final long FOUNDING_INDEX = 1;

    static Roster founding(List<String> founders) {
        List<Seat> seats = founders.stream()
                .map(address -> Seat.addedAt(address, 0, FOUNDING_INDEX))
                .toList();
        return new Roster(FOUNDING_INDEX, seats, List.of());
    }

    List<Seat> members() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    Optional<Seat> seatOf(String address) {
        return members().stream().filter(seat -> seat.address().equals(address)).findFirst();
    }

    List<String> voterAddresses() {
        return voters.stream().map(Seat::address).toList();
    }

    int majority() {
        return voters.size() / 2 + 1;
    }

    boolean mostVotersAre(Predicate<String> address) {
        return voterAddresses().stream().filter(address).count() >= majority();
    }

    boolean isLoneVoter(Seat seat) {
        return voters.equals(List.of(seat));
    }
}
