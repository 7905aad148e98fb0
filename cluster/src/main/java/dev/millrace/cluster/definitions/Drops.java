package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** What a request would drop. */
final class Drops {
    private final List<Name> queries = new ArrayList<>();
    private final Set<String> queriesWithReaders = new HashSet<>();
    private final List<Name> streams = new ArrayList<>();

    Drops(List<Statement> statements) {
        for (Statement each : statements) {
            Statement statement = each instanceof Statement.Guarded guarded ? guarded.statement() : each;
            if (statement instanceof Statement.DropQuery drop) {
                queries.add(drop.name());
            } else if (statement instanceof Statement.DropWithReaders drop) {
                queries.add(drop.name());
                queriesWithReaders.add(drop.name().key());
            } else if (statement instanceof Statement.DropStream drop && drop.cascade()) {
                streams.add(drop.name());
            }
        }
    }

    boolean isEmpty() {
        return queries.isEmpty() && streams.isEmpty();
    }

    /** Every reader of results that would go, and perhaps other queries. */
    List<QueryInfo> readers(ClusterView view) {
        if (view.derived().all().isEmpty()) {
            return List.of();
        }
        List<QueryInfo> going = new ArrayList<>();
        queries.forEach(name -> going.addAll(view.catalog().lives(name)));
        Set<Integer> goingStreams = new HashSet<>();
        Set<String> withReaders = new HashSet<>(queriesWithReaders);
        for (Name name : streams) {
            StreamInfo stream = view.catalog().stream(name);
            if (stream != null) {
                goingStreams.add(stream.id());
                for (QueryInfo query : joining(stream, view)) {
                    going.add(query);
                    withReaders.add(query.name().key());
                }
            }
        }
        for (DerivedStream stream : view.derived().all()) {
            if (IntStream.range(0, stream.lives().length)
                    .mapToObj(input -> stream.input(input, view.catalog()))
                    .anyMatch(input -> input != null
                            && (withReaders.contains(input.name().key())
                                    || goingStreams.contains(
                                            input.registration().streamId())))) {
                goingStreams.add(stream.streamId());
            }
        }
        goingStreams.stream()
                .flatMap(view.catalog()::queriesOn)
                .sorted(Comparator.comparingLong(QueryInfo::id))
                .forEach(going::add);
        return going;
    }

    private static List<QueryInfo> joining(StreamInfo stream, ClusterView view) {
        TableInfo table = view.catalog().table(stream.id());
        return table == null
                ? List.of()
                : view.catalog().queries().stream()
                        .filter(query -> table.isJoinedBy(query.registration(), stream.name()))
                        .toList();
    }
}
