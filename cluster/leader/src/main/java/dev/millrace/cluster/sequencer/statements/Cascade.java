package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Role;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some of the queries that {@code DROP STREAM ... CASCADE} is about to drop. They go ahead of it, as one of its {@link Instalments}. */
public record Cascade(Name stream, List<Definition> drops) {
    static final int QUERIES = 500;

    /** Whether it has too many queries for one tick, and nothing in it can be refused. */
    public static boolean isLong(Submission submission, Catalog catalog) {
        return submission instanceof Submission.Definitions request
                && request.caller().has(Role.ADMIN)
                && request.statements().stream().allMatch(statement -> isSure(statement, catalog))
                && liveReaders(request, catalog).limit(QUERIES).count() == QUERIES;
    }

    /** The ids of the live queries on the streams that it drops, but for subqueries, which go with their readers. */
    static LongStream readersOf(Submission.Definitions request, Catalog catalog) {
        return liveReaders(request, catalog).mapToLong(QueryInfo::id).sorted();
    }

    private static Stream<QueryInfo> liveReaders(Submission.Definitions request, Catalog catalog) {
        Set<Integer> streamIds = request.statements().stream()
                .flatMap(statement -> Stream.ofNullable(droppedStream(statement, catalog)))
                .map(StreamInfo::id)
                .collect(Collectors.toSet());
        return streamIds.stream()
                .flatMap(catalog::queriesOn)
                .filter(query -> !query.isDropped() && !query.name().isInternal());
    }

    /** One for each stream of those queries that are still live. */
    static List<Cascade> of(LongStream queryIds, Catalog catalog) {
        Map<Integer, List<Definition>> byStream = new TreeMap<>();
        queryIds.mapToObj(catalog::query)
                .filter(Objects::nonNull)
                .filter(query -> !query.isDropped())
                .forEach(query -> byStream.computeIfAbsent(query.registration().streamId(), id -> new ArrayList<>())
                        .add(new Definition.OfDropWithReaders(new Statement.DropWithReaders(query.name(), 1))));
        return byStream.entrySet().stream()
                .map(drops -> new Cascade(catalog.stream(drops.getKey()).name(), drops.getValue()))
                .toList();
    }

    /** Names all that the drops took with them. */
    StatementResult summaryOf(List<StatementResult> results) {
        return StatementResult.ofDroppedStream(
                stream.written(),
                results.stream()
                        .flatMap(result -> Stream.concat(Stream.of(result.name()), droppedBy(result)))
                        .distinct()
                        .toList());
    }

    /** The request's own results, with the queries that went ahead. */
    static List<StatementResult> completed(List<StatementResult> results, List<StatementResult> summaries) {
        List<StatementResult> all = new ArrayList<>();
        for (StatementResult result : results) {
            List<String> ahead = summaries.stream()
                    .filter(summary -> summary.name().equals(result.name()))
                    .flatMap(Cascade::droppedBy)
                    .toList();
            all.add(
                    ahead.isEmpty()
                            ? result
                            : StatementResult.ofDroppedStream(
                                    result.name(),
                                    Stream.concat(ahead.stream(), droppedBy(result))
                                            .toList()));
        }
        return all;
    }

    private static Stream<String> droppedBy(StatementResult result) {
        return Objects.requireNonNullElse(result.droppedQueries(), List.<String>of()).stream();
    }

    private static boolean isSure(Definition statement, Catalog catalog) {
        StreamInfo stream = droppedStream(statement, catalog);
        return stream == null
                ? statement instanceof Definition.OfGuard
                : !stream.schema().isDerived();
    }

    private static @Nullable StreamInfo droppedStream(Definition statement, Catalog catalog) {
        return statement instanceof Definition.OfStreamDrop drop
                        && drop.statement().cascade()
                ? catalog.stream(drop.statement().name())
                : null;
    }
}
