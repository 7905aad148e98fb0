package dev.millrace.cluster.sinks;

import dev.millrace.cluster.view.ClusterView;
import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides which branches of a sink run. Only so many can at once. Changes go before refreshes, and no cohort may take more places than it
 * leaves free, so those of a shard that is stuck keep no others out.
 */
final class Branches {
    private static final long PLACE_BYTES = 4 << 10;
    private static final int FEWEST_PLACES = 16;
    private static final int MOST_PLACES = 4_096;
    /** More would hold the loop for over a few milliseconds. */
    private static final int STARTS_A_TURN = 512;
    /** Refreshes that fall due together are spread out, so that a raise finds the sinks' queue short. */
    private static final int CHORES_A_REVIEW = 128;
    /** A branch that has run for so long gives way to those that wait. */
    private static final long TURN_MS = 5_000;
    /** For one that is at rest, with its tenure. */
    private static final long BRANCH_BYTES = 1_500;

    private record Alarm(long at, String key) {}

    /** A branch, with where it is. It is in at most one of a line, the running and the alarms. */
    private static final class Slot {
        final Branch branch;

        @Nullable
        Alarm alarm;

        /** While it waits in a line or runs. */
        @Nullable
        Cohort cohort;

        Slot(Branch branch) {
            this.branch = branch;
        }
    }

    private final PatternAttempt whole;
    private final ClusterView view;
    private final Tenure tenure;
    private final int places;
    /** Until then, a post of an earlier attempt may still fire a key. */
    private final long doubtsUntil;

    private final Map<String, Slot> byKey = new LinkedHashMap<>();
    private final NavigableSet<Alarm> alarms =
            new TreeSet<>(Comparator.comparingLong(Alarm::at).thenComparing(Alarm::key));
    private final Map<Cohort, Set<Slot>> urgent = new LinkedHashMap<>();
    private final Map<Cohort, Set<Slot>> chores = new LinkedHashMap<>();
    private final Set<Slot> running = new LinkedHashSet<>();
    private final Map<Cohort, Integer> runningCounts = new HashMap<>();
    private boolean isCalled;

    Branches(PatternAttempt whole, Tenure tenure, long doubtsUntil) {
        this.whole = whole;
        this.tenure = tenure;
        this.doubtsUntil = doubtsUntil;
        view = whole.context.view();
        places = (int) Math.max(
                FEWEST_PLACES, Math.min(MOST_PLACES, whole.context.memory().limitBytes() / PLACE_BYTES));
    }

    /** It has changes or an order to pass on. */
    void wake(Name name) {
        Slot slot = slotOf(name);
        if (running.contains(slot)) {
            slot.branch.isUrgent = true;
        } else if (!slot.branch.isUrgent) {
            unlist(slot);
            slot.branch.isUrgent = true;
            list(slot, view.time());
        }
        if (!isCalled) {
            isCalled = true;
            whole.after(0, this::startUrgent);
        }
    }

    /** Its next refresh, which is then due, resolves those of them that are not. */
    void onStrays(Name name, Strays found) {
        slotOf(name).branch.tenure.strays = found;
        remind(name);
    }

    /** It may have a chore sooner than it had. */
    void remind(Name name) {
        Slot slot = slotOf(name);
        if (slot.cohort == null && !slot.branch.isUrgent) {
            unlist(slot);
            plan(slot);
        }
    }

    boolean has(Name name) {
        return byKey.containsKey(name.key());
    }

    /** Call it often. */
    void proceed() {
        boolean isCrowded = !urgent.isEmpty() || !chores.isEmpty();
        for (Slot slot : List.copyOf(running)) {
            Branch branch = slot.branch;
            boolean givesWay = isCrowded
                    && view.time() - branch.startedAt() > TURN_MS
                    && !branch.isPosting()
                    && !hasPlaceFor(Objects.requireNonNull(slot.cohort), places / 2);
            if (givesWay) {
                branch.stop();
            }
            if (!branch.proceed()) {
                running.remove(slot);
                runningCounts.computeIfPresent(slot.cohort, (cohort, count) -> count == 1 ? null : count - 1);
                slot.cohort = null;
                plan(slot);
            }
        }
        while (!alarms.isEmpty() && alarms.first().at() <= view.time()) {
            Slot slot = Objects.requireNonNull(byKey.get(alarms.first().key()));
            unlist(slot);
            list(slot, view.time());
        }
        startUrgent();
        start(chores, places / 2, CHORES_A_REVIEW);
    }

