package dev.millrace.cluster.control;

import dev.millrace.cluster.runtime.PeerHealth;
import dev.millrace.cluster.ticks.NodeReport;
import dev.millrace.cluster.ticks.PartialSizes;
import dev.millrace.cluster.view.Change;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.Member;
import dev.millrace.cluster.view.RoutePlan;
import dev.millrace.cluster.view.ShardId;
import dev.millrace.cluster.view.Topology;
import dev.millrace.engine.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the reducers of each epoch's hands. The leader chooses for everybody, so folders cannot herd onto a node that merely
 * looked idle. A reducer keeps its seat while it keeps up, since its connections are open and its code is compiled.
 */
final class ReducerChoice {

    /** Reports must have had time to show what the last choice did. */
    private static final long SETTLES_IN_MS = 2000;

    private static final long SIZES_LAST_MS = 5 * PartialSizes.PERIOD_MS / 2;

    /** Each duty that results wait for at an epoch's end weighs as much as this much backlog. */
    private static final long DUTY_MS = 10;

    /** A home takes the storm, and finishes and deals its own partial just when a hand is to be merged. */
    private static final int DUTIES_OF_A_HOME = 2;

    /** One pause adds less than this to a node's delay. */
    private static final long STALLING_MS = 8;

    /** With these, shadows begin after about 3 s of stalls, and end about 10 s after the last. */
    private static final double NEWEST_WEIGHT = 0.05;

    private static final double MOSTLY_STALLING = 0.5;
    private static final double SELDOM_STALLING = 0.1;

    private record Told(PartialSizes sizes, long atTime) {}

    private final ClusterView view;
    private final Reports reports;
    private final HandCounts counts;
    private final Map<String, Told> toldByFolder = new TreeMap<>();
    private long chosenAt;

    /** Of the recent reviews, those that found a node far slower than most. */
    private double stallingShare;

    ReducerChoice(ClusterView view, Reports reports, boolean dealsEverything) {
        this.view = view;
        this.reports = reports;
        counts = new HandCounts(dealsEverything);
    }

    void onLeaderChanged() {
        counts.keepAllAt(view.time());
    }

    void add(String folder, PartialSizes sizes) {
        toldByFolder.put(folder, new Told(sizes, view.time()));
    }

    /** Call a few times a second, with the time of the tick that is being made. */
    void review(long time, Consumer<Change> make) {
        view.earlierReducers().dismiss(time, make);
        if (!view.routes().arePlanned()) {
            return;
        }
        RoutePlan current = view.routes().newest();
        List<Member> heard = view.topology().active().stream()
                .filter(member -> member.up()
                        && reports.silenceMs(member.address())
                                < 2 * view.topology().usualReportPeriodMs())
                .toList();
        toldByFolder.values().removeIf(told -> view.time() - told.atTime() > SIZES_LAST_MS);
        List<PartialSizes> sizes =
                toldByFolder.values().stream().map(Told::sizes).toList();
        stallingShare += NEWEST_WEIGHT * ((isAnyStalling(heard) ? 1 : 0) - stallingShare);
        HandCounts.Layout layout = counts.review(current, sizes, heard.size(), view.time());
        RoutePlan plan = heard.isEmpty()
                ? RoutePlan.DIRECT
                : new RoutePlan(
                        seat(current, layout.seats(), heard),
                        layout.ways(),
                        layout.hasShadows() && areShadowsWorthTheirCpu(current, heard.size()));
        if (!plan.equals(current)) {
            chosenAt = time;
            make.accept(new Change.RoutesChosen(time, plan));
        }
    }

    /** A single core is shared with the node's own work, so there they are worth it only while hosts keep stalling. */
    private boolean areShadowsWorthTheirCpu(RoutePlan current, int nodes) {
        return reports.median(view, NodeReport::cores) > 1
                || (nodes >= RoutePlan.LEAST_FOLDERS_FOR_SHADOWS
                        && stallingShare > (current.hasShadows() ? SELDOM_STALLING : MOSTLY_STALLING));
    }

    private boolean isAnyStalling(List<Member> members) {
        long[] delaysMs = members.stream()
                .mapToLong(reports::ownDelayMs)
                .filter(ms -> ms < Reports.COLD_MS)
                .sorted()
                .toArray();
        return delaysMs.length > 0 && delaysMs[delaysMs.length - 1] > 2 * delaysMs[delaysMs.length / 2] + STALLING_MS;
    }

    private List<Integer> seat(RoutePlan current, int hands, List<Member> heard) {
        Map<Integer, Long> delays = delaysOf(heard);
        List<Integer> earlier = current.memberIds().stream()
                .limit((long) hands * RoutePlan.COPIES)
                .toList();
        int[] seats = new int[view.members().size()];
        earlier.forEach(id -> seats[id]++);
        ToLongFunction<Member> delay = member -> delays.getOrDefault(member.id(), Long.MAX_VALUE);
        List<Integer> chosen = new ArrayList<>();
        for (int at = 0; at < hands * RoutePlan.COPIES; at++) {
            List<Integer> others = new ArrayList<>(chosen.subList(at - at % RoutePlan.COPIES, at));
            earlier.stream()
                    .skip(at + 1L)
                    .limit(RoutePlan.COPIES - 1L - others.size())
                    .forEach(others::add);
            List<String> racks =
                    others.stream().map(id -> view.member(id).rack()).toList();
            Member best = Collections.min(
                    heard,
                    Comparator.comparing((Member member) -> others.contains(member.id()))
                            .thenComparing(member -> delay.applyAsLong(member) >= Reports.COLD_MS)
                            .thenComparingInt(member -> seats[member.id()])
                            .thenComparing(member -> racks.contains(member.rack()))
                            .thenComparingLong(delay));
            Member sitting = at < earlier.size() ? view.member(earlier.get(at)) : null;
            boolean isOutdone = sitting != null
                    && view.time() - chosenAt >= SETTLES_IN_MS
                    && seats[best.id()] == 0
                    && delay.applyAsLong(sitting) > 2 * delay.applyAsLong(best) + PeerHealth.SLACK_MS;
            if (sitting != null && delays.containsKey(sitting.id()) && !isOutdone) {
                chosen.add(sitting.id());
            } else {
                seats[best.id()]++;
                chosen.add(best.id());
            }
        }
        return List.copyOf(chosen);
    }

    /** By id. A node that is degraded goes behind all that are not. */
    private Map<Integer, Long> delaysOf(List<Member> members) {
        Topology topology = view.topology();
        Set<String> primaries =
                ShardId.allOf(Lane.WHOLE_SECONDS).map(topology::primaryOf).collect(Collectors.toSet());
        Set<Member> firstHomes =
                topology.homes().stream().limit(Topology.FIRST_POOL).collect(Collectors.toSet());
        Map<Integer, Long> delays = new HashMap<>();
        for (Member member : members) {
            long duties = Stream.of(
                                    view.voters().contains(member.address()),
                                    topology.isRelay(member),
                                    topology.isOwner(member),
                                    primaries.contains(member.address()))
                            .filter(Boolean::booleanValue)
                            .count()
                    + (firstHomes.contains(member) ? DUTIES_OF_A_HOME : 0);
            long unfitMs = view.isDegraded(member) ? RoutePlan.LASTS_MS : 0;
            delays.put(member.id(), duties * DUTY_MS + reports.expectedDelayMs(member) + unfitMs);
        }
        return delays;
    }
}
