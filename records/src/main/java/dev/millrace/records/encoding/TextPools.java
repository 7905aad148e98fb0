package dev.millrace.records.encoding;

import java.util.ArrayList;
import java.util.List;

/** A {@link TextPool} for each position of a column, so that one with very many texts does not push out those of the others. For one thread. */
public final class TextPools {
    /** With what others remember about its text. */
    private static final int BYTES_FOR_A_PLACE = 128;

    private final List<TextPool> byColumn = new ArrayList<>();
    private long mostPlacesOfOne = TextPool.MOST_PLACES;
    private long bytes;
    private long roomBytes;
    private long tagsGiven;
    private long places;

    /** No pool grows further than about this. Nor do all together, unless they have {@linkplain #allow more room}. */
    public void limitTo(long bytesOfOne) {
        mostPlacesOfOne = Math.min(TextPool.MOST_PLACES, bytesOfOne / BYTES_FOR_A_PLACE);
    }

    public void allow(long bytesOfAll) {
        roomBytes = bytesOfAll;
    }

    public long retainedBytes() {
        return bytes;
    }

    TextPool of(int column) {
        while (byColumn.size() <= column) {
            byColumn.add(new TextPool(this));
        }
        return byColumn.get(column);
    }

    /** No two pools give the same. */
    long nextSerial() {
        return ++tagsGiven;
    }

    /** Whether a pool with so many places and bytes may. */
    boolean mayDouble(int ownPlaces, long ownBytes) {
        return 2L * ownPlaces <= mostPlacesOfOne
                && (places + ownPlaces <= mostPlacesOfOne + mostPlacesOfOne / 4 || bytes + ownBytes <= roomBytes);
    }

    void onGrown(int morePlaces, long moreBytes) {
        places += morePlaces;
        bytes += moreBytes;
    }
}
