package dev.millrace.engine.pattern;

import dev.millrace.engine.alarm.Alarm;
import dev.millrace.records.wire.Bytes;
import java.util.List;

/** What one pattern has under way for one key. */
final class Track {
    /** With its places in its matcher, among the deadlines and in the {@link Tracks}. */
    private static final int OWN_BYTES = 256;

    final Matcher matcher;
    final Bytes key;
    final int hash;

    /** By their first rows, and then the preferred one first. Any that is done is the last of its first row's. */
    List<Attempt> attempts = List.of();

    /** How many rows it has taken. */
    long position;

    /** When its first attempt runs out of time. */
    long deadline = Alarm.NEVER;

    long attemptBytes;

    /** Where it stands in its matcher's list, or -1 once it has been dropped; and among the tracks of its hash. */
    int placeInMatcher;

    int placeInHash;

    Track(Matcher matcher, Bytes key, int hash) {
        this.hash = hash;
        this.matcher = matcher;
        this.key = Bytes.of(key.toArray());
    }

    long ownBytes() {
        return OWN_BYTES + (long) key.length();
    }
}
