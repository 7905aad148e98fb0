package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.ApplyPlan;
import dev.millrace.cluster.view.Backfill;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Footing;
import dev.millrace.engine.Engine;
import dev.millrace.engine.Lane;
import dev.millrace.engine.table.Joins;
import dev.millrace.engine.time.rules.Level10;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.Cadence;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Timing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns a request's statements into what the sequencer applies. */
final class Definitions {
    private final List<Definition> all = new ArrayList<>();
    private final IdentityHashMap<Schema, Integer> checksums = new IdentityHashMap<>();

    /** The derived streams that have been defined, with their subqueries, since anything could have dropped them. */
    private final Set<Name> derived = new HashSet<>();
    /** For each {@link Definition.OfBackfill}, in order. */
    private final List<BackfillStarts.Wish> backfills = new ArrayList<>();

    private final @Nullable ApplyPlan applied;

    private final boolean notesUnusedTables;
    private final int level;

    /** @param applied null unless the statements are those of an APPLY */
    Definitions(@Nullable ApplyPlan applied, int level) {
        notesUnusedTables = level >= Level10.UNUSED_TABLES_ARE_NOTED.edition().level();
        this.applied = applied;
        this.level = level;
    }

    /** For a new query, when the log is at this level. */
    static Lane laneOf(QueryPlan plan, int level) {
        return level >= Level10.SECONDS_END_WHERE_THEIR_WINDOWS_CLOSE.edition().level()
                ? Lane.cheapestFor(plan)
                : Lane.of(plan);
    }

    /** Gives what the statement has added. */
    List<Definition> take(Statement statement) {
        int before = all.size();
        add(statement);
        return all.subList(before, all.size());
    }

    List<Definition> all() {
        return all;
    }

    List<BackfillStarts.Wish> backfills() {
        return backfills;
    }

    /** The same definitions, where each backfill has its start. */
    List<Definition> startingAt(Map<BackfillStarts.Wish, Definition.OfBackfill> starts) {
        Iterator<BackfillStarts.Wish> wishes = backfills.iterator();
        return all.stream()
                .map(each -> each instanceof Definition.OfBackfill
                        ? Objects.requireNonNull(starts.get(wishes.next()))
                        : each)
                .toList();
    }

    private void add(Statement statement) {
        if (statement instanceof Statement.Guarded guarded) {
            int first = all.size();
            add(guarded.statement());
            all.add(first, new Definition.OfGuard(guarded.guard(), all.size() - first));
        } else if (statement instanceof Statement.CreateQuery query) {
            addQuery(query);
        } else {
            all.add(definitionOf(statement));
        }
        if (!(statement instanceof Statement.CreateQuery query) || query.replaces()) {
            derived.clear();
        }
    }

    private Definition definitionOf(Statement statement) {
        if (statement instanceof Statement.CreateStream stream) {
            return new Definition.OfStream(stream);
        } else if (statement instanceof Statement.AlterStream alter) {
            return new Definition.OfAlteration(alter);
        } else if (statement instanceof Statement.SetRetention set) {
            return new Definition.OfRetention(set);
        } else if (statement instanceof Statement.DropStream drop) {
            return new Definition.OfStreamDrop(drop);
        } else if (statement instanceof Statement.WriteRows write) {
            return new Definition.OfRows(
                    write.name(), write.line(), checksumOf(write.schema()), write.rows(), write.kept());
        } else if (statement instanceof Statement.ReplaceRows replace) {
            return new Definition.OfReplacement(replace);
        } else if (statement instanceof Statement.CountedCommit counted) {
            return new Definition.OfReplacement(counted.commit());
        } else if (statement instanceof Statement.RepeatQuery repeat) {
            return new Definition.OfRepeat(repeat);
        } else if (statement instanceof Statement.HandleAlarm handle) {
            return new Definition.OfAction(handle);
        } else if (statement instanceof Statement.CreateSink sink) {
            return new Definition.OfSink(sink);
        } else if (statement instanceof Statement.OrderSink order) {
            return new Definition.OfSinkOrder(order);
        } else if (statement instanceof Statement.Ownership ownership) {
            return new Definition.OfOwnership(ownership);
        } else if (statement instanceof Statement.Apply) {
            return new Definition.OfPlan(Objects.requireNonNull(applied));
        } else if (statement instanceof Statement.PurgeQuery purge) {
            return new Definition.OfPurge(purge);
        } else if (statement instanceof Statement.DropWithReaders drop) {
            return new Definition.OfDropWithReaders(drop);
        }
        return new Definition.OfDrop((Statement.DropQuery) statement);
    }

    private void addQuery(Statement.CreateQuery query) {
        if (query.derived() != null && derived.add(query.stream())) {
            query.derived().subqueries().forEach(this::addQuery);
            all.add(new Definition.OfDerived(
                    query.line(),
                    query.stream(),
                    query.schema(),
                    query.derived().derivation()));
        }
        for (Statement.JoinedTable table : query.tables()) {
            all.add(new Definition.OfJoin(query.line(), query.stream(), table.name(), checksumOf(table.schema())));
        }
        if (query.backfillMs() > 0) {
            boolean mayBeginUnseen = Backfill.mayBeginUnseen(
                    laneOf(query.plan(), level), Timing.of(query.plan()).watermark() != null);
            backfills.add(
                    new BackfillStarts.Wish(query.stream(), query.backfillMs(), mayBeginUnseen ? null : query.name()));
            all.add(new Definition.OfBackfill(0, -1, Footing.NONE));
        }
        QueryPlan plan = query.plan();
        all.add(new Definition.OfQuery(
                query.name(),
                query.line(),
                query.text(),
                query.stream(),
                checksumOf(query.schema()),
                laneOf(plan, level),
                Engine.partitionOf(plan, ClusterView.PARTITIONS),
                query.noted(table -> notesUnusedTables && !Joins.tablesOf(plan).contains(table))
                        .encode(),
                query.columnNames(),
                Cadence.of(plan).sizeMs(),
                Timing.of(plan).watermark() != null,
                query.retentionMs(),
                query.replaces()));
    }

    private int checksumOf(Schema schema) {
        return checksums.computeIfAbsent(schema, Definition::checksumOf);
    }
}
