package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives each name under a sink of many alarms as the sink that it would have had to itself. */
public record SinkPlaces(Sink whole, ClusterView view) {
    /** Takes no name further than its last move. */
    public static final long NO_MARK = 0;

    public SinkBranch entryOf(Name alarm) {
        return view.sinks().branchesOf(whole).of(alarm);
    }

    /** Where its last move left it, or else where it begins, and then past the mark. Null if it has had no alarm in the sink's time. */
    public @Nullable Sink of(Name alarm, long mark) {
        SinkBranch entry = entryOf(alarm);
        Sink.Progress saved = entry.progress();
        if (saved == null) {
            return view.catalog().rememberedLives(alarm).stream()
                    .filter(life -> life.registration().isAlarm() && life.endsAt() > followedSince(alarm))
                    .findFirst()
                    .map(first -> sinkOf(
                            entry, new Sink.Progress(0, past(mark, first, SinkPosition.atStartOf(first)), null), null))
                    .orElse(null);
        }
        Sink asSaved = sinkOf(entry, saved, null);
        SinkPosition last = saved.position();
        if (saved.parcel() != null
                || (last.isOver() && Lives.forgottenAfter(alarm, last.life(), last.after(), view.catalog()) != null)) {
            return asSaved;
        }
        Optional<QueryInfo> life = last.isOver() ? nextAlarmOf(asSaved) : asSaved.life(view.catalog());
        return life.map(its -> past(mark, its, last.isOver() ? SinkPosition.atStartOf(its) : last))
                .map(position -> sinkOf(entry, new Sink.Progress(saved.movedAt(), position, null), null))
                .orElse(asSaved);
    }

    /** A refresh does not go on into the name's next alarm. */
    public SinkNotes notesOf(Name alarm) {
        SinkBranch entry = entryOf(alarm);
        return entry.progress() != null && entry.progress().position().isOver()
                ? entry.notes().withRefresh(null)
                : entry.notes();
    }

    public Sink sinkOf(SinkBranch entry, Sink.Progress progress, Sink.@Nullable Failure outage) {
        List<QueryInfo> lives = view.catalog().lives(entry.alarm());
        return new Sink(
                whole.name(),
                lives.isEmpty() ? entry.alarm() : lives.get(lives.size() - 1).name(),
                whole.target(),
                followedSince(entry.alarm()),
                whole.paused(),
                entry.shelvedAt(),
                progress,
                outage,
                whole.turn());
    }

    /** Whether it has told of its last alarm's end. */
    public boolean isFinished(Sink branch) {
        return branch.position().isOver()
                && branch.progress().parcel() == null
                && nextAlarmOf(branch).isEmpty();
    }

    private long followedSince(Name alarm) {
        return Math.max(whole.createdAt(), view.sinks().branchesOf(whole).unfollowedUntil(alarm));
    }

    private Optional<QueryInfo> nextAlarmOf(Sink branch) {
        return Lives.after(branch.query(), branch.position().life(), view.catalog()).stream()
                .filter(life -> life.registration().isAlarm())
                .findFirst();
    }

    public SinkPosition past(long mark, QueryInfo life, SinkPosition position) {
        long time = Math.min(mark, life.endsAt());
        return time <= life.givesAfter()
                ? position
                : position.past(life.clock().endAt(time, view))
                        .pastNotices(time)
                        .atLogTime(time);
    }
}
