package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.cluster.view.StreamInfo;
import dev.millrace.engine.Lane;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks one request's statements against the catalog and each other, without changing anything. */
final class Draft {
    /** A change, and the statement that asks for it. */
    record Step(Change change, String text) {}

    private record Written<T>(T definition, String text) {}

    private final Catalog catalog;
    private final Registry registry;
    private final long time;
    private final Map<String, Written<StreamInfo>> newStreams = new HashMap<>();
    private final Map<String, Written<QueryInfo>> touchedQueries = new HashMap<>();
    private final List<Step> steps = new ArrayList<>();
    private final List<StatementResult> results = new ArrayList<>();
    private long nextQueryId;
    private int liveQueries;
    private int suspects;

    Draft(Catalog catalog, Registry registry, long time) {
        this.catalog = catalog;
        this.registry = registry;
        this.time = time;
        nextQueryId = registry.nextQueryId();
        liveQueries = catalog.liveQueryCount();
    }

    /** Throws {@link MillraceException} if the statement must be refused. */
    void add(Definition definition) {
        if (definition instanceof Definition.OfStream stream) {
            results.add(
                    new StatementResult(createStream(stream.statement()).name().written(), null, null));
        } else if (definition instanceof Definition.OfQuery query) {
            QueryInfo created = createQuery(query);
            results.add(new StatementResult(created.name().written(), created.startsAt(), null));
        } else {
            QueryInfo dropped = drop(((Definition.OfDrop) definition).statement());
            results.add(new StatementResult(dropped.name().written(), null, dropped.endsAt()));
        }
    }

    List<Step> steps() {
        return steps;
    }

    List<StatementResult> results() {
        return results;
    }

    private StreamInfo createStream(Statement.CreateStream create) {
        Written<StreamInfo> existing = stream(create.name());
        if (existing != null) {
            return repeated(
                    existing,
                    create.text(),
                    create.line(),
                    "stream " + create.name().written());
        }
        int id = catalog.streams().size() + newStreams.size();
        if (id >= Limits.STREAMS) {
            throw refusal(ErrorCode.LIMIT_EXCEEDED, create.line(), "past the limit of " + Limits.STREAMS + " streams");
        }
        StreamInfo stream = new StreamInfo(id, create.name(), create.schema(), time, create.retentionMs());
        newStreams.put(create.name().key(), new Written<>(stream, create.text()));
        steps.add(new Step(new Change.StreamCreated(stream), create.text()));
        return stream;
    }

    private QueryInfo createQuery(Definition.OfQuery create) {
        String what = "query " + create.name().written();
        Written<QueryInfo> existing = query(create.name());
        if (existing != null && !existing.definition().isDropped()) {
            return repeated(existing, create.text(), create.line(), what);
        }
        if (existing != null && existing.definition().startsAt() == time) {
            throw refusal(
                    ErrorCode.BAD_SQL, create.line(), what + " is created twice at once; send this in a later request");
        }
        Written<StreamInfo> stream = stream(create.stream());
        if (stream == null || Definition.checksumOf(stream.definition().schema()) != create.schemaChecksum()) {
            throw refusal(
                    ErrorCode.UNKNOWN_STREAM,
                    create.line(),
                    "no such stream: " + create.stream().written());
        }
        if (++liveQueries > Limits.QUERIES) {
            throw refusal(ErrorCode.LIMIT_EXCEEDED, create.line(), "past the limit of " + Limits.QUERIES + " queries");
        }
        RegisteredQuery registration = register(create, stream.definition().id());
        QueryInfo query = new QueryInfo(
                create.name(),
                registration,
                create.columnNames(),
                create.sizeMs(),
                create.retentionMs(),
                QueryInfo.NOT_DROPPED);
        touchedQueries.put(create.name().key(), new Written<>(query, create.text()));
        steps.add(new Step(new Change.QueryCreated(query), create.text()));
        return query;
    }

    private RegisteredQuery register(Definition.OfQuery create, int streamId) {
        RegisteredQuery usual = new RegisteredQuery(
                nextQueryId++, streamId, create.lane(), create.partition(), time, create.encodedPlan());
        if (!registry.heavy().suspects(usual)) {
            return usual;
        }
        Lane lane = create.lane().heavyTwin();
        int partition = (registry.heavy().emptiestShard(lane).partition() + suspects++) % ClusterView.PARTITIONS;
        return new RegisteredQuery(usual.id(), streamId, lane, partition, time, create.encodedPlan());
    }

    private QueryInfo drop(Statement.DropQuery drop) {
        Written<QueryInfo> existing = query(drop.name());
        if (existing == null) {
            throw refusal(
                    ErrorCode.UNKNOWN_QUERY,
                    drop.line(),
                    "no such query: " + drop.name().written());
        }
        if (existing.definition().isDropped()) {
            return existing.definition();
        }
        QueryInfo dropped = existing.definition().endingAt(time);
        liveQueries--;
        touchedQueries.put(drop.name().key(), new Written<>(dropped, ""));
        steps.add(new Step(new Change.QueryDropped(dropped.id(), dropped.shard(), time), ""));
        QueryInfo understudy = catalog.understudy(drop.name());
        if (understudy != null && understudy.startsAt() == dropped.startsAt()) {
            steps.add(new Step(new Change.QueryDropped(understudy.id(), understudy.shard(), time), ""));
        }
        return dropped;
    }

    private @Nullable Written<StreamInfo> stream(Name name) {
        StreamInfo stream = catalog.stream(name);
        return stream == null ? newStreams.get(name.key()) : new Written<>(stream, registry.streamText(stream.id()));
    }

    /** The newest query with this name. */
    private @Nullable Written<QueryInfo> query(Name name) {
        Written<QueryInfo> touched = touchedQueries.get(name.key());
        List<QueryInfo> lives = catalog.lives(name);
        if (touched != null || lives.isEmpty()) {
            return touched;
        }
        QueryInfo newest = lives.get(lives.size() - 1);
        return new Written<>(newest, newest.isDropped() ? "" : registry.queryText(newest.id()));
    }

    private static <T> T repeated(Written<T> existing, String text, int line, String what) {
        if (!existing.text().equals(text)) {
            throw refusal(ErrorCode.NAME_IN_USE, line, what + " already exists with another definition");
        }
        return existing.definition();
    }

    private static MillraceException refusal(ErrorCode code, int line, String cause) {
        return new MillraceException(code, "line " + line + ": " + cause);
    }
}
