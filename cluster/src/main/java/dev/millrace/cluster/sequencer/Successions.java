package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.QueryInfo;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The understudies that wait, with when each is next worth a look. All of it follows from the view, so no snapshot has it, and a look
 * that comes too soon changes nothing.
 */
final class Successions {
    /** By understudy's id, worked out when first needed. Never iterated. */
    private final Map<Long, Succession> byId = new HashMap<>();

    private final Long2LongLinkedOpenHashMap nextLookById = new Long2LongLinkedOpenHashMap();

    /** In order of id. */
    void add(long understudyId) {
        nextLookById.put(understudyId, 0);
    }

    void remove(long understudyId) {
        byId.remove(understudyId);
        nextLookById.remove(understudyId);
    }

    void restore(Catalog catalog) {
        byId.clear();
        nextLookById.clear();
        catalog.understudies().forEach(understudy -> add(understudy.id()));
    }

    /** The ids of all that could be due, in order. */
    LongList worthALookAt(long time) {
        LongList ids = new LongArrayList(0);
        nextLookById.long2LongEntrySet().fastForEach(each -> {
            if (each.getLongValue() <= time) {
                ids.add(each.getLongKey());
            }
        });
        return ids;
    }

    Succession of(QueryInfo understudy, Supplier<QueryInfo> query) {
        return byId.computeIfAbsent(understudy.id(), id -> Succession.of(query.get(), understudy));
    }

    void leaveUntil(long understudyId, long time) {
        nextLookById.replace(understudyId, time);
    }
}
