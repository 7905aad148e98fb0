package dev.millrace.engine.match;

import dev.millrace.engine.aggregate.OrderedLongs;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The short way, for the commonest filters of one template: a column that equals a constant, a threshold, or both. One pass takes rows
 * straight to their slots. Thresholds under one constant form a ladder, on which a row costs one match.
 */
public final class KeyRoute {
    static final int NO_DIMENSION = -1;

    /** Bounds what it costs to add a rung. */
    private static final int MOST_RUNGS = 16_384;

    /** Stretches of one key are worth finding while they average so many rows, besides a few short ones. */
    private static final int LONG_STRETCH = 32;

    private static final int SHORT_STRETCHES = 3;

    /** @param flip all ones if the thresholds are upper bounds, which the complement turns into lower ones */
    record Shape(int template, int keyed, int bounded, long flip) {}

    /** @param bound the least value that passes, once flipped */
    record Place(Shape shape, long key, long bound, int slot) {
        /** Null unless that is all there is to the box. */
        static @Nullable Place of(long[] box, Dimensions dimensions, int template, int slot) {
            int keyed = NO_DIMENSION;
            int bounded = NO_DIMENSION;
            long key = 0;
            long bound = 0;
            long flip = 0;
            for (int at = 0; at < box.length; at = Box.next(box, at)) {
                Dimension dimension = dimensions.get(Box.dimension(box, at));
                long low = box[at + 1];
                long high = box[at + 2];
                if (dimension.hasParts || Box.pairCount(box, at) > 1 || low < Keys.LOWEST) {
                    return null;
                } else if (low == high && keyed == NO_DIMENSION) {
                    keyed = dimension.id;
                    key = low;
                } else if ((low == Keys.LOWEST || high == Keys.HIGHEST) && bounded == NO_DIMENSION) {
                    bounded = dimension.id;
                    flip = high == Keys.HIGHEST ? 0 : -1;
                    bound = high == Keys.HIGHEST ? low : ~high;
                } else {
                    return null;
                }
            }
            return box.length == 0 ? null : new Place(new Shape(template, keyed, bounded, flip), key, bound, slot);
        }
    }

    final Shape shape;

    /** To slots, or to ladders if there are thresholds. */
    private final LongTable targets = new LongTable();

    /** Each is its number of rungs, and then their bounds and slots, loosest first. */
    private long[][] ladders = {};

    /** For the ladders that have had a stretch of rows since they last changed. */
    private final Int2ObjectOpenHashMap<RungGuide> guides = new Int2ObjectOpenHashMap<>(0);

    private final IntArrayList freeLadders = new IntArrayList();
    private int ladderLimit;
    private boolean isClosed;
    private final BitSet changedLadders = new BitSet();

    KeyRoute(Shape shape) {
        this.shape = shape;
    }

    public int template() {
        return shape.template;
    }

    public int keyCount() {
        return targets.size();
    }

    /** It takes no new filter while it has yet to see rows that the tree has seen, since one may be planned again between blocks. */
    public void setClosed(boolean closed) {
        isClosed = closed;
    }

    /** Returns false if there is no room for it. */
    boolean add(Place place) {
        if (isClosed) {
            return false;
        }
        int target = targets.get(place.key);
        if (shape.bounded == NO_DIMENSION) {
            if (target == LongTable.ABSENT) {
                targets.put(place.key, place.slot);
            }
            return target == LongTable.ABSENT;
        } else if (target == LongTable.ABSENT) {
            target = freeLadders.isEmpty() ? ladderLimit++ : freeLadders.popInt();
            ladders = ObjectArrays.grow(ladders, ladderLimit);
            ladders[target] = new long[3];
            targets.put(place.key, target);
        }
        int size = (int) ladders[target][0];
        if (size == MOST_RUNGS) {
            return false;
        }
        long[] ladder = LongArrays.grow(ladders[target], 2 * size + 3);
        int at = 1 + 2 * rungsPassed(ladder, place.bound);
        System.arraycopy(ladder, at, ladder, at + 2, 1 + 2 * size - at);
        ladder[at] = place.bound;
        ladder[at + 1] = place.slot;
        ladder[0]++;
        ladders[target] = ladder;
        changedLadders.set(target);
        guides.remove(target);
        return true;
    }

    /** Returns whether any filter is left. */
    boolean remove(Place place) {
        int target = targets.get(place.key);
        if (shape.bounded != NO_DIMENSION) {
            long[] ladder = ladders[target];
            int at = 2 * rungsPassed(ladder, place.bound) - 1;
            while (ladder[at + 1] != place.slot) {
                at -= 2;
            }
            System.arraycopy(ladder, at + 2, ladder, at, 2 * (int) --ladder[0] + 1 - at);
            changedLadders.set(target, ladder[0] > 0);
            guides.remove(target);
            if (ladder[0] > 0) {
                return true;
            }
            freeLadders.add(target);
        }
        targets.remove(place.key);
        return !targets.isEmpty();
    }

