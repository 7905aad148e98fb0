package dev.millrace.cluster.consensus;

import dev.millrace.records.wire.Bytes;
import io.microraft.MembershipChangeMode;
import java.util.List;

/** What an entry of the log holds. */
sealed interface Operation permits Operation.Command, Operation.NewTerm, Operation.Admit, Operation.RosterChange {
    record Command(Bytes bytes) implements Operation {}

    /** A leader's first entry. The starts that it names pass the gate as soon as they hold it. */
    record NewTerm(List<Long> electors) implements Operation {}

    /** The start that it names passes the gate when it commits. */
    record Admit(long start) implements Operation {}

    record RosterChange(Roster roster, Seat subject, MembershipChangeMode mode) implements Operation {}
}
