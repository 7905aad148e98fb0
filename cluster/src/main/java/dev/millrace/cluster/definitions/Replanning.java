package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.time.Edition;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import dev.millrace.records.Schema;
import dev.millrace.sql.SqlCompiler;
import dev.millrace.sql.Statement;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.Derivation;
import dev.millrace.sql.plan.JoinedValues;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.plan.Rhythm;
import dev.millrace.sql.plan.StoredPlan;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Plans running queries' texts again at the newest level, and compares. Make it on the loop; it may then be used on any one thread. */
final class Replanning {
    private static final String DIFFERS = "a later release has corrected a rule of its plan";

    /** Its basis changes whenever its plan does, or that of any query under it. */
    record Suspect(QueryInfo query, long basis) {}

    /** Of all the queries under a derived stream: whether any is older than the newest rules, and whether any has been replaced. */
    private record Footing(long basis, boolean hasOlder, boolean hasReplaced) {
        static final Footing NONE = new Footing(0, false, false);
    }

    private final Catalog catalog;
    private final Known known;
    private final long newestBeganAt;
    private final ToLongFunction<QueryInfo> creations;
    private final Map<String, QueryInfo> replacements = new HashMap<>();
    private final Map<Long, byte[]> replacedRules;
    private final Map<Integer, Footing> footings = new HashMap<>();

    Replanning(ClusterView view) {
        catalog = view.catalog();
        known = new Known(view, "again");
        newestBeganAt = view.rulesChangedAt(Edition.newest());
        creations = view.backdated().creations();
        replacedRules = catalog.replacedRules().newestPlans();
        catalog.understudies().stream()
                .filter(catalog::isNewestDefinition)
                .forEach(heir -> replacements.put(heir.name().key(), heir));
    }

    /** The running queries whose texts could mean something else now. A replacement keeps the windows and columns, so only an alarm can mind one. */
    List<Suspect> suspects() {
        return catalog.newestLives()
                .map(life -> replacements.getOrDefault(life.name().key(), life))
                .filter(query -> !query.name().isInternal() && known.isRunning(query))
                .filter(query -> isOlder(query)
                        || footingOf(query).hasOlder
                        || (footingOf(query).hasReplaced && query.registration().isAlarm()))
                .map(query -> new Suspect(query, basisOf(query)))
                .toList();
    }

    private boolean isOlder(QueryInfo query) {
        return creations.applyAsLong(query) <= newestBeganAt;
    }

    /** Null if the text would get the plan that the query has. */
    @Nullable
    String reasonFor(QueryInfo query, String text) {
        Statement again;
        try {
            again = SqlCompiler.compile(
                            text, streamsFor(query), name -> isOwn(name, query) ? null : known.results(name))
                    .get(0);
        } catch (MillraceException refusal) {
            return "it would now be refused: " + refusal.getMessage();
        }
        if (again instanceof Statement.CreateQuery planned && isPlanOf(query, planned, new HashSet<>())) {
            return null;
        }
        return isOlder(query)
                ? DIFFERS
                : "a query under it was replaced, or is from an earlier release, and it would now be planned otherwise";
    }

    private static boolean isOwn(Name name, QueryInfo query) {
        return name.key().equals(query.name().key());
    }

    /** As they were for it: without the columns that were added since, and any stream that has taken an input's name. */
    private Function<Name, @Nullable Schema> streamsFor(QueryInfo query) {
        Map<String, Schema> schemas = known.schemasUnder(query);
        Set<String> inputs = new HashSet<>();
        addInputs(query, inputs);
        return name -> inputs.contains(name.key()) ? null : schemas.getOrDefault(name.key(), known.stream(name));
    }

    private void addInputs(QueryInfo reader, Set<String> keys) {
        for (QueryInfo input : inputsOf(reader)) {
            if (keys.add(input.name().key()) && input.name().isInternal()) {
                addInputs(input, keys);
            }
        }
    }

    /** @param compared pairs of subqueries' names, which a WITH may repeat at each layer */
    private boolean isPlanOf(QueryInfo query, Statement.CreateQuery planned, Set<List<Name>> compared) {
        if (!compared.add(List.of(query.name(), planned.name()))) {
            return true;
        }
        Derivation running = known.derivationOf(query);
        Statement.Derived derived = planned.derived();
        if (!essenceOf(StoredPlan.decode(planOf(query)).plan()).equals(essenceOf(planned.plan()))) {
            return false;
        } else if (running == null || derived == null) {
            return running == null && derived == null;
        }
        List<Derivation.Input> inputs = derived.derivation().inputs();
        return running.joins().equals(derived.derivation().joins())
                && running.inputs().size() == inputs.size()
                && IntStream.range(0, inputs.size()).allMatch(at -> {
                    QueryInfo input = known.newestOf(running.inputs().get(at).query());
                    Name wanted = inputs.get(at).query();
                    return input == null
                            || derived.subqueries().stream()
                                    .filter(subquery -> subquery.name().equals(wanted))
                                    .findFirst()
                                    .map(subquery -> isPlanOf(input, subquery, compared))
                                    .orElse(isOwn(wanted, input));
                });
    }

    /** Without what the sequencer sets, the columns that only a hold needs, and a form of rule that makes no difference where there is neither a hold nor a stamp. */
    private static QueryPlan essenceOf(QueryPlan plan) {
        if (plan instanceof QueryPlan.Alarm alarm
                && alarm.rule() instanceof AlarmRule.OnRows rows
                && rows.stampColumn() == Rhythm.NO_STAMP
                && rows.conditions().raise().holdMs()
                                + rows.conditions().clear().holdMs()
                        == 0) {
            return new QueryPlan.Alarm(alarm.source(), rows.conditions());
        }
        if (plan instanceof QueryPlan.Alarm alarm) {
            return JoinedValues.withoutIdleColumns(alarm);
        }
        return plan instanceof QueryPlan.Sequence sequence ? sequence.joiningLate() : plan;
    }

    private byte[] planOf(QueryInfo query) {
        return replacedRules.getOrDefault(query.id(), query.registration().encodedPlan());
    }

    private long basisOf(QueryInfo query) {
        return mix(mix(footingOf(query).basis, query.id()), Arrays.hashCode(planOf(query)));
    }

    private Footing footingOf(QueryInfo reader) {
        int streamId = reader.registration().streamId();
        // The first entry ends a recursion through names that have been given to other queries meanwhile.
        if (footings.putIfAbsent(streamId, Footing.NONE) == null) {
            long basis = 0;
            boolean hasOlder = false;
            boolean hasReplaced = false;
            for (QueryInfo input : inputsOf(reader)) {
                basis = mix(basis, basisOf(input));
                hasOlder |= isOlder(input) || footingOf(input).hasOlder;
                hasReplaced |= input.registration().takesOver() || footingOf(input).hasReplaced;
            }
            footings.put(streamId, new Footing(basis, hasOlder, hasReplaced));
        }
        return Objects.requireNonNull(footings.get(streamId));
    }

    private List<QueryInfo> inputsOf(QueryInfo reader) {
        return Stream.ofNullable(known.derivationOf(reader))
                .flatMap(derivation -> derivation.inputs().stream())
                .flatMap(input -> Stream.ofNullable(known.newestOf(input.query())))
                .toList();
    }

    private static long mix(long hash, long value) {
        return (hash + value + 1) * 0x9E3779B97F4A7C15L;
    }
}
