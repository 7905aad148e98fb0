package dev.millrace.cluster.runtime;

import dev.millrace.records.wire.Bytes;

/**
 * Some of a large value, in answer to a request of a {@link Fetch}.
 *
 * @param version tells the value from any that has replaced it
 * @param bytes empty only if the node has no such value
 * @param note what else the value's reader must know; only the first piece's counts
 */
public record Piece(long version, long wholeBytes, Bytes bytes, Bytes note) implements Bulk {
    public static final Piece NONE = new Piece(0, 0, Bytes.EMPTY, Bytes.EMPTY);

    /**
     * The piece that a request wants.
     *
     * @param version that of the pieces so far, or 0 at offset 0
     */
    public record Wanted(long version, long offset, int mostBytes) {}

    /** As much of the value's rest as is wanted. */
    public static Piece of(long version, long wholeBytes, Bytes rest, Wanted wanted) {
        return new Piece(version, wholeBytes, rest.slice(0, Math.min(rest.length(), wanted.mostBytes())), Bytes.EMPTY);
    }

    public boolean isNone() {
        return bytes.length() == 0;
    }

    public Piece withNote(Bytes added) {
        return new Piece(version, wholeBytes, bytes, added);
    }
}
