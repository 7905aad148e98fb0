package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.records.Name;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sorts out a subscription's names whose queries have ended. One that the catalog has forgotten is awaited: when it gets a query again,
 * the subscription is sent away to resume, before its progress passes that query's start.
 *
 * @param known the cursors to follow. They are all of them if none is known, which is then refused
 * @param forgotten the keys that the other names may stand for
 */
record AwaitedNames(List<Cursor> known, Set<String> forgotten) {
    static AwaitedNames among(List<Cursor> cursors, Catalog catalog) {
        Map<Boolean, List<Cursor>> byAbsence = cursors.stream()
                .collect(Collectors.partitioningBy(cursor ->
                        cursor.ended() && catalog.findLives(cursor.name()).isEmpty()));
        List<Cursor> known = byAbsence.getOrDefault(false, List.of());
        Set<String> forgotten = byAbsence.getOrDefault(true, List.of()).stream()
                .flatMap(cursor ->
                        Stream.of(cursor.name(), Name.unquoted(cursor.name()).key()))
                .collect(Collectors.toSet());
        return new AwaitedNames(known.isEmpty() ? cursors : known, forgotten);
    }

    /** Those that the subscriber takes for ended, and that have a query. If that has ended too, a line will say so. */
    List<String> followedAgain() {
        return known.stream().filter(Cursor::ended).map(Cursor::name).toList();
    }

    boolean anyIsBack(Catalog catalog) {
        return forgotten.stream().anyMatch(key -> !catalog.findLives(key).isEmpty());
    }
}
