package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.cluster.view.SinkWatch;
import dev.millrace.cluster.view.StatementResult;
import dev.millrace.engine.time.rules.Level8;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmPattern;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.SinkTarget;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sinks as they would be after a {@link Draft}'s statements so far. */
final class SinkDrafts {
    private final ClusterView view;
    private final QueryDrafts queries;
    private final Consumer<Draft.Step> steps;
    private final Map<String, Sink> byKey = new TreeMap<>();

    SinkDrafts(ClusterView view, QueryDrafts queries, Consumer<Draft.Step> steps) {
        this.view = view;
        this.queries = queries;
        this.steps = steps;
        view.sinks().all().forEach(sink -> byKey.put(sink.name().key(), sink));
    }

    StatementResult create(Statement.CreateSink create) {
        Sink existing = byKey.get(create.name().key());
        if (existing != null && create.ifAbsent()) {
            return resultOf(existing.name()).withNotice(Draft.EXISTS_ALREADY);
        }
        Sink sink = existing == null ? begin(create) : replace(existing, create);
        byKey.put(sink.name().key(), sink);
        if (byKey.size() > Limits.SINKS) {
            throw Draft.refusal(
                    ErrorCode.LIMIT_EXCEEDED, create.line(), "past the limit of " + Limits.SINKS + " sinks");
        } else if (sink.followsMany()
                && byKey.values().stream().filter(Sink::followsMany).count() > Limits.SINKS_OF_MANY_ALARMS) {
            throw Draft.refusal(
                    ErrorCode.LIMIT_EXCEEDED,
                    create.line(),
                    "past the limit of " + Limits.SINKS_OF_MANY_ALARMS + " sinks of many alarms");
        } else if (!sink.equals(existing)) {
            make(new Change.SinkDefined(sink));
        }
        if (sink.followsMany() && (existing == null || !existing.mayShareNamesWith(sink))) {
            make(new Change.SinkWatched(
                    sink.name(),
                    new SinkWatch(queries.newestId(), view.time(), List.of(), null, List.of()),
                    List.of()));
        }
        List<String> notices = new ArrayList<>();
        List<String> left =
                existing == null || existing.query().equals(sink.query()) ? List.of() : namesLeft(existing, sink);
        if (!left.isEmpty()) {
            notices.add("it no longer follows " + Name.someOf(left)
                    + ", and will not send what may still have waited from there");
        }
        if (sink.target().lacksSecret()) {
            notices.add("it sends nothing until CREATE OR REPLACE SINK gives it its secret");
        }
        return resultOf(sink.name()).withNotice(notices.isEmpty() ? null : String.join("; ", notices));
    }

    /** Those that the sink followed, and that its replacement does not. */
    private List<String> namesLeft(Sink existing, Sink replacement) {
        Stream<Name> followed = existing.followsMany()
                ? view.catalog()
                        .rememberedQueries()
                        .filter(query -> query.registration().isAlarm()
                                && !query.isDropped()
                                && !query.name().isInternal())
                        .map(QueryInfo::name)
                        .filter(Sink.namesIn(existing.query()))
                : Stream.of(existing.query());
        return followed.filter(Sink.namesIn(replacement.query()).negate())
                .map(Name::written)
                .distinct()
                .toList();
    }

    StatementResult order(Statement.OrderSink order) {
        Sink sink = byKey.get(order.name().key());
        boolean pauses = order.verb() == Statement.OrderSink.Verb.PAUSE;
        if (sink == null && order.ifPresent()) {
            return resultOf(order.name()).withNotice(Draft.DOES_NOT_EXIST);
        } else if (sink == null) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_SINK,
                    order.line(),
                    "no such sink: " + order.name().written());
        } else if (order.verb() == Statement.OrderSink.Verb.DROP) {
            byKey.remove(sink.name().key());
            make(new Change.SinkDropped(sink.name()));
        } else if (pauses != sink.paused()) {
            byKey.put(sink.name().key(), sink.withPaused(pauses));
            make(new Change.SinkPaused(sink.name(), pauses));
        }
        return resultOf(sink.name());
    }

    /** For whoever drops these queries. Null if no sink follows any. */
    @Nullable
    String noticeOfDrop(List<Name> dropped) {
        if (byKey.isEmpty()) {
            return null;
        }
        Set<String> keys = dropped.stream().map(Name::key).collect(Collectors.toSet());
        String names = byKey.values().stream()
                .filter(sink -> keys.contains(sink.query().key()))
                .map(sink -> sink.name().written())
                .collect(Collectors.joining(", "));
        return names.isEmpty() ? null : "these sinks now wait for a new query of the same name: " + names;
    }

    /** The view puts a replacement where the old one was, for each name that both follow. */
    private Sink replace(Sink existing, Statement.CreateSink given) {
        boolean keepsSecrets = view.follows(Level8.REPLACED_SINKS_KEEP_THEIR_SECRETS);
        Statement.CreateSink create = keepsSecrets
                ? new Statement.CreateSink(
                        given.name(),
                        given.line(),
                        given.query(),
                        given.target().withSecretsOf(existing.target()),
                        given.replaces(),
                        given.ifAbsent())
                : given;
        if (existing.isRepeatedBy(create)) {
            return existing;
        } else if (!create.replaces()) {
            throw Draft.refusal(
                    ErrorCode.NAME_IN_USE,
                    create.line(),
                    "sink " + create.name().written() + " already exists with another definition");
        } else if (keepsSecrets
                && create.target().lacksSecret()
                && !existing.target().lacksSecret()) {
            throw Draft.refusal(
                    ErrorCode.BAD_SQL,
                    create.line(),
                    "sink " + create.name().written() + " has no secret that " + SinkTarget.HIDDEN
                            + " could stand for at this address; write it out");
        }
        return existing.sendsTheSameAs(create)
                ? existing.withTarget(create.target())
                : begin(create).withPaused(existing.paused() && view.follows(Level8.REPLACED_SINKS_STAY_PAUSED));
    }

    private Sink begin(Statement.CreateSink create) {
        if (AlarmPattern.in(create.query()).isPresent()) {
            return begin(create, create.query(), SinkPosition.ofMarks(view.time(), view.time(), 0));
        }
        QueryInfo query = queries.live(create.query());
        String name = create.query().written();
        if (query == null || query.name().isInternal()) {
            throw Draft.refusal(
                    ErrorCode.UNKNOWN_QUERY,
                    create.line(),
                    "no such query or alarm: " + name
                            + (view.catalog().stream(create.query()) == null
                                    ? ""
                                    : "; a sink reads a stream through a query on it"));
        }
        Sink sink = begin(create, query.name(), SinkPosition.now(query, view));
        if (!sink.canFollow(query)) {
            throw Draft.refusal(
                    ErrorCode.BAD_SQL,
                    create.line(),
                    sink.givesAlerts()
                            ? "Alertmanager takes raises and clears, and " + name
                                    + " is no alarm; use CREATE ALARM, or format = 'json'"
                            : name + ": " + QueryPlan.Latest.GIVES_NO_RESULTS);
        }
        return sink;
    }

    private Sink begin(Statement.CreateSink create, Name followed, SinkPosition position) {
        Sink.Progress start = new Sink.Progress(view.time(), position, null);
        return new Sink(create.name(), followed, create.target(), view.time(), false, 0, start, null, byKey.size());
    }

    private void make(Change change) {
        steps.accept(new Draft.Step(change, ""));
    }

    private static StatementResult resultOf(Name sink) {
        return new StatementResult(sink.written(), null, null);
    }
}
