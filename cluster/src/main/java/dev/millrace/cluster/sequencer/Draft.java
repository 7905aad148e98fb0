package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Checks one request's statements against the catalog and each other, without changing anything. */
final class Draft {
    /** A change, and the statement that asks for it. */
    record Step(Change change, String text) {}

    record Written<T>(T definition, String text) {
        /** The definition, if a statement with this text repeats it. */
        T repeatedBy(String otherText, int line, String what) {
            if (!text.equals(otherText)) {
                throw refusal(ErrorCode.NAME_IN_USE, line, what + " already exists with another definition");
            }
            return definition;
        }
    }

    private final List<Step> steps = new ArrayList<>();
    private final List<StatementResult> results = new ArrayList<>();
    private final StreamDrafts streams;
    private final QueryDrafts queries;
    private final TableDrafts tables;

    Draft(ClusterView view, Registry registry, long time) {
        Catalog catalog = view.catalog();
        streams = new StreamDrafts(catalog, registry, time, steps::add);
        queries = new QueryDrafts(catalog, registry, streams, time, steps::add);
        tables = new TableDrafts(view, streams, steps::add);
    }

    /** Throws {@link MillraceException} if the statement must be refused. */
    void add(Definition definition) {
        if (definition instanceof Definition.OfStream stream) {
            StreamInfo created = streams.create(stream.statement());
            tables.create(created, stream.statement().line());
            results.add(resultOf(created));
        } else if (definition instanceof Definition.OfJoin join) {
            tables.join(join);
        } else if (definition instanceof Definition.OfRows rows) {
            results.add(tables.write(rows));
        } else if (definition instanceof Definition.OfAlteration alteration) {
            results.add(resultOf(streams.alter(alteration.statement())));
        } else if (definition instanceof Definition.OfStreamDrop drop) {
            results.add(dropStream(drop.statement()));
        } else if (definition instanceof Definition.OfQuery query) {
            results.add(resultOf(queries.create(query)));
        } else if (definition instanceof Definition.OfPurge purge) {
            results.add(new StatementResult(queries.purge(purge.statement()).written(), null, null));
        } else if (definition instanceof Definition.OfRefusal refusal) {
            throw refusal.refused().toException();
        } else {
            Statement.DropQuery drop = ((Definition.OfDrop) definition).statement();
            QueryInfo dropped = queries.drop(drop.name(), drop.line());
            results.add(new StatementResult(dropped.name().written(), null, dropped.endsAt()));
        }
    }

    List<Step> steps() {
        return steps;
    }

    List<StatementResult> results() {
        return results;
    }

    static MillraceException refusal(ErrorCode code, int line, String cause) {
        return new MillraceException(code, "line " + line + ": " + cause);
    }

    private StatementResult dropStream(Statement.DropStream drop) {
        if (streams.isDropped(drop.name())) {
            return StatementResult.ofDroppedStream(drop.name().written(), List.of());
        }
        StreamInfo stream = streams.live(drop.name(), drop.line());
        List<Name> readers = queries.namesOf(tables.readerOf(stream));
        if (!readers.isEmpty() && !drop.cascade()) {
            String others = readers.size() == 1 ? "" : " and " + (readers.size() - 1) + " more";
            throw refusal(
                    ErrorCode.NAME_IN_USE,
                    drop.line(),
                    stream.name().written() + " is read by query "
                            + readers.get(0).written() + others + "; drop its queries first, or add CASCADE");
        }
        readers.forEach(reader -> queries.drop(reader, drop.line()));
        streams.drop(stream);
        tables.drop(stream);
        return StatementResult.ofDroppedStream(
                        stream.name().written(),
                        readers.stream().map(Name::written).toList())
                .about(stream);
    }

    private static StatementResult resultOf(StreamInfo stream) {
        return new StatementResult(stream.name().written(), null, null).about(stream);
    }

    private static StatementResult resultOf(QueryInfo query) {
        return new StatementResult(query.name().written(), query.startsAt(), null)
                .withNotice(
                        query.isUnderstudy() && query.registration().lane().hasWindows()
                                ? "the old definition gives the windows until the new one has a whole window"
                                : null);
    }
}
