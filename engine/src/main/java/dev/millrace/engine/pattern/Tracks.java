package dev.millrace.engine.pattern;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The tracks of some patterns by the hashes of their keys, so that one look-up tells which of them a row concerns. */
final class Tracks {
    private final Int2ObjectOpenHashMap<List<Track>> byHash =
            new Int2ObjectOpenHashMap<>(0, Hash.VERY_FAST_LOAD_FACTOR);

    boolean isEmpty() {
        return byHash.isEmpty();
    }

    boolean has(int hash) {
        return byHash.containsKey(hash);
    }

    List<Track> withHash(int hash) {
        return byHash.getOrDefault(hash, List.of());
    }

    void add(Track track) {
        List<Track> alike = byHash.computeIfAbsent(track.hash, absent -> new ArrayList<>(1));
        track.placeInHash = alike.size();
        alike.add(track);
    }

    void remove(Track track) {
        List<Track> alike = withHash(track.hash);
        Track last = alike.get(alike.size() - 1);
        last.placeInHash = track.placeInHash;
        alike.set(last.placeInHash, last);
        alike.remove(alike.size() - 1);
        if (alike.isEmpty()) {
            byHash.remove(track.hash);
        }
    }
}
