package dev.millrace.engine.fold;

import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The folds whose rows are found by sorting on one probe. Their programs lie in one array in the order of their ranges, so a sweep reads it
 * from end to end.
 *
 * <pre>
 * program  the fold's template and slot; where its expressions start, and its marks; where its states start and end; its steps
 * </pre>
 */
final class Lead {
    record Member(SweepPlan plan, SweepPlan.Address address) {}

    private static final int OWNER = 0;
    private static final int FACTS = 1;
    private static final int ENDS = 2;
    private static final int HEADER = 3;
    private static final long GONE = 1 << 8;
    private static final long CHANGING = 1 << 9;

    final Probe probe;
    final Set<Expr.Input> columns = new LinkedHashSet<>();
    final long[] programs;
    final Expr[] exprs;

    /** Its columns of the rows in hand. */
    final KeptRows tile;

    private final SweepTemplates templates;
    private final BitSet columnIndexes = new BitSet();

    /** For each range, in order of its least key: its two ends, and where its program starts. */
    private final long[] ranges;

    /** Takes the members' plans. */
    Lead(Probe probe, List<Member> members, SweepTemplates templates) {
        this.templates = templates;
        this.probe = probe;
        LongArrayList lows = new LongArrayList();
        LongArrayList highs = new LongArrayList();
        List<Member> owners = new ArrayList<>();
        for (Member member : members) {
            member.plan.lead = this;
            member.plan.address = member.address;
            member.plan.at = -1;
            long[] ends = member.address.ranges();
            for (int at = 0; at < ends.length; at += 2) {
                lows.add(ends[at]);
                highs.add(ends[at + 1]);
                owners.add(member);
            }
        }
        int[] order = IntStream.range(0, lows.size()).toArray();
        LongArrays.radixSortIndirect(order, lows.elements(), 0, order.length, true);
        LongArrayList words = new LongArrayList();
        List<Expr> allExprs = new ArrayList<>();
        ranges = new long[3 * order.length];
        for (int i = 0; i < order.length; i++) {
            Member member = owners.get(order[i]);
            if (member.plan.at < 0) {
                append(member, words, allExprs);
            }
            ranges[3 * i] = lows.getLong(order[i]);
            ranges[3 * i + 1] = highs.getLong(order[i]);
            ranges[3 * i + 2] = member.plan.at;
        }
        programs = words.toLongArray();
        exprs = allExprs.toArray(Expr[]::new);
        tile = new KeptRows(columns);
    }

    int rangeCount() {
        return ranges.length / 3;
    }

    /** Lists each range that has rows as its program, and the stretch of the order from one position up to another. They start in rising order. */
    void listStretches(KeyOrder order, IntArrayList into) {
        into.clear();
        int rank = 0;
        for (int at = 0; at < ranges.length && rank < order.rankCount(); at += 3) {
            rank = order.rankFrom(ranges[at], rank);
            int end = order.rankAbove(ranges[at + 1], rank);
            if (end > rank) {
                into.add((int) ranges[at + 2]);
                into.add(order.startOf(rank));
                into.add(order.startOf(end));
            }
        }
    }

    void drop(SweepPlan plan) {
        programs[plan.at + FACTS] |= GONE;
        templateOf(plan.at).folds.remove(slotOf(plan.at));
        plan.lead = null;
    }

    /** Marks a fold whose queries are not the same for all the rows in hand. */
    void setChanging(SweepPlan plan, boolean isChanging) {
        programs[plan.at + FACTS] = (programs[plan.at + FACTS] & ~CHANGING) | (isChanging ? CHANGING : 0);
    }

    boolean isGone(int program) {
        return (programs[program + FACTS] & GONE) != 0;
    }

    boolean isChanging(int program) {
        return (programs[program + FACTS] & CHANGING) != 0;
    }

    /** One of the {@link SweepTemplates}. */
    int templateIdOf(int program) {
        return (int) (programs[program + OWNER] >>> Integer.SIZE);
    }

    Template templateOf(int program) {
        return templates.get(templateIdOf(program));
    }

    SharedFold foldOf(int program) {
        return templateOf(program).folds.get(slotOf(program));
    }

    int slotOf(int program) {
        return (int) programs[program + OWNER];
    }

    /** Returns how many of the first so many of the steps' rows pass the program's tests. */
    int test(int program, StepRunner runner, int count) {
        runner.useExprs(exprs, (int) (programs[program + FACTS] >>> Integer.SIZE));
        return runner.test(programs, program + HEADER, statesOf(program), count);
    }

    /** Follows {@link #test}. */
    void add(int program, StepRunner runner, int count, GroupTable table) {
        runner.add(programs, statesOf(program), (int) programs[program + ENDS], count, table, slotOf(program));
    }

    private int statesOf(int program) {
        return (int) (programs[program + ENDS] >>> Integer.SIZE);
    }

    private void append(Member member, LongArrayList words, List<Expr> allExprs) {
        SweepPlan plan = member.plan;
        int settledAt = member.address.settledFrom();
        int left = member.address.settledTo() - settledAt;
        Template template = templates.of(plan.fold.template);
        plan.at = words.size();
        int first = plan.at + HEADER - left;
        words.add((long) template.id << Integer.SIZE | template.addSwept(plan));
        words.add((long) allExprs.size() << Integer.SIZE);
        words.add((long) (first + plan.keysAt) << Integer.SIZE | (first + plan.steps.length));
        words.addElements(words.size(), plan.steps, 0, settledAt);
        words.addElements(words.size(), plan.steps, settledAt + left, plan.steps.length - settledAt - left);
        Collections.addAll(allExprs, plan.exprs);
        for (Expr.Input column : plan.columns) {
            if (!columnIndexes.get(column.index())) {
                columnIndexes.set(column.index());
                columns.add(column);
            }
        }
    }
}
