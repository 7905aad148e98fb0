package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.QueryInfo;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The understudies that wait, with when each is next worth a look. All of it follows from the view, so no snapshot has it, and a look
 * that comes too soon changes nothing.
 */
final class Successions {
    /** By understudy's id. Never iterated. */
    private final Map<Long, Succession> byId = new HashMap<>();

    private final Long2LongLinkedOpenHashMap nextLookById = new Long2LongLinkedOpenHashMap();

    /** In order of id. */
    void add(QueryInfo understudy, Catalog catalog) {
        List<QueryInfo> lives = catalog.lives(understudy.name());
        byId.put(understudy.id(), Succession.of(lives.get(lives.size() - 1), understudy));
        nextLookById.put(understudy.id(), 0);
    }

    void remove(long understudyId) {
        byId.remove(understudyId);
        nextLookById.remove(understudyId);
    }

    void restore(Catalog catalog) {
        byId.clear();
        nextLookById.clear();
        catalog.understudies().forEach(understudy -> add(understudy, catalog));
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

    Succession of(QueryInfo understudy) {
        return Objects.requireNonNull(byId.get(understudy.id()));
    }

    void leaveUntil(long understudyId, long time) {
        nextLookById.replace(understudyId, time);
    }
}
