package dev.millrace.cluster.view;

import dev.millrace.records.Condition.Derived.Mark;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Stretches of a derived stream's time whose rows may be wrong or missing, in order of their starts. */
public record Marks(List<Mark> all) {
    public static final Marks NONE = new Marks(List.of());

    /** Past this the last ones are joined, which marks more than it must. */
    private static final int MOST = 256;

    public Marks with(Mark added) {
        if (all.stream().anyMatch(mark -> covers(mark, added))) {
            return this;
        }
        List<Mark> marks = new ArrayList<>(all);
        marks.removeIf(mark -> covers(added, mark));
        marks.add(added);
        marks.sort(Comparator.comparingLong(Mark::from));
        if (marks.size() > MOST) {
            Mark last = marks.remove(MOST);
            Mark before = marks.remove(MOST - 1);
            marks.add(new Mark(before.from(), Math.max(before.to(), last.to()), before.lost() || last.lost()));
        }
        return new Marks(List.copyOf(marks));
    }

    /** The same, but as one with those of its kind that it overlaps. A mark that lasts long may be lengthened many times. */
    public Marks joining(Mark added) {
        return with(all.stream()
                .filter(mark -> mark.lost() == added.lost() && mark.from() < added.to() && added.from() < mark.to())
                .reduce(
                        added,
                        (one, other) -> new Mark(
                                Math.min(one.from(), other.from()), Math.max(one.to(), other.to()), added.lost())));
    }

    public Marks endingAfter(long time) {
        return new Marks(all.stream().filter(mark -> mark.to() > time).toList());
    }

    private static boolean covers(Mark outer, Mark inner) {
        return outer.from() <= inner.from() && outer.to() >= inner.to() && (outer.lost() || !inner.lost());
    }
}
