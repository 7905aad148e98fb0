package dev.millrace.cluster.sinks;

import dev.millrace.cluster.delivery.ResultLine;
import dev.millrace.cluster.view.ClusterView;
import dev.millrace.cluster.view.QueryInfo;
import dev.millrace.cluster.view.Sink;
import dev.millrace.cluster.view.SinkMarks;
import dev.millrace.cluster.view.SinkPlaces;
import dev.millrace.cluster.view.SinkPosition;
import dev.millrace.cluster.view.SinkWatch;
import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of a sink's many alarms have something to send. It sends none of it: a line only puts its name in {@link Debt}, which stops
 * that name's mark until its branch has paid.
 */
final class Lookout {
    /** The marks that are this close to the newest are saved as one. */
    private static final long ABREAST_MS = 5_000;

    /** One name, in the first of its alarms that the sink has yet to finish. */
    static final class Watched {
        final Name name;
        final long life;
        /** While a scout has it and it owes nothing, the scout may know a later one. */
        long mark;

        @Nullable
        Debt debt;

        /** Null if only its branch can take it further, since its alarm has ended or its results are gone. */
        @Nullable
        Cohort cohort;

        Scouts.@Nullable Scout scout;

        private Watched(Name name, long life, long mark) {
            this.name = name;
            this.life = life;
            this.mark = mark;
        }

        long mark() {
            return scout == null || debt != null ? mark : Math.max(mark, scout.through());
        }
    }

    private final PatternAttempt whole;
    private final ClusterView view;
    private final SinkPlaces places;
    private final PatternNotices notices;
    private final Consumer<Name> onDebt;
    private final Scouts scouts;
    private final Map<String, Watched> byKey = new LinkedHashMap<>();

    /** As the view had it when this began. */
    private final SinkMarks firstMarks;

    private long newestQueryId;

    Lookout(PatternAttempt whole, PatternNotices notices, Consumer<Name> onDebt) {
        this.whole = whole;
        this.notices = notices;
        this.onDebt = onDebt;
        view = whole.context.view();
        places = whole.places;
        scouts = new Scouts(whole, this);
        SinkWatch begun = view.sinks().branchesOf(whole.sink).watch();
        firstMarks = new SinkMarks(begun, view.backdated());
        newestQueryId = begun.newestQueryId();
    }

    /** Call it for each name at the start, and whenever one's alarm is created, moved or ended. */
    void place(Name name) {
        view.catalog().rememberedLives(name).forEach(life -> newestQueryId = Math.max(newestQueryId, life.id()));
        Sink branch = places.of(name, SinkPlaces.NO_MARK);
        Watched known = byKey.get(name.key());
        if (known != null
                && (branch == null
                        || places.isFinished(branch)
                        || branch.position().life() != known.life)) {
            scouts.remove(known);
            byKey.remove(name.key());
        }
        if (branch == null || places.isFinished(branch)) {
            return;
        }
        QueryInfo life = branch.life(view.catalog()).orElse(null);
        Watched watched = byKey.computeIfAbsent(
                name.key(), key -> new Watched(name, branch.position().life(), firstMarks.of(branch, life)));
        Cohort cohort = life == null || branch.position().isOver() ? null : Cohort.of(life, view);
        if (cohort == null || cohort.hasEnded()) {
            leaveToBranch(watched, Debt.ofEnd(watched.life));
            return;
        } else if (branch.progress().parcel() != null) {
            owe(watched, Debt.ofWindow(watched.life, 0));
        }
        if (!cohort.equals(watched.cohort)) {
            scouts.remove(watched);
            scouts.add(watched, cohort);
        }
    }

    /** As it is to begin now. */
    @Nullable
    Sink branchOf(Name name) {
        Watched watched = byKey.get(name.key());
        return places.of(name, watched == null ? SinkPlaces.NO_MARK : watched.mark());
    }

    /** Null unless its alarm is running. */
    @Nullable
    Cohort cohortOf(Name name) {
        Watched watched = byKey.get(name.key());
        return watched == null ? null : watched.cohort;
    }

    /** Whether it still owes anything, by what the view has of its branch. */
    boolean owes(Name name) {
        Watched watched = byKey.get(name.key());
        if (watched == null || watched.debt == null) {
            return false;
        } else if (!isPaid(watched, watched.debt)) {
            return true;
        }
        watched.debt = null;
        if (watched.cohort == null) {
            watched.mark = Math.max(watched.mark, sentThrough(watched));
        }
        place(name);
        Watched next = byKey.get(name.key());
        return next != null && next.debt != null;
    }

