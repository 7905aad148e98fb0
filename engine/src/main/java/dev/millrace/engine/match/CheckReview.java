package dev.millrace.engine.match;

import dev.millrace.engine.sharing.Exprs;
import dev.millrace.sql.plan.Expr;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts how often the {@linkplain Leads checks} of filters are evaluated, and now and then names the filters that should be planned
 * again. A review comes sooner the more filters are new, so that wrong guesses can cost little before it.
 */
final class CheckReview {
    /** What may be evaluated needlessly before a review, which is several times what one costs. */
    private static final int MOST_UNREVIEWED = 1 << 18;

    private static final int FEWEST_ROWS = 16;
    private static final int MOST_ROWS = 1 << 20;

    /** A dimension costs one evaluation for each row. A family of checks may cost so many. */
    private static final int MOST_FOR_A_ROW = 2;

    /** About what planning one again costs, in evaluations. Until the tree has been split for them, filters find too many rows. */
    private static final int PRICE_OF_A_FILTER = 128;

    /** A lead is weak if it finds one row in so many. */
    private static final int ROWS_FOR_A_FIND = 32;

    private record Checked(Written written, int lead, int[] families) {}

    private final Leads leads;
    private final Residuals residuals;
    private final Map<Term, Checked> filters = new LinkedHashMap<>();

    /** By family, how far its evaluations are past what it may cost. */
    private final Int2LongOpenHashMap debts = new Int2LongOpenHashMap(0);

    private int newCount;
    private int rowsSeen;
    private int rowsWanted = MOST_ROWS;

    CheckReview(Leads leads, Residuals residuals) {
        this.leads = leads;
        this.residuals = residuals;
    }

    void add(Written written, List<Expr> checks, int lead) {
        filters.put(
                written.term(),
                new Checked(
                        written, lead, checks.stream().mapToInt(Exprs::familyOf).toArray()));
        newCount++;
        int rows = Math.max(FEWEST_ROWS, MOST_UNREVIEWED / newCount);
        if (rows < rowsWanted - rowsSeen) {
            rowsWanted = rowsSeen + rows;
        }
    }

    void remove(Term filter) {
        filters.remove(filter);
    }

    /** How many more may be matched before a review is due. */
    int rowsLeft() {
        return filters.isEmpty() ? Integer.MAX_VALUE : rowsWanted - rowsSeen;
    }

    /** Counts rows that have been matched, and gives the filters to plan again. */
    List<Written> onRows(int count) {
        rowsSeen += filters.isEmpty() ? 0 : count;
        if (rowsLeft() > 0) {
            return List.of();
        }
        long debtBefore = debts.values().longStream().sum();
        List<Written> wasteful = review();
        long debtForARow = (debts.values().longStream().sum() - debtBefore) / rowsSeen;
        long affordable = Math.max(FEWEST_ROWS, debtForARow > 0 ? MOST_UNREVIEWED / debtForARow : MOST_ROWS);
        rowsWanted = (int) Math.min(affordable, 8L * rowsSeen);
        rowsSeen = 0;
        newCount = 0;
        return wasteful;
    }

    private List<Written> review() {
        List<Written> wasteful = new ArrayList<>();
        Int2IntOpenHashMap filtersByFamily = new Int2IntOpenHashMap();
        for (Checked filter : filters.values()) {
            Term term = filter.written.term();
            long finds = 0;
            for (long chain : term.residuals) {
                finds += residuals.takeCount(chain);
            }
            if (finds * ROWS_FOR_A_FIND > rowsSeen && leads.hasBetterLead(filter.lead, term.conditions)) {
                wasteful.add(filter.written);
            }
            for (int family : filter.families) {
                filtersByFamily.addTo(family, 1);
            }
        }
        residuals.takeCounts(debts);
        debts.int2LongEntrySet().forEach(debt -> debt.setValue(debt.getLongValue() - (long) MOST_FOR_A_ROW * rowsSeen));
        debts.int2LongEntrySet()
                .removeIf(debt -> debt.getLongValue() <= 0 || !filtersByFamily.containsKey(debt.getIntKey()));
        IntSet due = new IntOpenHashSet(debts.keySet());
        due.removeIf((int family) -> debts.get(family) < (long) PRICE_OF_A_FILTER * filtersByFamily.get(family));
        if (!due.isEmpty()) {
            due.forEach(leads::index);
            filters.values().stream()
                    .filter(filter -> Arrays.stream(filter.families).anyMatch(due::contains))
                    .forEach(filter -> wasteful.add(filter.written));
        }
        return wasteful;
    }
}
