package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Definition;
import dev.millrace.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The keys of what a request names. While it is applied, no other may drop those. */
public final class Mentions {
    /** With the tables'. */
    final Set<String> streamKeys = new TreeSet<>();

    final Set<String> queryKeys = new HashSet<>();
    boolean guardsQueries;

    public static Mentions of(List<Definition> statements) {
        Mentions mentions = new Mentions();
        statements.forEach(mentions::note);
        return mentions;
    }

    /** The statement must only add something. */
    void note(Definition statement) {
        streamKeys.add(Instalments.streamKeyOf(statement));
        if (statement instanceof Definition.OfQuery query) {
            queryKeys.add(query.name().key());
        } else if (statement instanceof Definition.OfOwnership ownership
                && ownership.statement() instanceof Statement.ChangeOwner gift) {
            queryKeys.add(gift.name().key());
            guardsQueries = true;
        } else if (statement instanceof Definition.OfSink sink) {
            queryKeys.add(sink.statement().query().key());
            guardsQueries = true;
        }
        guardsQueries |= statement instanceof Definition.OfGuard guarded
                && guarded.guard().ofQuery();
    }
}
