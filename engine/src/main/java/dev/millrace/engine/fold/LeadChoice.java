package dev.millrace.engine.fold;

import dev.millrace.engine.expression.Effort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tries plans on a sample of rows, and chooses which to sweep, by which lead. A fold goes to the address that has the fewest rows, unless the
 * index would be spared much of the work of testing those. A lead must save more than its sort costs. What is swept already stays on
 * easier terms, since moving it costs too.
 */
final class LeadChoice {
    private static final int MOST_PROBES = 32;
    private static final int MOST_LEADS = 6;
    private static final int MOST_TESTED = 32;

    /** For each row: copying it, sorting it by one lead, and gathering it. */
    static final long SORTING_WORK = 100;

    /** A few rows say nothing of a filter, so it may waste so much on a sample. */
    private static final long FORGIVEN_WORK = 200;

    /** For each row, so that a single block is swept in good time. The costliest folds are left out. */
    private static final long MOST_WORK = 20_000;

    private record Trial(Lead.Member member, long work, long gain) {}

    private final KeptRows sample;
    private final SweepRules rules;
    private final StepRunner runner;
    private final Effort effort;

    /** By the probes that may still lead. */
    private final Map<Probe, KeyOrder> orders = new HashMap<>();

    LeadChoice(KeptRows sample, Collection<Probe> probes, SweepRules rules, StepRunner runner, FoldWorkspace work) {
        this.sample = sample;
        this.rules = rules;
        this.runner = runner;
        effort = work.effort;
        runner.readFrom(sample.batch);
        probes.stream()
                .sorted(Comparator.comparingInt(probe -> -probe.uses))
                .limit(MOST_PROBES)
                .forEach(probe -> {
                    KeyOrder order = new KeyOrder();
                    probe.addKeys(sample.batch, work.everyRow, sample.count, 0, runner.evaluator, order);
                    order.sort();
                    orders.put(probe, order);
                });
    }

    Map<Probe, List<Lead.Member>> choose(Collection<SweepPlan> plans) {
        Map<Probe, List<Trial>> byProbe = new LinkedHashMap<>();
        tryAll(plans, byProbe);
        List<Probe> worthwhile = byProbe.keySet().stream()
                .filter(probe -> isWorthSorting(Objects.requireNonNull(byProbe.get(probe))))
                .sorted(Comparator.comparingLong(probe -> -gainOf(Objects.requireNonNull(byProbe.get(probe)))))
                .limit(MOST_LEADS)
                .toList();
        orders.keySet().retainAll(worthwhile);
        List<SweepPlan> displaced = new ArrayList<>();
        for (Probe probe : List.copyOf(byProbe.keySet())) {
            if (!worthwhile.contains(probe)) {
                Objects.requireNonNull(byProbe.remove(probe)).forEach(trial -> displaced.add(trial.member.plan()));
            }
        }
        tryAll(displaced, byProbe);

        List<Trial> trials = new ArrayList<>();
        byProbe.values().forEach(trials::addAll);
        long room = MOST_WORK * sample.count;
        if (trials.stream().mapToLong(Trial::work).sum() > room) {
            trials.sort(Comparator.comparingLong(Trial::work));
        }
        Map<Probe, List<Lead.Member>> chosen = new LinkedHashMap<>();
        for (Trial trial : trials) {
            room -= trial.work;
            if (room >= 0) {
                chosen.computeIfAbsent(trial.member.address().probe(), absent -> new ArrayList<>())
                        .add(trial.member);
            }
        }
        return chosen;
    }

    private void tryAll(Collection<SweepPlan> plans, Map<Probe, List<Trial>> into) {
        for (SweepPlan plan : plans) {
            Trial trial = plan.maySweep() && !effort.isSpent() ? tryOut(plan) : null;
            if (trial != null) {
                into.computeIfAbsent(trial.member.address().probe(), absent -> new ArrayList<>())
                        .add(trial);
            }
        }
    }

    private boolean isWorthSorting(List<Trial> trials) {
        boolean leads = trials.stream().anyMatch(trial -> trial.member.plan().lead != null);
        return gainOf(trials) > (leads ? SORTING_WORK / 2 : 2 * SORTING_WORK) * sample.count;
    }

    private static long gainOf(List<Trial> trials) {
        return trials.stream().mapToLong(Trial::gain).sum();
    }

    /** Null if it should stay in the index. */
    private @Nullable Trial tryOut(SweepPlan plan) {
        SweepPlan.Address best = null;
        int candidates = Integer.MAX_VALUE;
        for (SweepPlan.Address address : plan.addresses) {
            int count = candidates > 0 && address.ranges().length > 0 ? listRows(address, 0) : -1;
            if (count >= 0 && count < candidates) {
                best = address;
                candidates = count;
            }
        }
        if (best == null) {
            return null;
        }
        long testWork = 0;
        long matches = 0;
        if (candidates > 0) {
            int tested = Math.min(candidates, MOST_TESTED);
            listRows(best, tested);
            long before = effort.work();
            runner.useExprs(plan.exprs, 0);
            matches = (long) candidates * runner.test(plan.steps, 0, plan.keysAt, tested) / tested;
            testWork = candidates * (effort.work() - before) / tested;
            runner.evaluator.takeFaults();
        }
        long work = testWork + matches * StepRunner.WORK_OF_A_WORD * (plan.steps.length - plan.keysAt);
        long gain = matches * rules.gainOfAMatch() - testWork;
        boolean isWasteful = gain < -(plan.lead == null ? FORGIVEN_WORK : 8 * FORGIVEN_WORK);
        return isWasteful || work > Sweep.COSTLY_FOR_A_ROW * Math.max(sample.count, SweepRules.USUAL.sampleRows())
                ? null
                : new Trial(new Lead.Member(plan, best), work, plan.fold.template.isMixed ? gain : 0);
    }

    /** Returns how many rows are at the address, or -1 if its probe cannot lead. The first so many become the steps' rows. */
    private int listRows(SweepPlan.Address address, int wanted) {
        KeyOrder order = orders.get(address.probe());
        if (order == null) {
            return -1;
        }
        int count = 0;
        long[] ends = address.ranges();
        for (int at = 0, rank = 0; at < ends.length; at += 2) {
            rank = order.rankFrom(ends[at], rank);
            int from = order.startOf(rank);
            int length = order.startOf(order.rankAbove(ends[at + 1], rank)) - from;
            if (count < wanted) {
                System.arraycopy(order.rows(), from, runner.rows, count, Math.min(length, wanted - count));
            }
            count += length;
        }
        return count;
    }
}
