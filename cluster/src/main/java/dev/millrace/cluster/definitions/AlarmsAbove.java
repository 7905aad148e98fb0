package dev.millrace.cluster.definitions;

import dev.millrace.cluster.definitions.Layers.Layer;
import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.ticks.Ticks;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.DerivedStream;
import dev.millrace.cluster.view.Premise;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.rules.Level9;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmFit;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.ResultSchema;
import dev.millrace.sql.plan.RowTraits;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request that would leave an alarm unable to clear or hold. The planner judges an alarm on the queries that are running. But one of
 * those may be replaced later, or have a replacement that has yet to take over. So this judges the newest definitions, as the request leaves them.
 * Those go with the request as its {@link Premise}, since another request may change them before its turn.
 */
final class AlarmsAbove {
    /** A name's newest definition before the request. */
    private record Standing(
            RegisteredQuery query,
            List<String> columnNames,
            @Nullable Derivation derivation) {
        Layer layer() {
            return new Layer(query.wholePlan(), derivation);
        }
    }

    private final Known known;

    /** By key, what the request leaves defined. */
    private final Map<String, Statement.CreateQuery> defined = new LinkedHashMap<>();

    private final List<Statement.CreateQuery> replacements = new ArrayList<>();
    private final Set<String> dropped = new HashSet<>();
    private final Set<String> cascaded = new HashSet<>();

    /** By key, the request's alarms on results, and then those above its replacements. Each has the line to blame. */
    private final Map<String, Blame> alarms = new LinkedHashMap<>();

    private record Blame(Name alarm, int line) {}

    /** By key, those alarms and all under them. */
    private final Map<String, Standing> standing = new HashMap<>();

    /** The names that an IF NOT EXISTS asked about, and whether each was live. */
    private final Map<Name, Boolean> asked = new LinkedHashMap<>();

    /** Of the request's alarms on results, whether or not they are to be created. */
    private boolean namesAlarm;

    private @Nullable Premise premise;

    /** Safe on any thread. */
    AlarmsAbove(List<Statement> statements, Known known) {
        this.known = known;
        statements.forEach(this::take);
    }

    private void take(Statement statement) {
        if (statement instanceof Statement.Guarded guarded) {
            namesAlarm |= isAlarmOnResults(guarded.statement());
            if (guarded.guard().mustExist()
                    || !guarded.guard().ofQuery()
                    || !exists(guarded.guard().name())) {
                take(guarded.statement());
            }
        } else if (statement instanceof Statement.CreateQuery query) {
            define(query);
        } else if (statement instanceof Statement.DropQuery drop) {
            defined.remove(drop.name().key());
            alarms.remove(drop.name().key());
            dropped.add(drop.name().key());
        } else if (statement instanceof Statement.DropWithReaders drop) {
            cascadeFrom(drop.name());
        } else if (statement instanceof Statement.DropStream drop && drop.cascade()) {
            cascadeFrom(drop.name());
        }
    }

    private boolean exists(Name name) {
        boolean isLive = asked.computeIfAbsent(name, unused -> isLive(known.newestOf(name)));
        return defined.containsKey(name.key()) || (isLive && !isDropped(name));
    }

    private static boolean isLive(@Nullable QueryInfo life) {
        return life != null && !life.isDropped();
    }

    private static boolean isAlarmOnResults(Statement statement) {
        return statement instanceof Statement.CreateQuery query
                && query.plan() instanceof QueryPlan.Alarm
                && query.derived() != null;
    }

    private boolean isDropped(Name name) {
        return dropped.contains(name.key()) || (!cascaded.isEmpty() && known.restsOnAny(name, cascaded));
    }

    private void cascadeFrom(Name name) {
        dropped.add(name.key());
        cascaded.add(name.key());
        List<String> gone = alarms.values().stream()
                .map(Blame::alarm)
                .filter(alarm -> restsOn(alarm, name, new HashSet<>()))
                .map(Name::key)
                .toList();
        gone.forEach(alarms::remove);
        gone.forEach(defined::remove);
        dropped.addAll(gone);
    }

    private boolean restsOn(Name reader, Name source, Set<String> searched) {
        Statement.CreateQuery query = defined.get(reader.key());
        if (query == null) {
            return known.restsOnAny(reader, Set.of(source.key()));
        }
        return searched.add(reader.key())
                && (Stream.concat(
                                        Stream.of(query.stream()),
                                        query.tables().stream().map(Statement.JoinedTable::name))
                                .anyMatch(read -> read.key().equals(source.key()))
                        || inputsOf(derivationOf(query))
                                .anyMatch(
                                        input -> input.key().equals(source.key()) || restsOn(input, source, searched)));
    }

    private void define(Statement.CreateQuery query) {
        if (query.derived() != null) {
            query.derived().subqueries().stream()
                    .filter(subquery -> !defined.containsKey(subquery.name().key()))
                    .forEach(this::define);
        }
        defined.put(query.name().key(), query);
        if (isAlarmOnResults(query)) {
            namesAlarm = true;
            alarms.put(query.name().key(), new Blame(query.name(), query.line()));
        } else if (query.replaces() && !(query.plan() instanceof QueryPlan.Alarm)) {
            replacements.add(query);
        }
    }

    boolean needsPremise() {
        return namesAlarm || !replacements.isEmpty();
    }

    /** Call it once the request has been judged. A voter of an earlier edition could not read a premise, so it then has none. */
    List<Definition> withPremise(List<Definition> definitions) {
        return premise == null
                ? definitions
                : Stream.concat(definitions.stream(), Stream.of(new Definition.OfPremise(premise)))
                        .toList();
    }

