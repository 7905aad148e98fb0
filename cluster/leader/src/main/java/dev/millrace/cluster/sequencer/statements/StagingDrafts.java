package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Staging;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.sql.Statement;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;

/** Begins and ends the replacement of a table's rows, which gather in a {@linkplain Staging staged} table meanwhile. */
final class StagingDrafts {
    /** The rows are needed only until the table has been saved, which the cut waits for. */
    private static final long RETENTION_MS = 1_000;

    private final ClusterView view;
    private final StreamDrafts streams;
    private final TableDrafts tables;
    private final Consumer<Draft.Step> steps;

    StagingDrafts(ClusterView view, StreamDrafts streams, TableDrafts tables, Consumer<Draft.Step> steps) {
        this.view = view;
        this.streams = streams;
        this.tables = tables;
        this.steps = steps;
    }

    /** Gives up those whose writers seem to have died. */
    static void expire(ClusterView view, Consumer<Change> enact) {
        for (StreamInfo staged : liveIn(view.catalog())) {
            if (staged.createdAt() < view.running().before(view.time(), Limits.REPLACEMENT_MS)) {
                enact.accept(new Change.StreamDropped(staged.id()));
                enact.accept(new Change.TableChanged(
                        Objects.requireNonNull(view.catalog().table(staged.id()))
                                .endingAt(view.time())));
            }
        }
    }

    /** The statement is alone in its request. */
    StatementResult add(Statement.ReplaceRows statement) {
        StreamInfo table = streams.live(statement.name(), statement.line());
        if (!table.schema().isTable()) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_STREAM,
                    statement.line(),
                    "no such table: " + table.name().written());
        }
        Optional<StreamInfo> staged =
                stagedFor(table).filter(open -> open.name().written().equals(statement.staged()));
        return switch (statement.step()) {
            case BEGIN -> begin(table, statement.line());
            case COMMIT ->
                commit(
                        table,
                        staged.orElseThrow(() -> Draft.refusal(
                                ErrorCode.UNKNOWN_STREAM,
                                statement.line(),
                                "this replacement of " + table.name().written()
                                        + " has ended, has expired or has given way to another; nothing was applied")),
                        statement.line());
            case ROLLBACK -> {
                staged.ifPresent(this::drop);
                yield new StatementResult(table.name().written(), null, null)
                        .about(table)
                        .withNotice(staged.isPresent() ? null : "this replacement had ended already");
            }
        };
    }

    /** For a table that is dropped, or whose replacement begins again. */
    void giveUpFor(StreamInfo table) {
        stagedFor(table).ifPresent(this::drop);
    }

    private StatementResult begin(StreamInfo table, int line) {
        giveUpFor(table);
        StreamInfo staged = streams.create(new Statement.CreateStream(
                Staging.nameOf(table.id(), view.catalog().nextStreamId()),
                line,
                "",
                table.schema(),
                RETENTION_MS,
                table.priority()));
        tables.create(staged, line);
        return new StatementResult(staged.name().written(), null, null).about(staged);
    }

    private StatementResult commit(StreamInfo table, StreamInfo staged, int line) {
        if (view.follows(Level10.REPLACEMENTS_HEED_EVERY_LOSS)
                ? view.mayHaveLostRows(staged.id(), staged.createdAt())
                : view.losses().latestAt() >= staged.createdAt()) {
            throw Draft.refusal(
                    ErrorCode.DATA_LOST,
                    line,
                    "the cluster may have lost some of the new rows of "
                            + table.name().written() + "; nothing was applied, so begin the replacement again");
        }
        steps.accept(
                new Draft.Step(new Change.RowsReplaced(table.id(), staged.id(), view.nextOffset(staged.id())), ""));
        tables.keepFor(staged, table.id());
        drop(staged);
        return new StatementResult(table.name().written(), view.time(), null).about(table);
    }

    private void drop(StreamInfo staged) {
        streams.drop(staged);
        tables.drop(staged);
    }

    private Optional<StreamInfo> stagedFor(StreamInfo table) {
        return !table.schema().isTable()
                ? Optional.empty()
                : liveIn(view.catalog()).stream()
                        .filter(staged -> Staging.targetOf(staged) == table.id() && streams.has(staged.name()))
                        .findAny();
    }

    private static List<StreamInfo> liveIn(Catalog catalog) {
        return catalog.tables().stream()
                .map(table -> catalog.stream(table.id()))
                .filter(stream -> Staging.isStaged(stream) && catalog.isLive(stream))
                .toList();
    }
}
