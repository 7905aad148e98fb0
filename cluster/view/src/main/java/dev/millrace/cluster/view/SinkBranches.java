package dev.millrace.cluster.view;

import dev.millrace.records.Name;
import dev.millrace.records.Texts;
import dev.millrace.records.wire.Codec;
import dev.millrace.sql.plan.AlarmPattern;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the view has of a sink of many alarms, beside the {@link Sink}. */
public final class SinkBranches {
    private static final long BRANCH_BYTES = 300;
    private static final long NOTE_BYTES = 64;
    private static final long BEHIND_BYTES = 80;
    private static final long FORMER_BYTES = 2_000;

    private final Name sink;
    private final long createdAt;
    private final NamePattern pattern;
    private final Map<String, SinkBranch> byKey = new LinkedHashMap<>();
    private SinkWatch watch;
    /** The names that each of the watch's formers followed. */
    private List<Predicate<Name>> formerNames = List.of();

    private long branchBytes;

    SinkBranches(Sink sink) {
        this.sink = sink.name();
        createdAt = sink.createdAt();
        pattern = new NamePattern(AlarmPattern.in(sink.query()).orElseThrow().text());
        watch = new SinkWatch(-1, sink.createdAt(), List.of(), null, List.of());
    }

    public NamePattern pattern() {
        return pattern;
    }

    public SinkWatch watch() {
        return watch;
    }

    /** When it was last given another pattern or format, or else created. */
    public long definedAt() {
        return watch.formers().isEmpty()
                ? createdAt
                : watch.formers().get(formerNames.size() - 1).until();
    }

    /** When the last of its definitions that left this name out was replaced, or 0. */
    long unfollowedUntil(Name alarm) {
        for (int at = formerNames.size() - 1; at >= 0; at--) {
            if (!formerNames.get(at).test(alarm)) {
                return watch.formers().get(at).until();
            }
        }
        return 0;
    }

    public SinkBranch of(Name alarm) {
        SinkBranch known = byKey.get(alarm.key());
        return known != null ? known : SinkBranch.untouched(alarm);
    }

    public Collection<SinkBranch> all() {
        return Collections.unmodifiableCollection(byKey.values());
    }

    /** About what it takes of the heap. */
    long bytes() {
        return branchBytes
                + FORMER_BYTES * formerNames.size()
                + watch.behind().stream()
                        .mapToLong(some -> BEHIND_BYTES * some.keys().size())
                        .sum();
    }

    /** For the sequencer. It leaves out each move that is not from its branch's last. */
    void move(List<Submission.BranchMove> moves, boolean isPaused, long time, Consumer<Change> make) {
        Map<String, SinkBranch> moved = new LinkedHashMap<>();
        for (Submission.BranchMove move : moves) {
            SinkBranch branch = of(move.alarm());
            if (branch.movedAt() == move.movedAt() && (move.parcel() == null || !isPaused)) {
                moved.putIfAbsent(
                        move.alarm().key(),
                        new SinkBranch(
                                move.alarm(),
                                branch.shelvedAt(),
                                new Sink.Progress(time, move.position(), move.parcel()),
                                move.notes()));
            }
        }
        if (!moved.isEmpty()) {
            make.accept(new Change.BranchesMoved(sink, List.copyOf(moved.values())));
        }
    }

    void put(SinkBranch branch) {
        branchBytes += bytesOf(branch) - bytesOf(byKey.put(branch.alarm().key(), branch));
    }

    void take(Change.SinkWatched watched) {
        if (!watch.formers().equals(watched.watch().formers())) {
            formerNames = watched.watch().formers().stream()
                    .map(former -> Sink.namesIn(former.followed()))
                    .toList();
        }
        watch = watched.watch();
        watched.forgottenKeys().forEach(key -> branchBytes -= bytesOf(byKey.remove(key)));
    }

    void noteShelving(Name alarm, long time) {
        if (pattern.matches(alarm)) {
            SinkBranch branch = of(alarm);
            put(new SinkBranch(alarm, time, branch.progress(), branch.notes()));
        }
    }

    void snapshot(List<Change> changes) {
        changes.add(new Change.SinkWatched(sink, watch, List.of()));
        changes.add(new Change.BranchesMoved(sink, List.copyOf(byKey.values())));
    }

    private static long bytesOf(@Nullable SinkBranch branch) {
        if (branch == null) {
            return 0;
        }
        SinkNotes notes = branch.notes();
        Parcel parcel = branch.progress() == null ? null : branch.progress().parcel();
        return BRANCH_BYTES
                + Texts.heapBytes(branch.alarm().written())
                + NOTE_BYTES * (notes.doubts().size() + notes.told().all().size())
                + (parcel == null ? 0 : Codec.of(Parcel.class).sizeOf(parcel));
    }
}