    /** Gives what to run on the loop. Another node may have created an alarm just before, so it asks a fresh view. */
    Runnable before(
            Runnable submit,
            Ticks ticks,
            boolean viewIsFresh,
            WorkQueue work,
            Consumer<MillraceException> refuse,
            Runnable compileAgain,
            Consumer<MillraceException> fail) {
        if (!needsPremise()) {
            return submit;
        }
        List<Name> replaced =
                replacements.stream().map(Statement.CreateQuery::name).toList();
        List<Name> read = Stream.concat(
                        asked.keySet().stream(),
                        defined.values().stream().flatMap(query -> inputsOf(derivationOf(query))))
                .distinct()
                .toList();
        Runnable judge = () -> {
            ClusterView view = ticks.view();
            premise = view.follows(Level9.REQUESTS_STATE_THEIR_PREMISE) ? Premise.of(replaced, read, view) : null;
            if (asked.entrySet().stream()
                    .anyMatch(was -> was.getValue() != isLive(Known.newestIn(view.catalog(), was.getKey())))) {
                compileAgain.run();
            } else if (gather(view)) {
                Contained.run(work, this::refusal, refusal -> refusal.ifPresentOrElse(refuse, submit), fail);
            } else {
                submit.run();
            }
        };
        return viewIsFresh ? judge : () -> ticks.answerAfterFreshTick(judge, fail);
    }

    /** Returns whether any alarm may rest on other definitions than the planner saw. */
    private boolean gather(ClusterView view) {
        if (replacements.isEmpty() && view.catalog().understudies().isEmpty() && known.hasQueriesOf(view)) {
            return false;
        }
        Set<Integer> streamIds = new HashSet<>();
        for (Statement.CreateQuery query : replacements) {
            Premise.findAlarmsAbove(query.name(), view, streamIds, alarm -> {
                if (!defined.containsKey(alarm.key())) {
                    alarms.put(alarm.key(), new Blame(alarm, query.line()));
                }
            });
        }
        Set<String> searched = new HashSet<>();
        Deque<Name> left = new ArrayDeque<>();
        alarms.values().forEach(blame -> left.add(blame.alarm));
        while (!left.isEmpty()) {
            Name name = left.remove();
            if (searched.add(name.key())) {
                Stream.of(addStanding(name, view), derivationOf(defined.get(name.key())))
                        .flatMap(AlarmsAbove::inputsOf)
                        .forEach(left::add);
            }
        }
        return !alarms.isEmpty();
    }

    private static Stream<Name> inputsOf(@Nullable Derivation derivation) {
        return derivation == null
                ? Stream.empty()
                : derivation.inputs().stream().map(Derivation.Input::query);
    }

    /** Gives its derivation, if it has one. */
    private @Nullable Derivation addStanding(Name name, ClusterView view) {
        QueryInfo newest = view.catalog().newestDefinition(name);
        if (newest == null) {
            return null;
        }
        DerivedStream read = view.derived().get(newest.registration().streamId());
        Derivation derivation = read == null ? null : read.plan();
        RegisteredQuery query = view.catalog().replacedRules().asOf(newest.registration(), Long.MAX_VALUE);
        standing.put(name.key(), new Standing(query, newest.columnNames(), derivation));
        return derivation;
    }

    /** Off the loop. An alarm that had such a fault already, as one of an earlier release may, keeps nobody from other edits. */
    private Optional<MillraceException> refusal() {
        Layers before = new Layers(this::layerBefore);
        Layers after = new Layers(this::layerAfter);
        for (Blame blame : alarms.values()) {
            Name alarm = blame.alarm;
            boolean isGone = !defined.containsKey(alarm.key()) && isDropped(alarm);
            String obstacle = isGone ? null : obstacleTo(layerAfter(alarm), after);
            if (obstacle != null && (isDropped(alarm) || obstacleTo(layerBefore(alarm), before) == null)) {
                return Optional.of(new MillraceException(
                        ErrorCode.BAD_SQL,
                        "line " + blame.line + ": a replacement would break alarm " + alarm.written() + ": "
                                + obstacle));
            }
        }
        return Optional.empty();
    }

    private static @Nullable String obstacleTo(@Nullable Layer layer, Layers layers) {
        RowTraits read = layer == null ? null : layers.traitsReadBy(layer);
        return read != null && layer != null && layer.plan() instanceof QueryPlan.Alarm alarm
                ? AlarmFit.obstacleTo(alarm, read)
                : null;
    }

    private @Nullable Layer layerBefore(Name name) {
        Standing old = standing.get(name.key());
        return old == null ? null : old.layer();
    }

    /** The sequencer refuses a replacement that gives its readers other columns or windows, and says so. */
    private @Nullable Layer layerAfter(Name name) {
        Statement.CreateQuery query = defined.get(name.key());
        Standing old = standing.get(name.key());
        if (query == null || (old != null && !isDropped(name) && !hasSameResults(old, query))) {
            return layerBefore(name);
        }
        return new Layer(query.plan(), derivationOf(query));
    }

    private static boolean hasSameResults(Standing old, Statement.CreateQuery query) {
        ResultSchema was = ResultSchema.of(old.query.storedPlan(), old.columnNames);
        ResultSchema is = ResultSchema.of(query.stored(), query.columnNames());
        return was.checksum() == is.checksum() && was.cadence().equals(is.cadence());
    }

    private static @Nullable Derivation derivationOf(Statement.@Nullable CreateQuery query) {
        return query == null || query.derived() == null ? null : query.derived().derivation();
    }
}
