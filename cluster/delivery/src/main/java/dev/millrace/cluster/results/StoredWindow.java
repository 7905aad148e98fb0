package dev.millrace.cluster.results;

import dev.millrace.engine.BlockBuilder;
import dev.millrace.engine.ResultBlock;
import dev.millrace.engine.WindowNote;
import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import dev.millrace.records.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * One window as a block or a chunk has it. A large one travels as a <em>stub</em>, which tells only how long its rows are. Whoever
 * wants them then asks for a piece at a time with {@link ReadRows}.
 *
 * <pre>stub = tag | the length of the rows | on disk, where they lie</pre>
 *
 * @param body the rows, or a stub
 */
public record StoredWindow(
        long queryId, long place, @Nullable WindowNote note, int rowCount, Bytes body) {
    /** Longer rows are never inside a span, a page or a chunk's run. */
    public static final int LARGE_BYTES = 64 << 10;

    /** No value has it, and nor has a note. */
    private static final int STUB_TAG = 0x7E;

    public static StoredWindow of(ResultBlock block, int window) {
        return of(
                block.queryIds()[window],
                block.windowEnds()[window],
                block.rowCounts()[window],
                block.storedOf(window));
    }

    static StoredWindow of(long queryId, long place, int rowCount, Bytes stored) {
        if (stored.length() == 0 || !WindowNote.startsAt(stored, 0)) {
            return new StoredWindow(queryId, place, null, rowCount, stored);
        }
        ByteReader in = new ByteReader(stored);
        return new StoredWindow(queryId, place, WindowNote.read(in), rowCount, in.getRaw(in.remaining()));
    }

    public long end() {
        return note == null ? place : note.end();
    }

    public boolean isStub() {
        return body.length() > 0 && body.array()[body.offset()] == STUB_TAG;
    }

    /** Of the rows, whether they are here or not. */
    public int length() {
        return isStub() ? (int) afterTag().getUnsigned() : body.length();
    }

    /** This window, as a stub if its rows are longer than this. */
    public StoredWindow within(int mostBytes) {
        return isStub() || body.length() > mostBytes ? with(newStub().view()) : this;
    }

    /** A copy that keeps no larger array alive. */
    public StoredWindow detached() {
        return with(Bytes.of(body.toArray()));
    }

    public void addTo(BlockBuilder block) {
        if (note == null) {
            block.add(queryId, place, rowCount, body);
        } else {
            block.add(queryId, place, note, rowCount, body);
        }
    }

    StoredWindow with(Bytes newBody) {
        return new StoredWindow(queryId, place, note, rowCount, newBody);
    }

    StoredWindow lyingAt(SegmentFile.Blocks blocks) {
        ByteWriter stub = newStub();
        Codec.of(SegmentFile.Blocks.class).write(blocks, stub);
        return with(stub.view());
    }

    /** For a stub that was read from a chunk. */
    SegmentFile.Blocks blocks() {
        ByteReader in = afterTag();
        in.getUnsigned();
        return Codec.of(SegmentFile.Blocks.class).read(in);
    }

    private ByteWriter newStub() {
        return new ByteWriter(16).putByte(STUB_TAG).putUnsigned(length());
    }

    private ByteReader afterTag() {
        return new ByteReader(body.slice(1, body.length() - 1));
    }
}
