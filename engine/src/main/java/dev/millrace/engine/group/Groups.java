package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.CellLayout;
import dev.millrace.records.wire.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The groups of one fold, by key. */
public final class Groups {
    private final CellLayout layout;
    private final ArrayList<Group> all = new ArrayList<>(1);
    private final Long2ObjectOpenHashMap<Group> byShortKey = new Long2ObjectOpenHashMap<>(0);
    private final Map<Bytes, Group> byLongKey = new HashMap<>();
    private @Nullable Group keyless;
    private boolean sorted = true;

    public Groups(CellLayout layout) {
        this.layout = layout;
    }

    public CellLayout layout() {
        return layout;
    }

    /** The group with this key, which is added if need be. */
    public Group get(Bytes key) {
        return get(GroupKeys.prefixOf(key), key.array(), key.offset(), key.length());
    }

    Group get(long prefix, byte[] key, int from, int length) {
        Group group;
        if (length == 0) {
            group = keyless;
        } else {
            group = length <= Long.BYTES ? byShortKey.get(prefix) : byLongKey.get(new Bytes(key, from, length));
        }
        return group != null ? group : add(new Bytes(key, from, length));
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
        keyless = all.isEmpty() ? null : keyless;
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
        } else {
            keyless = group;
        }
        all.add(group);
        sorted = all.size() == 1;
        return group;
    }
}
