package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Submission;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A request that only drops and purges queries, and names too many for one tick. It goes in {@link Instalments}. */
final class DropList {
    private static final int LEAST_STATEMENTS = 4 * Cascade.QUERIES;

    private DropList() {}

    /** A name that is purged twice would have each of its lives purged in every instalment. */
    static boolean isLong(Submission submission) {
        if (!(submission instanceof Submission.Definitions request)
                || request.statements().size() < LEAST_STATEMENTS) {
            return false;
        }
        Set<String> purged = new HashSet<>();
        return request.statements().stream()
                .allMatch(statement -> statement instanceof Definition.OfDrop
                        || statement instanceof Definition.OfDropWithReaders
                        || (statement instanceof Definition.OfGuard guarded
                                && guarded.guard().ofQuery())
                        || (statement instanceof Definition.OfPurge purge
                                && purged.add(purge.statement().name().key())));
    }

    /** The statements of the instalment that begins here. A guard stays with its statement. */
    static List<Definition> instalmentAt(int from, List<Definition> statements) {
        int to = from;
        for (int counted = 0; to < statements.size() && counted < Cascade.QUERIES; counted++) {
            to += statements.get(to) instanceof Definition.OfGuard guard ? 1 + guard.definitions() : 1;
        }
        return statements.subList(from, to);
    }
}
