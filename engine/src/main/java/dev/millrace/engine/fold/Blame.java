package dev.millrace.engine.fold;

import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What each fold has cost, in one unit. */
final class Blame {
    record Share(SharedFold fold, long amount) {}

    private static final double DOMINANT_SHARE = 1.0 / 16;

    /** A plain total of every row costs less. It is a large share only where there is little else, and a fork would have to read its rows again. */
    private static final double CHEAP_FOR_A_ROW = 20;

    private final Object2LongLinkedOpenHashMap<SharedFold> amounts = new Object2LongLinkedOpenHashMap<>(0);

    /** The slot's fold may have been forgotten since its rows were taken. */
    void charge(Template template, int slot, long amount) {
        SharedFold fold = template.folds.find(slot);
        if (fold != null && amount > 0) {
            amounts.addTo(fold, amount);
        }
    }

    /** The costliest folds, first to last: as many as must go for the rest to cost no more than this. */
    List<Share> beyond(long tolerated) {
        // The first of a family has done the others' work, and the next would if it went.
        for (SharedFold first : List.copyOf(amounts.keySet())) {
            if (first.family != null && first.terms != null) {
                first.family.members.forEach(fold -> amounts.mergeLong(fold, amounts.getLong(first), Math::max));
            }
        }
        List<Share> shares = new ArrayList<>();
        amounts.forEach((fold, amount) -> shares.add(new Share(fold, amount)));
        shares.sort(Comparator.comparingLong(Share::amount).reversed());
        int count = shares.size();
        for (long rest = 0; count > 1 && rest + shares.get(count - 1).amount() <= tolerated; count--) {
            rest += shares.get(count - 1).amount();
        }
        return shares.subList(0, count);
    }

    /** Whether most of the work was that of folds which are each cheap. A row has cost so much in all. */
    boolean isBroad(double workForARow) {
        return 2 * totalBelow(leastCostly(workForARow)) > total();
    }

    /** The least amount of a fold that stands out: by its share of all the work, or by what it costs for each row that is read. */
    long leastCostly(double workForARow) {
        return (long) (total() * Math.min(DOMINANT_SHARE, WorkAllowance.COSTLY_FOR_A_ROW / workForARow));
    }

    /** The least amount of one that is also worth a fork. */
    long leastToLeave(double workForARow) {
        return Math.max(leastCostly(workForARow), (long) (total() * CHEAP_FOR_A_ROW / workForARow));
    }

    long totalBelow(long least) {
        return amounts.values().longStream().filter(amount -> amount < least).sum();
    }

    void forgetBelow(long least) {
        amounts.values().removeIf(amount -> amount < least);
    }

    long total() {
        return amounts.values().longStream().sum();
    }

    void clear() {
        if (!amounts.isEmpty()) {
            amounts.clear();
            amounts.trim();
        }
    }
}