    /** Whether a move to this position would pay what it owes. */
    boolean wouldBePaidBy(Name name, SinkPosition position) {
        Watched watched = byKey.get(name.key());
        return watched != null && watched.debt != null && watched.debt.isMetBy(position);
    }

    /** A line that concerns all of these. */
    void onLine(ResultLine line, List<Watched> concerned) {
        if (whole.sink.givesAlerts() && PatternNotices.isNotice(line)) {
            notices.add(line, concerned.stream().map(watched -> watched.name).toList());
            return;
        }
        for (Watched watched : concerned) {
            if (line instanceof ResultLine.Window window) {
                owe(watched, Debt.ofWindow(watched.life, window.end()));
            } else if (line instanceof ResultLine.Lost lost) {
                owe(watched, Debt.ofWindow(watched.life, lost.to()));
            } else if (line instanceof ResultLine.QueryNotice late) {
                owe(watched, Debt.ofLateNotice(watched.life, late.notice().at()));
            } else if (!(line instanceof ResultLine.StreamNotice shared)) {
                owe(watched, Debt.ofEnd(watched.life));
            } else if (!places.notesOf(watched.name)
                    .told()
                    .newsIn(shared.notice())
                    .isEmpty()) {
                owe(watched, Debt.ofAllBy(watched.life, view.time()));
            }
        }
    }

    /** No scout has it until it has paid. */
    void leaveToBranch(Watched watched, Debt debt) {
        scouts.remove(watched);
        watched.debt = watched.debt == null ? debt : watched.debt.and(debt);
        onDebt.accept(watched.name);
    }

    private void owe(Watched watched, Debt more) {
        if (watched.debt != null) {
            watched.debt = watched.debt.and(more);
        } else if (!isPaid(watched, more)) {
            watched.mark = watched.mark();
            watched.debt = more;
            onDebt.accept(watched.name);
        }
    }

    private boolean isPaid(Watched watched, Debt debt) {
        Sink branch = places.of(watched.name, watched.mark);
        return branch == null
                || places.isFinished(branch)
                || (branch.progress().parcel() == null
                        && !branch.position().isOver()
                        && debt.isMetBy(branch.position()));
    }

    private long sentThrough(Watched watched) {
        Sink.Progress saved = places.entryOf(watched.name).progress();
        return saved == null || saved.position().life() != watched.life
                ? 0
                : saved.position().logTime();
    }

    /** Call it once every name has been placed. False if it had no subscription to open. */
    boolean proceed() {
        return scouts.proceed();
    }

    /** For the log. Call it only once every name has been placed. */
    SinkWatch watch(Sink.@Nullable Failure outage) {
        long newest = byKey.isEmpty() ? view.time() : 0;
        for (Watched watched : byKey.values()) {
            if (watched.debt != null) {
                // An alarm that always has more to send would otherwise never move on.
                long seen =
                        watched.cohort == null ? Long.MAX_VALUE : watched.scout == null ? 0 : watched.scout.through();
                watched.mark = Math.max(watched.mark, Math.min(seen, sentThrough(watched)));
            }
            newest = Math.max(newest, watched.mark());
        }
        SinkWatch saved = view.sinks().branchesOf(whole.sink).watch();
        long least = Math.max(newest - ABREAST_MS, saved.mark());
        long usual = Math.max(least, newest);
        Map<Long, List<String>> behind = new TreeMap<>();
        for (Watched watched : byKey.values()) {
            if (watched.mark() < least) {
                behind.computeIfAbsent(watched.mark(), any -> new ArrayList<>()).add(watched.name.key());
            } else {
                usual = Math.min(usual, watched.mark());
            }
        }
        return new SinkWatch(
                newestQueryId,
                usual,
                behind.entrySet().stream()
                        .map(some -> new SinkWatch.Behind(some.getKey(), List.copyOf(some.getValue())))
                        .toList(),
                outage,
                saved.formers());
    }

    List<Name> names() {
        return byKey.values().stream().map(watched -> watched.name).toList();
    }

    int size() {
        return byKey.size();
    }

    void close() {
        scouts.close();
    }
}
