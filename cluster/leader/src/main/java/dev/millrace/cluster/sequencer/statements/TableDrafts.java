package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.sequencer.statements.Draft.Step;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.cluster.view.TableInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The tables as they would be after a {@link Draft}'s statements so far. Each is also one of its streams. */
final class TableDrafts {
    private final ClusterView view;
    private final StreamDrafts streams;
    private final Consumer<Step> steps;
    private final Map<Integer, TableInfo> touched = new HashMap<>();
    private int count;

    TableDrafts(ClusterView view, StreamDrafts streams, Consumer<Step> steps) {
        this.view = view;
        this.streams = streams;
        this.steps = steps;
        count = view.catalog().tables().size();
    }

    /** Does nothing for a plain stream, or for a repeat. */
    void create(StreamInfo stream, int line) {
        if (stream.schema().isTable() && find(stream) == null) {
            if (++count > Limits.TABLES) {
                throw Draft.refusal(ErrorCode.LIMIT_EXCEEDED, line, "past the limit of " + Limits.TABLES + " tables");
            }
            put(TableInfo.created(stream.id(), view.tickIndex()));
        }
    }

    void join(Definition.OfJoin join) {
        TableInfo table =
                Objects.requireNonNull(find(streams.asPlanned(join.table(), join.schemaChecksum(), join.line())));
        int streamId = streams.live(join.stream(), join.line()).id();
        if (!table.joinedBy().contains(streamId)) {
            put(table.alsoJoinedBy(streamId));
        }
    }

    StatementResult write(Definition.OfRows write) {
        StreamInfo table = streams.asPlanned(write.table(), write.schemaChecksum(), write.line());
        steps.accept(new Step(new Change.RowsWritten(table.id(), write.rows(), write.kept()), ""));
        return new StatementResult(table.name().written(), view.time(), null).about(table);
    }

    /** The staged table then stays until the log is cut past its drop, like one that was joined. */
    void keepFor(StreamInfo staged, int tableId) {
        put(Objects.requireNonNull(find(staged)).alsoJoinedBy(tableId));
    }

    /** Does nothing for a plain stream. */
    void drop(StreamInfo stream) {
        TableInfo table = find(stream);
        if (table != null) {
            put(table.endingAt(view.time()));
        }
    }

    /** Whether a query reads this stream, or joins it as a table. */
    Predicate<RegisteredQuery> readerOf(StreamInfo stream) {
        TableInfo table = find(stream);
        return table == null
                ? query -> query.streamId() == stream.id()
                : query -> table.isJoinedBy(query, stream.name());
    }

    /** Those on which a query must be to be a {@linkplain #readerOf reader} of it. */
    List<Integer> streamsOfReaders(StreamInfo stream) {
        TableInfo table = find(stream);
        return table == null ? List.of(stream.id()) : table.joinedBy();
    }

    private @Nullable TableInfo find(StreamInfo stream) {
        return touched.containsKey(stream.id())
                ? touched.get(stream.id())
                : view.catalog().table(stream.id());
    }

    private void put(TableInfo table) {
        touched.put(table.id(), table);
        steps.accept(new Step(new Change.TableChanged(table), ""));
    }
}
