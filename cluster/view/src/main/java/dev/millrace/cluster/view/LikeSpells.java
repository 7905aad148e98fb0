package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.Holds;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stall holds and marks most streams alike. The rules still judge each stream, and the tick then has one {@link Change.SpellsChanged} for
 * all that got the same change. Each stream's changes keep their order, and none passes a change of another kind.
 */
public final class LikeSpells {
    /** Stored by position. */
    public enum Kind {
        HELD,
        OWED,
        DELAYED,
        MARKED,
        LOST
    }

    /** A change without its stream. */
    public record Step(Kind kind, long from, long until) {
        public Change forStream(int streamId) {
            return switch (kind) {
                case HELD -> new Change.WatermarkHeld(streamId, new Holds.Hold(from, until));
                case OWED -> new Change.HoldOwed(streamId, until, false);
                case DELAYED -> new Change.RowsDelayed(streamId, new Gap(from, until));
                case MARKED -> new Change.WindowsMarked(streamId, from, until);
                case LOST -> new Change.WindowsLost(streamId, from, until);
            };
        }
    }

    private final List<Change> packed = new ArrayList<>();

    /** Since the last change of another kind: every stream's first change, then every second one, and so on. */
    private final List<Map<Step, IntList>> rounds = new ArrayList<>();

    private Int2IntOpenHashMap countsByStream = new Int2IntOpenHashMap(0);

    private LikeSpells() {}

    public static List<Change> pack(List<Change> changes) {
        if (changes.size() < 2) {
            return changes;
        }
        LikeSpells spells = new LikeSpells();
        changes.forEach(spells::add);
        spells.flush();
        return spells.packed;
    }

    /** Gives each stream its own changes again. */
    public static Stream<Change> unpack(Change change) {
        return change instanceof Change.SpellsChanged all
                ? all.streams().ids().mapToObj(all.step()::forStream)
                : Stream.of(change);
    }

    private void add(Change change) {
        Step step = stepOf(change);
        if (step == null) {
            flush();
            packed.add(change);
            return;
        }
        int streamId = ((Change.OfStream) change).streamId();
        int round = countsByStream.addTo(streamId, 1);
        if (round == rounds.size()) {
            rounds.add(new LinkedHashMap<>());
        }
        rounds.get(round).computeIfAbsent(step, unused -> new IntArrayList(1)).add(streamId);
    }

    private void flush() {
        if (rounds.isEmpty()) {
            return;
        }
        rounds.forEach(round -> round.forEach((step, streamIds) -> packed.add(
                streamIds.size() == 1
                        ? step.forStream(streamIds.getInt(0))
                        : new Change.SpellsChanged(step, StreamSet.of(streamIds.intStream())))));
        rounds.clear();
        countsByStream = new Int2IntOpenHashMap(0);
    }

    private static @Nullable Step stepOf(Change change) {
        if (change instanceof Change.WatermarkHeld held) {
            return new Step(Kind.HELD, held.hold().from(), held.hold().until());
        } else if (change instanceof Change.HoldOwed owed && !owed.isCut()) {
            return new Step(Kind.OWED, 0, owed.until());
        } else if (change instanceof Change.RowsDelayed delayed) {
            return new Step(Kind.DELAYED, delayed.span().from(), delayed.span().to());
        } else if (change instanceof Change.WindowsMarked marked) {
            return new Step(Kind.MARKED, marked.time(), marked.startsBefore());
        }
        return change instanceof Change.WindowsLost lost ? new Step(Kind.LOST, lost.time(), lost.startsBefore()) : null;
    }
}
