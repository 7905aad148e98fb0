package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A request that only drops and purges queries, and names too many for one tick. It goes in {@link Instalments}. */
public final class DropList {
    static final int LEAST_STATEMENTS = 4 * Cascade.QUERIES;

    private DropList() {}

    /** A name that is purged twice would have each of its lives purged in every instalment. Only an administrator may purge what an earlier one dropped. */
    public static boolean isLong(Submission submission) {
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
                                && request.caller().has(Role.ADMIN)
                                && purged.add(purge.statement().name().key())));
    }

    /** Those that could be refused, or decide whether another is. The chores fill the list. */
    static List<Definition> doubtful(
            Submission.Definitions request, ClusterView view, Predicate<Name> isAllowed, Chores chores) {
        List<Definition> statements = request.statements();
        List<Definition> doubtful = new ArrayList<>();
        chores.each(places(statements, from -> endOf(from, statements)), from -> {
            int to = endOf(from, statements);
            boolean isAlone = to - from == (statements.get(from) instanceof Definition.OfGuard ? 2 : 1);
            if (!isAlone || !isSure(nameIn(statements.get(to - 1)), view, isAllowed)) {
                doubtful.addAll(statements.subList(from, to));
            }
        });
        return doubtful;
    }

    /** Where each statement begins among the definitions. */
    static Iterable<Integer> places(List<Definition> definitions, IntUnaryOperator next) {
        return () ->
                IntStream.iterate(0, place -> place < definitions.size(), next).iterator();
    }

    /** The statements of the instalment that begins here. A guard stays with its statement. */
    static List<Definition> instalmentAt(int from, List<Definition> statements) {
        int to = from;
        for (int counted = 0; to < statements.size() && counted < Cascade.QUERIES; counted++) {
            to = endOf(to, statements);
        }
        return statements.subList(from, to);
    }

    private static int endOf(int from, List<Definition> statements) {
        return from + (statements.get(from) instanceof Definition.OfGuard guard ? 1 + guard.definitions() : 1);
    }

    /** Of a drop or a purge. */
    static Name nameIn(Definition statement) {
        return statement instanceof Definition.OfDrop drop
                ? drop.statement().name()
                : statement instanceof Definition.OfPurge purge
                        ? purge.statement().name()
                        : ((Definition.OfDropWithReaders) statement).statement().name();
    }

    /** It is a query that neither reads another nor is read. */
    static boolean isSure(Name name, ClusterView view, Predicate<Name> isAllowed) {
        List<QueryInfo> lives = view.catalog().lives(name);
        QueryInfo newest = lives.isEmpty() ? null : lives.get(lives.size() - 1);
        return newest != null
                && !newest.name().isInternal()
                && view.derived().get(newest.registration().streamId()) == null
                && view.catalog().understudy(name) == null
                && view.derived().reading(name).isEmpty()
                && isAllowed.test(name);
    }
}