    void match(int[] rows, int count, MatchWorkspace work, MatchSink.Matches sink) {

        Pairs found = work.delivered;
        found.count = 0;
        if (shape.keyed == NO_DIMENSION) {
            matchAll(targets.get(0), rows, 0, count, work.block, found);
        } else if (!matchStretches(work.block.keys(shape.keyed), rows, count, work, found)) {
            targets.select(work.block.keys(shape.keyed), rows, count, found);
            if (shape.bounded != NO_DIMENSION && found.count > 0) {
                climb(work.block.keys(shape.bounded), found);
            }
        }
        if (found.count > 0) {
            sink.matched(shape.template, found.rows, found.ids, found.count);
        }
    }

    /** A request often comes from one tenant or region, so rows come in long stretches of one key. Returns false if these do not. */
    private boolean matchStretches(long[] keys, int[] rows, int count, MatchWorkspace work, Pairs found) {
        if (count == 0 || rows[count - 1] != count - 1) {
            return false;
        }
        int[] ends = work.positions;
        int stretches = 0;
        for (int from = 0; from < count; from = ends[stretches++]) {
            if (stretches > Math.min(count / LONG_STRETCH, SHORT_STRETCHES + from / LONG_STRETCH)) {
                return false;
            }
            int alike = Arrays.mismatch(keys, from, count - 1, keys, from + 1, count);
            ends[stretches] = alike < 0 ? count : from + alike + 1;
        }
        for (int stretch = 0, from = 0; stretch < stretches; from = ends[stretch++]) {
            matchAll(targets.get(keys[from]), rows, from, ends[stretch], work.block, found);
        }
        return true;
    }

    /** Adds the matches of {@code rows[from]} up to {@code rows[to]}, which all have one key. */
    private void matchAll(int target, int[] rows, int from, int to, BlockKeys block, Pairs found) {
        if (target != LongTable.ABSENT && shape.bounded == NO_DIMENSION) {
            System.arraycopy(rows, from, found.rows, found.count, to - from);
            Arrays.fill(found.ids, found.count, found.count + to - from, target);
            found.count += to - from;
        } else if (target != LongTable.ABSENT) {
            RungGuide guide = guides.get(target);
            if (guide == null) {
                guide = new RungGuide(ladders[target]);
                guides.put(target, guide);
            }
            guide.match(block.keys(shape.bounded), shape.flip, rows, from, to, found);
        }
    }

    /** Replaces each ladder with the slot of the tightest rung that its row passes. */
    private void climb(long[] keys, Pairs found) {
        int kept = 0;
        for (int i = 0; i < found.count; i++) {
            int row = found.rows[i];
            int ladder = found.ids[i];
            found.rows[kept] = row;
            found.ids[kept] = ladder;
            kept += 1
                    + (OrderedLongs.maskIfLess(keys[row], Keys.LOWEST)
                            | OrderedLongs.maskIfLess(keys[row] ^ shape.flip, ladders[ladder][1]));
        }
        found.count = kept;
        for (int i = 0; i < kept; i++) {
            long[] ladder = ladders[found.ids[i]];
            found.ids[i] = (int) ladder[2 * rungsPassed(ladder, keys[found.rows[i]] ^ shape.flip)];
        }
    }

    /** A binary search with no branch on the data, which would be mispredicted half the time. */
    private static int rungsPassed(long[] ladder, long value) {
        int passed = 0;
        for (int left = (int) ladder[0] + 1; left > 1; left -= left >> 1) {
            int next = passed + (left >> 1);
            passed += (left >> 1) & ~OrderedLongs.maskIfLess(value, ladder[2 * next - 1]);
        }
        return passed;
    }

    /** Comes before the sink hears of any match or fault, since it may still link to a rung that has gone. */
    void tellOfLadders(MatchSink sink) {
        for (int id = changedLadders.nextSetBit(0); id >= 0; id = changedLadders.nextSetBit(id + 1)) {
            long[] ladder = ladders[id];
            if (ladder[0] == 1) {
                sink.takeOffLadder(shape.template, (int) ladder[2]);
                continue;
            }
            for (int at = 2; at <= 2 * ladder[0]; at += 2) {
                sink.putOnLadder(shape.template, (int) ladder[at], at == 2 ? MatchSink.NO_SLOT : (int) ladder[at - 2]);
            }
        }
        changedLadders.clear();
    }
}
