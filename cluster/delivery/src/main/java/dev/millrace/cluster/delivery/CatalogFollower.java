package dev.millrace.cluster.delivery;

import dev.millrace.cluster.view.Catalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A part of a subscription that depends on the queries of some names. */
interface CatalogFollower {
    /** Takes in the drops, stops, splits and new lives that the view shows. */
    void refresh(Catalog catalog);

    OpenSubscription subscription();

    /** Who is refreshed at each change to a query of each name. */
    final class Index {
        private final Map<String, List<CatalogFollower>> byKey = new HashMap<>();

        void add(String key, CatalogFollower follower) {
            byKey.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(follower);
        }

        void remove(String key, CatalogFollower follower) {
            byKey.computeIfPresent(key, (unused, named) -> {
                named.remove(follower);
                return named.isEmpty() ? null : named;
            });
        }

        /** A copy, since a refresh may change who follows. */
        List<CatalogFollower> of(String key) {
            return List.copyOf(byKey.getOrDefault(key, List.of()));
        }
    }
}