    /** Each branch that may have an alert to keep firing has been refreshed since this time, or has had it for no longer. */
    long allRefreshedAt() {
        return byKey.values().stream()
                .mapToLong(slot -> slot.branch.refreshedAt())
                .reduce(view.time(), Math::min);
    }

    long heldBytes() {
        return BRANCH_BYTES * byKey.size() + PLACE_BYTES * running.size();
    }

    void close() {
        running.forEach(slot -> slot.branch.stop());
    }

    private Slot slotOf(Name name) {
        return byKey.computeIfAbsent(name.key(), key -> {
            Tenure own = tenure.ofBranch(name);
            own.hasNewDoubt |= view.time() < doubtsUntil;
            own.isQuiet = false;
            return new Slot(new Branch(whole, name, own));
        });
    }

    /** For one that is nowhere. If it has nothing more to do, it is forgotten. */
    private void plan(Slot slot) {
        Branch branch = slot.branch;
        // Asking may wake it, which must not list it twice.
        branch.isUrgent = true;
        branch.isUrgent = whole.lookout.owes(branch.name);
        long at = branch.isUrgent ? view.time() : branch.choreAt();
        if (at != Branch.NEVER || branch.isPosting()) {
            branch.tenure.charge(true);
            list(slot, at == Branch.NEVER ? view.time() : at);
        } else {
            byKey.remove(branch.name.key());
            tenure.forgetBranch(branch.name);
        }
    }

    private void list(Slot slot, long wantedAt) {
        long at = Math.max(wantedAt, slot.branch.readyAt());
        if (at > view.time()) {
            slot.alarm = new Alarm(at, slot.branch.name.key());
            alarms.add(slot.alarm);
        } else {
            slot.cohort = Objects.requireNonNullElse(whole.lookout.cohortOf(slot.branch.name), Cohort.NONE);
            linesOf(slot)
                    .computeIfAbsent(slot.cohort, any -> new LinkedHashSet<>())
                    .add(slot);
        }
    }

    private void unlist(Slot slot) {
        if (slot.alarm != null) {
            alarms.remove(slot.alarm);
        } else if (slot.cohort != null) {
            linesOf(slot)
                    .computeIfPresent(slot.cohort, (cohort, line) -> line.remove(slot) && line.isEmpty() ? null : line);
        }
        slot.alarm = null;
        slot.cohort = null;
    }

    private Map<Cohort, Set<Slot>> linesOf(Slot slot) {
        return slot.branch.isUrgent ? urgent : chores;
    }

    private void startUrgent() {
        isCalled = false;
        start(urgent, places, STARTS_A_TURN);
    }

    /** The cohorts take turns. */
    private void start(Map<Cohort, Set<Slot>> lines, int room, int most) {
        List<Slot> chosen = new ArrayList<>();
        int share = Math.max(1, most / Math.max(1, lines.size()));
        for (Cohort cohort : List.copyOf(lines.keySet())) {
            if (chosen.size() >= most) {
                break;
            }
            Set<Slot> line = Objects.requireNonNull(lines.remove(cohort));
            Iterator<Slot> next = line.iterator();
            for (int taken = 0; taken < share && next.hasNext() && hasPlaceFor(cohort, room); taken++) {
                Slot slot = next.next();
                next.remove();
                chosen.add(slot);
                running.add(slot);
                runningCounts.merge(cohort, 1, Integer::sum);
            }
            if (!line.isEmpty()) {
                lines.put(cohort, line);
            }
        }
        chosen.forEach(slot -> slot.branch.start());
    }

    private boolean hasPlaceFor(Cohort cohort, int room) {
        int free = (whole.context.memory().isFull() ? Math.min(room, FEWEST_PLACES) : room) - running.size();
        return runningCounts.getOrDefault(cohort, 0) < free;
    }
}
