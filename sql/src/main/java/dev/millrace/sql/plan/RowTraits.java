package dev.millrace.sql.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Why a key may have no row in a window of a query's results, or of a derived stream. A join and an alarm must know that. It is never stored,
 * since it follows from the plans.
 *
 * @param skipsWindows a join has left out windows that no other covers
 * @param sparseColumns those that a LEFT JOIN leaves NULL in some windows, since its right side has none that end there
 */
public record RowTraits(Rhythm rhythm, Screen screen, boolean skipsWindows, List<Integer> sparseColumns) {
    private RowTraits(Rhythm rhythm, Screen screen) {
        this(rhythm, screen, false, List.of());
    }

    /** Of results that have every key's row in each of these windows. */
    public static RowTraits plain(Cadence windows) {
        return new RowTraits(Rhythm.of(Rhythm.Kind.WINDOWS, windows, Rhythm.NO_STAMP), Screen.NONE);
    }

    /** Of a query's results, given those of its stream if that is derived. */
    public static RowTraits of(QueryPlan plan, @Nullable RowTraits read) {
        return new RowTraits(
                Rhythm.of(plan, read == null ? null : read.rhythm), Screen.of(plan, read == null ? null : read.screen));
    }

    /** Of a derived stream, given those of each of its inputs. */
    public static RowTraits of(Derivation derivation, List<RowTraits> inputs) {
        int first = Derivation.FIRST_BLOCK + 1;
        if (derivation.joins().isEmpty()) {
            Cadence grid = Cadence.ofUnion(
                    derivation.inputs().stream().map(Derivation.Input::cadence).toList());
            return new RowTraits(
                            Rhythm.ofUnion(
                                    inputs.stream().map(RowTraits::rhythm).toList(), grid),
                            Screen.ofUnion(
                                    inputs.stream().map(RowTraits::screen).toList()))
                    .from(first);
        }
        RowTraits joined = inputs.get(0).from(first);
        for (int input = 1; input < inputs.size(); input++) {
            first += derivation.inputs().get(input - 1).columnCount() + 1;
            RowTraits next = inputs.get(input).from(first);
            boolean isOuter = derivation.joins().get(input - 1).isOuter();
            Rhythm rhythm = joined.rhythm.joinedTo(next.rhythm, isOuter);
            List<Integer> sparse = new ArrayList<>(joined.rhythm.endsLike(rhythm) ? joined.sparseColumns : List.of());
            if (isOuter && !next.rhythm.endsWherever(rhythm)) {
                IntStream.range(first, first + derivation.inputs().get(input).columnCount())
                        .forEach(sparse::add);
            }
            joined = new RowTraits(
                    rhythm,
                    isOuter ? joined.screen : joined.screen.and(next.screen),
                    joined.skipsWindows || joined.rhythm.losesTimeBeside(next.rhythm),
                    sparse);
        }
        return joined;
    }

    /** The same, where the columns begin at this position. */
    private RowTraits from(int first) {
        return new RowTraits(
                rhythm.stampColumn() == Rhythm.NO_STAMP ? rhythm : rhythm.stampedIn(first + rhythm.stampColumn()),
                screen.from(first));
    }
}
