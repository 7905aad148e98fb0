package dev.millrace.engine.match;

import dev.millrace.sql.plan.Expr;
import dev.millrace.sql.plan.Operator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The terms of a bucket that has nothing to look up. Each takes a pass over the rows, but those with {@link Threshold}s of
 * one family are sorted by their constants, and see only the rows that pass for the lowest or the highest, half by half.
 */
final class Screen {
    /** Screening takes two passes, so fewer terms than this are simply tested. */
    private static final int FEWEST_SCREENED = 4;

    private record Member(int term, Threshold threshold) {}

    private final IntArrayList loners = new IntArrayList();
    private final Map<Expr, List<Member>> families = new LinkedHashMap<>();

    Screen(Bucket bucket, Terms terms) {
        for (int i = 0; i < bucket.size(); i++) {
            int term = bucket.term(i);
            Residual.Use residual = terms.all.get(term).residual;
            Threshold threshold = residual == null ? null : residual.threshold();
            if (threshold == null) {
                loners.add(term);
            } else {
                families.computeIfAbsent(threshold.family(), family -> new ArrayList<>())
                        .add(new Member(term, threshold));
            }
        }
        families.values()
                .forEach(members -> members.sort(
                        Comparator.comparingLong(member -> member.threshold().rank())));
    }

    void match(int[] rows, int count, Dispatcher out) {
        loners.forEach(term -> out.filter(term, rows, count));
        families.values().forEach(members -> match(members, rows, count, out));
    }

    private static void match(List<Member> members, int[] rows, int count, Dispatcher out) {
        if (members.size() < FEWEST_SCREENED) {
            members.forEach(member -> out.filter(member.term(), rows, count));
            return;
        }
        Expr eitherEnd = FilterSplitter.connect(
                Operator.OR,
                List.of(
                        members.get(0).threshold().comparison(),
                        members.get(members.size() - 1).threshold().comparison()));
        int[] near = out.mayPass(eitherEnd, rows, count);
        if (near.length > 0) {
            match(members.subList(0, members.size() / 2), near, near.length, out);
            match(members.subList(members.size() / 2, members.size()), near, near.length, out);
        }
    }
}
