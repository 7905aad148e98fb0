package dev.millrace.cluster.sequencer;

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
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Some of the queries that {@code DROP STREAM ... CASCADE} is about to drop. They go ahead of it, as one of its {@link Instalments}. */
record Cascade(Name stream, List<Definition> drops) {
    private static final int QUERIES = 500;

    /** Whether it has too many queries for one tick, and nothing in it can be refused. */
    static boolean isLong(Submission submission, Catalog catalog) {
        return submission instanceof Submission.Definitions request
                && request.caller().has(Role.ADMIN)
                && request.statements().stream().allMatch(statement -> isSure(statement, catalog))
                && next(request, catalog) != null;
    }

    /** Null once the rest fit in one tick with the request itself. */
    static @Nullable Cascade next(Submission.Definitions request, Catalog catalog) {
        for (Definition statement : request.statements()) {
            StreamInfo stream = statement instanceof Definition.OfStreamDrop drop
                    ? catalog.stream(drop.statement().name())
                    : null;
            List<Definition> drops = stream == null ? List.of() : someDropsFor(stream, catalog);
            if (stream != null && drops.size() == QUERIES) {
                return new Cascade(stream.name(), drops);
            }
        }
        return null;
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
        if (statement instanceof Definition.OfStreamDrop drop
                && drop.statement().cascade()) {
            StreamInfo stream = catalog.stream(drop.statement().name());
            return stream != null && !stream.schema().isDerived();
        }
        return statement instanceof Definition.OfGuard;
    }

    private static List<Definition> someDropsFor(StreamInfo stream, Catalog catalog) {
        return catalog.queries().stream()
                .filter(query -> query.registration().streamId() == stream.id() && !query.isDropped())
                .map(QueryInfo::name)
                .filter(name -> !name.isInternal())
                .limit(QUERIES)
                .<Definition>map(name -> new Definition.OfDropWithReaders(new Statement.DropWithReaders(name, 1)))
                .toList();
    }
}
