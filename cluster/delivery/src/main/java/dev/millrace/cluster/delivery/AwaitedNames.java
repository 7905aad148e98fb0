package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Catalog;
import dev.millrace.cluster.view.Lives;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Name;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Sorts out a subscription's names whose queries have ended. One that the catalog has forgotten is awaited: when it gets a query again,
 * the subscription is sent away to resume, before its progress passes that query's start.
 *
 * @param known the cursors to follow. They are all of them if none is known, which is then refused
 * @param forgotten the keys that the other names may stand for
 */
record AwaitedNames(List<Cursor> known, Set<String> forgotten) {
    /** Throws {@link MillraceException} if a name has had another query since its cursor, and that has expired too. */
    static AwaitedNames among(List<Cursor> cursors, Catalog catalog) {
        Map<Boolean, List<Cursor>> byAbsence = cursors.stream()
                .collect(Collectors.partitioningBy(cursor ->
                        cursor.ended() && catalog.findLives(cursor.name()).isEmpty()));
        byAbsence.getOrDefault(true, List.of()).forEach(cursor -> checkNoneWasMissed(cursor, catalog));
        List<Cursor> known = byAbsence.getOrDefault(false, List.of());
        Set<String> forgotten = byAbsence.getOrDefault(true, List.of()).stream()
                .flatMap(cursor -> Name.foundBy(cursor.name()).stream())
                .map(Name::key)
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

    private static void checkNoneWasMissed(Cursor cursor, Catalog catalog) {
        Long after = cursor.after();
        if (after != null
                && namesOf(cursor, catalog).stream().anyMatch(name -> hasMissed(cursor, after, name, catalog))) {
            throw new MillraceException(
                    ErrorCode.PAST_RETENTION,
                    "the results of a later query named " + cursor.name()
                            + ", if it had any, are past its retention, and were deleted");
        }
    }

    /** The name that had the cursor's life. If none is known to, it may be any that its text finds. */
    private static List<Name> namesOf(Cursor cursor, Catalog catalog) {
        List<Name> all = Name.foundBy(cursor.name());
        List<Name> own = all.stream()
                .filter(name -> catalog.rememberedLives(name).stream().anyMatch(life -> Start.isOf(cursor, life)))
                .toList();
        return own.isEmpty() ? all : own;
    }

    private static boolean hasMissed(Cursor cursor, long after, Name name, Catalog catalog) {
        long life = Objects.requireNonNullElse(cursor.life(), Cursor.ANY_LIFE);
        long reached = Math.max(after, Objects.requireNonNullElse(cursor.noticesAfter(), 0L));
        return Lives.forgottenAfter(name, life, after, catalog) != null
                || Lives.after(name, life, catalog).stream()
                        .filter(Start::givesResults)
                        .anyMatch(later -> life != Cursor.ANY_LIFE || later.startsAt() > reached);
    }
}
