package dev.millrace.engine.pattern;

import dev.millrace.engine.expression.Effort;
import dev.millrace.engine.expression.TextBlocks;
import dev.millrace.engine.match.MatchSink;
import dev.millrace.engine.match.PredicateIndex;
import dev.millrace.engine.match.Slots;
import dev.millrace.engine.match.Term;
import dev.millrace.engine.sharing.Exprs;
import dev.millrace.records.ColumnBatch;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds which rows may begin a match of which patterns. Where those are many, it uses the index that the mega graph has for filters. */
final class Openings {
    private static final int MOST_TESTED_IN_TURN = 8;

    /** Past this the patterns are tested in turn, where the work counts against the one that causes it. */
    private static final long MOST_SHARED_WORK_FOR_A_ROW = 512;

    /** Hears that a row may begin a match of the pattern in a slot. */
    interface Listener {
        void mayBegin(int row, int slot);
    }

    private static final class Member {
        int slot;

        @Nullable
        Term term;
    }

    /** For each column of the row, how often the openings read it. */
    final int[] uses;

    private final PatternWorkspace work;
    private final Map<Matcher, Member> members = new LinkedHashMap<>(2);
    private final Slots<Matcher> slots = new Slots<>();
    private @Nullable PredicateIndex index;

    Openings(int columnCount, PatternWorkspace work) {
        this.work = work;
        uses = new int[columnCount];
    }

    Set<Matcher> matchers() {
        return members.keySet();
    }

    Matcher inSlot(int slot) {
        return slots.get(slot);
    }

    void add(Matcher matcher) {
        Member member = new Member();
        member.slot = slots.add(matcher);
        members.put(matcher, member);
        Exprs.forEachInput(openingOf(matcher), column -> uses[column]++);
        if (index != null) {
            putInIndex(matcher, member);
        } else if (members.size() > MOST_TESTED_IN_TURN) {
            index = new PredicateIndex();
            members.forEach(this::putInIndex);
        }
    }

    void remove(Matcher matcher) {
        Member member = Objects.requireNonNull(members.remove(matcher));
        slots.remove(member.slot);
        Exprs.forEachInput(openingOf(matcher), column -> uses[column]--);
        if (index != null) {
            index.remove(Objects.requireNonNull(member.term));
        }
    }

    /** Tells of each pair once, in any order. Returns the work that no pattern has been charged for. */
    long find(ColumnBatch rows, Listener listener) {
        long began = work.shared.effort.work();
        if (index == null || !lookUp(index, rows, listener)) {
            members.forEach((matcher, member) -> matcher.attempt(() -> {
                int count =
                        work.evaluator.filter(openingOf(matcher), rows, work.everyRow, rows.rowCount(), work.passed);
                for (int i = 0; i < count; i++) {
                    listener.mayBegin(work.passed[i], member.slot);
                }
                work.effort.spend(count);
                matcher.addFaults(work.evaluator.takeFaults());
                return false;
            }));
        }
        return work.shared.effort.work() - began;
    }

    /** Returns false, having told nothing, if that is too much work. */
    private boolean lookUp(PredicateIndex all, ColumnBatch rows, Listener listener) {
        Effort effort = work.shared.effort;
        effort.allow(MOST_SHARED_WORK_FOR_A_ROW * ColumnBatch.MAX_ROWS, TextBlocks.BYTES, () -> false);
        LongArrayList pairs = new LongArrayList(0);
        all.match(rows, work.everyRow, rows.rowCount(), work.matching(), new MatchSink() {
            @Override
            public void matched(int template, int[] matchedRows, int[] matchedSlots, int count) {
                effort.add(count);
                for (int i = effort.isSpent() ? count : 0; i < count; i++) {
                    pairs.add(pair(matchedRows[i], matchedSlots[i]));
                }
            }

            @Override
            public void putOnLadder(int template, int slot, int looserSlot) {}

            @Override
            public void takeOffLadder(int template, int slot) {}

            @Override
            public void faulted(int template, int slot, long faults) {
                slots.get(slot).addFaults(faults);
            }
        });
        boolean isWhole = !effort.isSpent();
        work.shared.release();
        if (isWhole) {
            pairs.forEach((long pair) -> listener.mayBegin(rowOf(pair), (int) pair));
        }
        return isWhole;
    }

    /** Pairs sort by row. The slot is the low half. */
    static long pair(int row, int slot) {
        return ((long) row << Integer.SIZE) | slot;
    }

    static int rowOf(long pair) {
        return (int) (pair >>> Integer.SIZE);
    }

    private void putInIndex(Matcher matcher, Member member) {
        member.term =
                Objects.requireNonNull(index).add(openingOf(matcher), 0, member.slot, PredicateIndex.Shortcut.BY_KEY);
    }

    private static Expr openingOf(Matcher matcher) {
        return matcher.plan.pattern().opening();
    }
}
