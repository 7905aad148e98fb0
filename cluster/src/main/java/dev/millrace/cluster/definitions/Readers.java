package dev.millrace.cluster.definitions;

import dev.millrace.cluster.view.QueryInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Who reads whom in an {@link Inventory}. */
final class Readers {
    private final Map<String, List<Integer>> streamIdsByInput = new HashMap<>();
    private final Map<Integer, List<QueryInfo>> byStreamId;

    Readers(Inventory inventory) {
        byStreamId = inventory.queries().stream()
                .collect(Collectors.groupingBy(query -> query.registration().streamId()));
        inventory
                .derived()
                .forEach((id, results) -> results.plan()
                        .inputs()
                        .forEach(input -> streamIdsByInput
                                .computeIfAbsent(input.query().key(), key -> new ArrayList<>())
                                .add(id)));
    }

    /** The queries whose own texts name this one, in a subquery or not. */
    Collection<QueryInfo> of(String queryKey) {
        Map<Long, QueryInfo> named = new TreeMap<>();
        gather(queryKey, new HashSet<>(), named);
        return named.values();
    }

    private void gather(String key, Set<Integer> seenStreams, Map<Long, QueryInfo> named) {
        for (int streamId : streamIdsByInput.getOrDefault(key, List.of())) {
            for (QueryInfo reader :
                    seenStreams.add(streamId) ? byStreamId.getOrDefault(streamId, List.of()) : List.<QueryInfo>of()) {
                if (reader.name().isInternal()) {
                    gather(reader.name().key(), seenStreams, named);
                } else {
                    named.put(reader.id(), reader);
                }
            }
        }
    }
}
