package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out where a sink is once it has been given another query, pattern or format. For each name that both definitions follow, it goes
 * on from where it was. It follows any other from now on.
 *
 * @param old as the view still has it
 * @param fresh the new definition, as a sink that is created now. The view's own time may still be that of the tick before
 */
record SinkSuccession(ClusterView view, Sink old, Sink fresh) {
    /** Earlier definitions beyond these are forgotten, once all that came in their time has been sent. */
    private static final int FORMERS_KEPT = 16;

    /** @param branches null unless it follows many alarms */
    record Heir(Sink sink, SinkNotes notes, @Nullable SinkBranches branches) {}

    /** Call it only if the two {@linkplain Sink#mayShareNamesWith may share names}. */
    Heir heir() {
        if (fresh.followsMany()) {
            return old.followsMany() ? manyAfterMany() : manyAfterOne();
        }
        return old.followsMany() ? oneAfterMany() : one(old, view.sinks().notesOf(old.name()));
    }

    private Heir oneAfterMany() {
        SinkPlaces places = new SinkPlaces(old, view);
        Name name = fresh.query();
        Sink saved = places.of(name, SinkPlaces.NO_MARK);
        Sink branch = saved == null
                ? null
                : places.of(
                        name,
                        new SinkMarks(view.sinks().branchesOf(old).watch(), view.backdated())
                                .of(saved, saved.life(view.catalog()).orElse(null)));
        return branch == null ? new Heir(fresh, SinkNotes.NONE, null) : one(branch, places.notesOf(name));
    }

    private Heir one(Sink from, SinkNotes notes) {
        Sink.Progress progress = carry(from);
        return new Heir(
                begunAt(from.createdAt(), from.shelvedAt(), progress.position(), progress.parcel()),
                carry(notes),
                null);
    }

    private Heir manyAfterOne() {
        SinkNotes notes = carry(view.sinks().notesOf(old.name()));
        SinkWatch watch = new SinkWatch(
                old.life(view.catalog()).map(QueryInfo::id).orElse(-1L),
                old.position().logTime(),
                List.of(),
                null,
                List.of());
        return many(
                watch,
                new SinkNotes(notes.told(), List.of(), null, List.of()),
                List.of(new SinkBranch(old.query(), old.shelvedAt(), carry(old), notes)));
    }

    private Heir manyAfterMany() {
        SinkPlaces places = new SinkPlaces(old, view);
        SinkBranches branches = view.sinks().branchesOf(old);
        List<SinkBranch> entries = new ArrayList<>();
        for (SinkBranch entry : branches.all()) {
            Sink.Progress saved = entry.progress();
            entries.add(new SinkBranch(
                    entry.alarm(),
                    entry.shelvedAt(),
                    saved == null ? null : carry(places.sinkOf(entry, saved, null)),
                    carry(entry.notes())));
        }
        return many(branches.watch(), view.sinks().notesOf(old.name()), entries);
    }

    private Heir many(SinkWatch watch, SinkNotes notes, List<SinkBranch> entries) {
        List<SinkWatch.Former> formers = new ArrayList<>(watch.formers());
        formers.removeIf(former -> former.followed().equals(old.query()));
        formers.add(new SinkWatch.Former(old.query(), fresh.createdAt()));
        long createdAt = old.createdAt();
        while (formers.size() > FORMERS_KEPT && formers.get(0).until() < watch.earliestMark()) {
            createdAt = formers.remove(0).until();
        }
        Sink sink = begunAt(
                createdAt, 0, SinkPosition.ofMarks(watch.earliestMark(), watch.mark(), fresh.createdAt()), null);
        SinkBranches branches = new SinkBranches(sink);
        branches.take(new Change.SinkWatched(
                sink.name(),
                new SinkWatch(
                        watch.newestQueryId(), watch.mark(), watch.behind(), watch.outage(), List.copyOf(formers)),
                List.of()));
        entries.stream()
                .filter(entry -> branches.pattern().matches(entry.alarm()))
                .forEach(branches::put);
        return new Heir(sink, notes, branches);
    }

    /** It counts as moved now, so that no move under the old definition is taken. */
    private Sink begunAt(long createdAt, long shelvedAt, SinkPosition position, @Nullable Parcel parcel) {
        return new Sink(
                fresh.name(),
                fresh.query(),
                fresh.target(),
                createdAt,
                old.paused(),
                shelvedAt,
                new Sink.Progress(fresh.createdAt(), position, parcel),
                null,
                old.turn());
    }

    /** A post that waits is cut again if the format has changed, and so is a window of which only a part was sent. */
    private Sink.Progress carry(Sink from) {
        Sink.Progress progress = from.progress();
        boolean takesOnlyAlarms = fresh.followsMany() || fresh.givesAlerts();
        boolean leavesLife = from.life(view.catalog())
                .filter(life -> takesOnlyAlarms && !life.registration().isAlarm())
                .isPresent();
        if (keepsFormat() && !leavesLife) {
            return progress;
        }
        SinkPosition position = progress.position().within(0, 0).refreshedAt(0, false);
        return new Sink.Progress(progress.movedAt(), leavesLife ? position.over() : position, null);
    }

    private SinkNotes carry(SinkNotes notes) {
        return keepsFormat() ? notes : new SinkNotes(notes.told(), List.of(), null, List.of());
    }

    private boolean keepsFormat() {
        return old.target().format() == fresh.target().format();
    }
}
