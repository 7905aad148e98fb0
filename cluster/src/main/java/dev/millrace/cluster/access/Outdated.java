package dev.millrace.cluster.access;

import dev.millrace.cluster.runtime.WorkQueue;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.engine.RegisteredQuery;
import dev.millrace.engine.time.Edition;
import dev.millrace.sql.plan.Aggregate;
import dev.millrace.sql.plan.AlarmRule;
import dev.millrace.sql.plan.OwnTime;
import dev.millrace.sql.plan.QueryPlan;
import dev.millrace.sql.planner.RoundedTimes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the queries whose stored plans keep a rule that a later release has corrected. No running query's plan can change, so only a new one follows it. */
public final class Outdated {
    public record Query(String name, String reason) {}

    /** The named query itself, or one of its subqueries. */
    private record Step(String name, RegisteredQuery registration) {}

    private final ClusterView view;
    private final Map<Long, OwnTime> ownTimes = new HashMap<>();
    private final Map<Long, Optional<String>> reasons = new HashMap<>();

    private Outdated(ClusterView view) {
        this.view = view;
    }

    /** Any older query may round a time, and there may be very many, so their plans are read on the queue. */
    static void find(ClusterView view, WorkQueue queue, Consumer<List<Query>> then) {
        Outdated search = new Outdated(view);
        List<Query> readers = search.amongReaders();
        List<Step> steps = new ArrayList<>();
        view.catalog().queries().stream()
                .filter(Outdated::isListed)
                .forEach(query -> search.addOlderSteps(query.name().written(), query, steps));
        queue.submit(() -> Stream.concat(readers.stream(), roundingTimes(steps)).toList(), then);
    }

    private static boolean isListed(QueryInfo query) {
        return !query.isDropped() && !query.name().isInternal();
    }

    private static Stream<Query> roundingTimes(List<Step> steps) {
        return steps.stream()
                .filter(step -> RoundedTimes.matterTo(step.registration().wholePlan()))
                .map(step -> new Query(step.name(), "it rounds a computed time to the millisecond before it uses it"))
                .distinct();
    }

    private void addOlderSteps(String name, QueryInfo query, List<Step> steps) {
        if (isOlder(query)) {
            steps.add(new Step(name, query.registration()));
        }
        if (view.catalog().isReader(query)) {
            inputsOf(query).stream()
                    .filter(input -> input.name().isInternal())
                    .forEach(input -> addOlderSteps(name, input, steps));
        }
    }

    private List<Query> amongReaders() {
        return view.derived().all().stream()
                .flatMap(stream -> view.catalog().queriesOn(stream.streamId()))
                .filter(Outdated::isListed)
                .flatMap(query ->
                        reasonFor(query).map(reason -> new Query(query.name().written(), reason)).stream())
                .distinct()
                .toList();
    }

    /** Its own, or a subquery's. */
    private Optional<String> reasonFor(QueryInfo query) {
        Optional<String> reason = reasons.get(query.id());
        if (reason == null) {
            reason = Optional.empty();
            for (QueryInfo input : isOlder(query) ? inputsOf(query) : olderSubqueriesOf(query)) {
                reason = reason.or(() -> reasonFor(query, input))
                        .or(() -> input.name().isInternal() ? reasonFor(input) : Optional.empty());
            }
            reasons.put(query.id(), reason);
        }
        return reason;
    }

    private boolean isOlder(QueryInfo query) {
        return query.registration().startsAt() < view.rulesChangedAt(Edition.EIGHTH);
    }

    /** Those that a replacement has gone on with. */
    private List<QueryInfo> olderSubqueriesOf(QueryInfo query) {
        return query.registration().takesOver()
                ? inputsOf(query).stream()
                        .filter(input -> input.name().isInternal() && isOlder(input))
                        .toList()
                : List.of();
    }

    private Optional<String> reasonFor(QueryInfo query, QueryInfo input) {
        QueryPlan plan = query.registration().wholePlan();
        if (input.registration().wholePlan() instanceof QueryPlan.Sequence sequence) {
            if (sequence.mayHaveUncheckedSteps()
                    && plan.source() instanceof QueryPlan.Windowed windows
                    && !windows.aggregates().isEmpty()) {
                return Optional.of("any INCREASE counts a step at a window's end in the next, and marks few falls");
            }
            return !view.catalog().isReader(input) && breaksTiesByStamp(plan)
                    ? Optional.of("MAX_BY and MIN_BY break a tie by the stamp, and not by the offset")
                    : Optional.empty();
        } else if (!ownTimeOf(input).goesByArrival()) {
            return Optional.empty();
        } else if (plan instanceof QueryPlan.Alarm alarm && alarm.rule() instanceof AlarmRule.OnRaised) {
            return Optional.of("it counts raised keys by arrival, so it can miss an outage in a backlog");
        }
        return query.sizeMs() > 1 && query.registration().startsAt() < view.rulesChangedAt(Edition.SEVENTH)
                ? Optional.of("its windows go by arrival, though their rows have a measured time")
                : Optional.empty();
    }

    private static boolean breaksTiesByStamp(QueryPlan plan) {
        return plan.source() instanceof QueryPlan.Windowed windows
                && windows.aggregates().stream()
                        .map(aggregate -> Aggregate.Ordered.of(aggregate.argument()))
                        .anyMatch(ordered -> ordered != null && ordered.offset() == null);
    }

    private OwnTime ownTimeOf(QueryInfo query) {
        OwnTime time = ownTimes.get(query.id());
        if (time == null) {
            time = OwnTime.of(
                    query.registration().wholePlan(),
                    view.catalog().stream(query.registration().streamId()).schema(),
                    () -> OwnTime.ofAll(inputsOf(query).stream().map(this::ownTimeOf)));
            ownTimes.put(query.id(), time);
        }
        return time;
    }

    private List<QueryInfo> inputsOf(QueryInfo query) {
        return view.derived().inputsOf(query, view.catalog());
    }
}
