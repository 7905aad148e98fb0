package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.engine.time.WindowGrid;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One shard's {@link SharedTile}s. It puts like states of like windows together, counts their memory, and saves them. */
final class TilePool {
    /**
     * What the states that are put in one tile have in common.
     *
     * @param state the description of a layout with one state, or with none
     * @param grids those of a fold when it first had rows
     * @param isShared otherwise a tile has one slot
     */
    record Kind(Bytes state, Set<WindowGrid> grids, boolean isShared) {}

    private final GroupScratch scratch;

    private final LongConsumer onGrowth;
    private @Nullable SharedTile[] byNumber = {};
    private int numberCount;
    private final IntArrayList freeNumbers = new IntArrayList();
    private final Map<Kind, Set<SharedTile>> withRoom = new HashMap<>();
    private final Map<Bytes, CellLayout> layouts = new HashMap<>();

    /** While a checkpoint is being read: its tiles, those that have been taken up, and those that are made of an older release's folds. */
    private List<Bytes> saved = List.of();

    private final Map<Integer, SharedTile> restored = new HashMap<>();
    private final Map<SharedTile, HistoryBuilder> builders = new LinkedHashMap<>();

    /** The action hears by how many bytes they grow or shrink. */
    TilePool(GroupScratch scratch, LongConsumer onGrowth) {
        this.scratch = scratch;
        this.onGrowth = onGrowth;
    }

    SharedTile get(int number) {
        return Objects.requireNonNull(byNumber[number]);
    }

    /** In order of number, with no bytes for a number that is free. */
    void write(ByteWriter out) {
        for (int number = 0; number < numberCount; number++) {
            SharedTile tile = byNumber[number];
            if (tile == null) {
                out.putBytes(Bytes.EMPTY);
            } else {
                Sections.write(out, section -> SavedGroups.write(tile, section, scratch));
            }
        }
    }

    /** Comes before the folds are read. */
    void beginRestore(Bytes written) {
        saved = new ArrayList<>();
        for (ByteReader in = new ByteReader(written); in.remaining() > 0; ) {
            saved.add(in.getBytes());
        }
    }

    void endRestore() {
        List.copyOf(builders.keySet()).forEach(this::finishBuilding);
        saved = List.of();
        restored.clear();
    }

    boolean isEmpty() {
        return freeNumbers.size() == numberCount;
    }

    /** Follow it with {@link #onOwnersChanged}. */
    SharedTile withRoom(Kind kind, long seed) {
        Set<SharedTile> open = withRoom.get(kind);
        return open == null ? create(kind, seed) : open.iterator().next();
    }

    /** The tile with this place in the checkpoint. Follow it with {@link #onOwnersChanged}. */
    SharedTile restored(int number, Kind kind, long seed) {
        return restored.computeIfAbsent(number, absent -> {
            SharedTile tile = create(kind, seed);
            tile.read(saved.get(number), scratch);
            return tile;
        });
    }

    HistoryBuilder builderOf(SharedTile tile) {
        return builders.computeIfAbsent(tile, absent -> new HistoryBuilder(tile, scratch));
    }

    void finishBuilding(SharedTile tile) {
        HistoryBuilder builder = builders.remove(tile);
        if (builder != null) {
            builder.finish();
            recount(tile);
        }
    }

    void onOwnersChanged(SharedTile tile) {
        Set<SharedTile> open = withRoom.computeIfAbsent(tile.kind, absent -> new LinkedHashSet<>());
        if (tile.hasOwners() && !tile.isFull()) {
            open.add(tile);
        } else {
            open.remove(tile);
        }
        if (open.isEmpty()) {
            withRoom.remove(tile.kind);
        }
        if (!tile.hasOwners()) {
            byNumber[tile.number] = null;
            freeNumbers.add(tile.number);
        }
        recount(tile);
    }

    /** Follows anything that may have changed what the tile keeps. */
    void recount(SharedTile tile) {
        long growth = (tile.hasOwners() ? tile.retainedBytes() : 0) - tile.countedBytes;
        if (growth != 0) {
            tile.countedBytes += growth;
            onGrowth.accept(growth);
        }
    }

    private SharedTile create(Kind kind, long seed) {
        int number = freeNumbers.isEmpty() ? numberCount++ : freeNumbers.popInt();
        SharedTile tile =
                new SharedTile(number, kind, layouts.computeIfAbsent(kind.state, CellLayout::describedBy), seed);
        byNumber = ObjectArrays.grow(byNumber, numberCount);
        byNumber[number] = tile;
        return tile;
    }
}
