package dev.millrace.engine.group;

import dev.millrace.engine.KeyRange;
import dev.millrace.engine.sharing.PackedRows;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;

/** Finds keys that cut a fold's groups into equal parts, from a sample of them. */
public final class KeyBounds {
    private static final int SAMPLED = 4096;

    /** Bounds go in reports and in the log. */
    public static final int LONGEST_BOUND = 1024;

    /** Bounds travel in reports and stay in every node's view. */
    private static final int LONGEST_BOUND_BYTES = 1024;

    private final List<GroupRecords> sources = new ArrayList<>();
    private final KeySample ofPatterns = new KeySample(KeyRange.ALL);
    private int keyCount = Integer.MAX_VALUE;

    public void add(GroupRecords groups) {
        if (groups instanceof PaneGroups pane && PackedRows.areIn(pane.layout.description())) {
            ByteWriter body = new ByteWriter();
            pane.writeWholeBody(body);
            addRows(PackedRows.allIn(body.view()));
        } else {
            sources.add(groups);
        }
    }

    /** Of a pattern. */
    public void addKey(Bytes key) {
        ofPatterns.offer(key);
    }

    public void addRows(Bytes packed) {
        PackedRows.forEachKey(packed, this::addKey);
    }

    /** One of the fold's queries has only so many keys of its own. No bound goes past them. */
    public void keepTo(int ownKeyCount) {
        keyCount = Math.min(keyCount, ownKeyCount);
    }

    public List<Bytes> cut(int parts) {
        long step = 1 + sources.stream().mapToLong(GroupRecords::size).sum() / SAMPLED;
        List<Bytes> sample = new ArrayList<>(ofPatterns.keys());
        long next = 0;
        for (GroupRecords groups : sources) {
            for (; next < groups.size(); next += step) {
                sample.add(GroupKeys.values(groups.key((int) next, new byte[Long.BYTES]), 0, keyCount));
            }
            next -= groups.size();
        }
        return of(sample, parts);
    }

    /** Up to {@code parts - 1} rising bounds, each as short as can be, with some of the sample on either side. */
    public static List<Bytes> of(List<Bytes> ownKeys, int parts) {
        List<Bytes> sorted = ownKeys.stream()
                .map(GroupKeys::withoutLastZeros)
                .sorted(KeyRange::compare)
                .toList();
        List<Bytes> bounds = new ArrayList<>();
        for (int at = 1; at < sorted.size() && bounds.size() < parts - 1; at++) {
            Bytes key = sorted.get(at);
            int differsAt = sorted.get(at - 1).asBuffer().mismatch(key.asBuffer());
            if (differsAt >= 0 && (at + 1L) * parts > (bounds.size() + 1L) * sorted.size()) {
                while (key.array()[key.offset() + differsAt] == 0) {
                    differsAt++;
                }
                if (differsAt < LONGEST_BOUND_BYTES) {
                    if (differsAt < LONGEST_BOUND) {
                        bounds.add(Bytes.of(key.slice(0, differsAt + 1).toArray()));
                    }
                }
            }
        }
        return bounds;
    }
}
