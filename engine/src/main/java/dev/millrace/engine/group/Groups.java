package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The groups of one fold, by key. */
public final class Groups {
    private final CellLayout layout;
    private final ArrayList<Group> all = new ArrayList<>(1);
    private final Long2ObjectOpenHashMap<Group> byShortKey = new Long2ObjectOpenHashMap<>(0);
    private final Map<Bytes, Group> byLongKey = new HashMap<>();
    private boolean sorted = true;

    public Groups(CellLayout layout) {
        this.layout = layout;
    }

    public CellLayout layout() {
        return layout;
    }

    /** Merges the rest of the input, which is keys and cells, as {@link History#add} does. Returns the panes begun. */
    public int addAll(ByteReader in, long time, long paneStart) {
        int begun = 0;
        while (in.remaining() > 0) {
            begun += get(in.getBytes()).add(in, time, paneStart) ? 1 : 0;
        }
        return begun;
    }

    /** The group with this key, which is added if need be. */
    public Group get(Bytes key) {
        Group group;
        if (key.length() == 0) {
            group = all.isEmpty() ? null : all.get(0);
        } else {
            group = Group.isShort(key) ? byShortKey.get(GroupKeys.prefixOf(key)) : byLongKey.get(key);
        }
        return group != null ? group : add(key);
    }

    /** Do not change the list. */
    public List<Group> inAnyOrder() {
        return all;
    }

    /** The order is kept, so later calls pay only for new groups. Do not change the list. */
    public List<Group> inKeyOrder() {
        if (!sorted) {
            Collections.sort(all);
            sorted = true;
        }
        return all;
    }

    public void removeEmpty() {
        int before = all.size();
        byte[] scratch = new byte[Long.BYTES];
        for (Group group : all) {
            if (group.isEmpty()) {
                Bytes key = group.key(scratch);
                if (Group.isShort(key)) {
                    byShortKey.remove(GroupKeys.prefixOf(key));
                } else {
                    byLongKey.remove(key);
                }
            }
        }
        all.removeIf(Group::isEmpty);
        if (all.size() < before / 4) {
            all.trimToSize();
        }
    }

    private Group add(Bytes key) {
        Group group = new Group(key, layout);
        if (!Group.isShort(key)) {
            byLongKey.put(group.key(new byte[Long.BYTES]), group);
        } else if (key.length() > 0) {
            byShortKey.put(GroupKeys.prefixOf(key), group);
        }
        all.add(group);
        sorted = all.size() == 1;
        return group;
    }
}
