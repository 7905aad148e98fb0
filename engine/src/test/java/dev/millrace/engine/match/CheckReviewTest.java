package dev.millrace.engine.match;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.sql.plan.Expr;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckReviewTest {
    private static final int FILTERS = 10_000;

    private final Residuals residuals = new Residuals();
    private final CheckReview review =
            new CheckReview(new Leads(new Implications(new Budget(new Dimensions()))), residuals);

    /** Each review reads every filter. */
    @Test
    void checksThatCostLittleMoreThanADimensionAreIndexedAfterFewReviews() {
        Expr check = new TestSchema("x DOUBLE, y DOUBLE").compile("x / y > 3");
        long use = 0;
        for (int id = 0; id < FILTERS; id++) {
            use = residuals.acquire(List.of(check), 0);
            review.add(new Written(new Term(id, 0, id), check, PredicateIndex.Shortcut.NONE), List.of(check), 0);
        }
        // The first rows find every filter, until the tree is split.
        Residual residual = residuals.get(Residuals.idOf(use));
        residual.testCount = 10L * FILTERS;
        int reviews = 0;
        for (List<Written> due = List.of(); due.isEmpty(); reviews++) {
            int rows = review.rowsLeft();
            residual.testCount += 3L * rows;
            due = review.onRows(rows);
        }
        assertThat(reviews).isLessThan(20);
    }
}
