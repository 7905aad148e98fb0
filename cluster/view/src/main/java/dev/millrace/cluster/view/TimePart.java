package dev.millrace.cluster.view;

import dev.millrace.engine.time.Gap;
import dev.millrace.engine.time.rules.Level5;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Each stream's watermark, holds and marks, and what has distorted the cluster's own time. */
final class TimePart implements ViewPart {
    private final ClusterView view;

    final Map<Integer, WatermarkTrail> trails = new TreeMap<>();
    final Int2ObjectMap<Spells> spells = new Int2ObjectOpenHashMap<>();
    private final Map<Integer, Long> completeFroms = new TreeMap<>();
    private final Set<Integer> perhapsOwed = new TreeSet<>();
    MissedRows missedRows = new MissedRows();

    @Nullable
    Gap lastDistortion;

    private Change.@Nullable Unsealed unsealed;

    TimePart(ClusterView view) {
        this.view = view;
    }

    @Override
    public void declare(Cases<Change> changes) {
        changes.on(Change.WatermarkMoved.class, moved -> {
            trails.computeIfAbsent(moved.streamId(), id -> new WatermarkTrail()).add(moved.time(), moved.watermark());
            missedRows.onMoved(moved);
        });
        changes.on(Change.QueryCreated.class, created -> missedRows.onCreated(created.query()));
        changes.on(Change.StampsUnbelieved.class, news -> missedRows.add(news));
        changes.on(Change.RowsMissed.class, missed -> missedRows.add(missed));
        changes.on(Change.Cut.class, cut -> missedRows.forgetOthers(view.catalog()));
        changes.on(Change.Unsealed.class, latest -> unsealed = latest);
        changes.on(Change.TimeSkipped.class, skipped -> noteDistortion(skipped.gap()));
        changes.on(Change.TimeBent.class, bent -> noteDistortion(bent.span()));
        changes.on(Change.FootingMoved.class, moved -> completeFroms.put(moved.streamId(), moved.completeFrom()));
        declareSpells(changes);
    }

    private void declareSpells(Cases<Change> changes) {
        changes.on(Change.WatermarkHeld.class, held -> spellsOf(held.streamId()).apply(held, view.spellsNeededFrom()));
        changes.on(
                Change.WindowsMarked.class,
                marked -> spellsOf(marked.streamId()).apply(marked, view));
        changes.on(
                Change.TimersMarked.class, marked -> spellsOf(marked.streamId()).apply(marked, view));
        changes.on(
                Change.RowsDelayed.class,
                delayed -> spellsOf(delayed.streamId()).apply(delayed));
        changes.on(
                Change.StampedOnArrival.class, rows -> spellsOf(rows.streamId()).apply(rows));
        changes.on(Change.RowOnTime.class, row -> spellsOf(row.streamId()).apply(row));
        changes.on(
                Change.LatenessChanged.class,
                changed -> spellsOf(changed.streamId()).apply(changed));
        changes.on(Change.HoldOwed.class, owed -> {
            spellsOf(owed.streamId()).apply(owed);
            perhapsOwed.add(owed.streamId());
        });
        changes.on(Change.MoveHeldBack.class, move -> spellsOf(move.streamId()).apply(move));
        changes.on(
                Change.DelaysLanded.class,
                landed -> spellsOf(landed.streamId()).apply(landed, view.spellsNeededFrom()));
        changes.on(Change.SpellsChanged.class, all -> LikeSpells.unpack(all).forEach(view::apply));
        changes.ignore(Change.ProducersBehind.class);
        changes.ignore(Change.StreamRecalled.class);
    }

    private Spells spellsOf(int streamId) {
        return spells.computeIfAbsent(streamId, id -> new Spells());
    }

    private void noteDistortion(Gap span) {
        if (view.follows(Level5.DISTORTIONS_OF_TIME_ARE_KEPT)) {
            lastDistortion = span;
        }
    }

    List<Integer> owedAHold() {
        perhapsOwed.removeIf(streamId -> view.spells(streamId).heldUntil() <= view.time());
        return List.copyOf(perhapsOwed);
    }

    long sealedThrough() {
        return unsealed != null && unsealed.time() == view.time() ? unsealed.sealedThrough() : view.time();
    }

    Footing footingOf(int streamId) {
        return new Footing(
                view.watermarks(streamId).at(view.time()),
                completeFroms.getOrDefault(streamId, 0L),
                missedRows.unbelievedIn(streamId));
    }

    /** Null if nothing has happened to the stream's time. */
    Change.@Nullable StreamRecalled recall(int streamId) {
        Gap lastDelay = view.spells(streamId).lastDelay();
        Change.WatermarkMoved lastMove = view.watermarks(streamId).lastMove(streamId);
        return lastDelay == null && lastMove == null ? null : new Change.StreamRecalled(streamId, lastDelay, lastMove);
    }

    void forget(int streamId) {
        completeFroms.remove(streamId);
        trails.remove(streamId);
        spells.remove(streamId);
    }

    @Override
    public void snapshot(List<Change> changes) {
        if (lastDistortion != null) {
            changes.add(new Change.TimeBent(lastDistortion));
        }
        if (sealedThrough() < view.time()) {
            changes.add(new Change.Unsealed(view.time(), sealedThrough()));
        }
        trails.forEach((streamId, trail) -> changes.addAll(trail.toChanges(streamId)));
        new TreeMap<>(spells).forEach((streamId, past) -> changes.addAll(past.toChanges(streamId)));
        changes.addAll(missedRows.toChanges());
        completeFroms.forEach((streamId, from) -> changes.add(new Change.FootingMoved(streamId, Footing.NONE, from)));
    }

    @Override
    public void clear() {
        trails.clear();
        spells.clear();
        completeFroms.clear();
        missedRows = new MissedRows();
        lastDistortion = null;
        unsealed = null;
    }
}
