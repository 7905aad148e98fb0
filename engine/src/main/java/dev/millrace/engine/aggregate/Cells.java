package dev.millrace.engine.aggregate;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Room for aggregate states, addressed by word. Words of zero are an empty state. The rare state that does not fit in
 * words attaches an immutable object to its first one.
 */
public class Cells {
    private static final int WORDS_IN_A_LINE = 8;
    private static final Object[] NO_ATTACHMENTS = {};

    /** This object, and its array's header. */
    private static final int OWN_BYTES = 64;

    private static final int TEXT_BYTES = 44;

    private static final int WIDE_SUM_BYTES = 84;

    protected long[] words;
    private @Nullable Object[] attachments = NO_ATTACHMENTS;
    private long attachedBytes;

    /** Only written, so that the compiler keeps the reads that warm the cache. */
    int warmed;

    public Cells(int capacity) {
        words = capacity == 0 ? LongArrays.EMPTY_ARRAY : new long[capacity];
    }

    public final int capacity() {
        return words.length;
    }

    /** What it keeps alive. An object that is attached in several places counts in each, as it would after a restore. */
    public long retainedBytes() {
        return OWN_BYTES + (long) Long.BYTES * words.length + (long) Integer.BYTES * attachments.length + attachedBytes;
    }

    public final void clear(int from, int to) {
        Arrays.fill(words, from, to, 0);
        detach(from, to);
    }

    /** For scratch, whose words need not be cleared. */
    public final void detachAll() {
        detach(0, attachments.length);
    }

    public final void resize(int capacity) {
        words = Arrays.copyOf(words, capacity);
        if (attachments.length > 0) {
            detach(Math.min(capacity, attachments.length), attachments.length);
            attachments = Arrays.copyOf(attachments, capacity);
        }
    }

    /** The two ranges may overlap. */
    public final void copy(int from, Cells into, int to, int count) {
        System.arraycopy(words, from, into.words, to, count);
        if (hasAttachments()) {
            long gained = bytesAttached(from, from + count) - into.bytesAttached(to, to + count);
            System.arraycopy(attachments, from, into.attachments(), to, count);
            into.attachedBytes += gained;
        } else {
            into.detach(to, to + count);
        }
    }

    /** Reads the start of a cell and the cache line after it, and returns something of them. */
    public final long touch(int cell) {
        return words[cell] + words[Math.min(cell + WORDS_IN_A_LINE, words.length - 1)];
    }

    /** Reads a word from each cache line of the range, and returns their sum. */
    protected final long warmWords(int from, int to) {
        long sum = from < to ? words[to - 1] : 0;
        for (int at = from; at < to; at += WORDS_IN_A_LINE) {
            sum += words[at];
        }
        return sum;
    }

    /** Fetches both ends of these cells, many at a time. */
    final void warmCells(int[] cells, int from, int to, int wordCount) {
        long sum = 0;
        for (int i = from; wordCount > 0 && i < to; i++) {
            sum += words[cells[i]] + words[cells[i] + wordCount - 1];
        }
        warmed = (int) sum;
    }

    /** Becomes empty, and returns what it held. */
    protected final Cells replaceWithEmpty(int capacity) {
        Cells old = new Cells(0);
        old.words = words;
        old.attachments = attachments;
        old.attachedBytes = attachedBytes;
        words = new long[capacity];
        attachments = NO_ATTACHMENTS;
        attachedBytes = 0;
        return old;
    }

    public final boolean hasAttachments() {
        return attachedBytes > 0;
    }

    protected final @Nullable Object attachment(int at) {
        return attachments.length > 0 ? attachments[at] : null;
    }

    protected final void attach(int at, Object value) {
        attachedBytes += bytesOf(value) - bytesOf(attachment(at));
        attachments()[at] = value;
    }

    private @Nullable Object[] attachments() {
        if (attachments.length == 0) {
            attachments = new Object[words.length];
        }
        return attachments;
    }

    private void detach(int from, int to) {
        if (attachedBytes > 0) {
            attachedBytes -= bytesAttached(from, to);
            Arrays.fill(attachments, from, to, null);
        }
    }

    private long bytesAttached(int from, int to) {
        long bytes = 0;
        for (int at = from; attachments.length > 0 && at < to; at++) {
            bytes += bytesOf(attachments[at]);
        }
        return bytes;
    }

    /** Text is taken to have a byte for each character, which is half the truth outside Latin-1. */
    private static long bytesOf(@Nullable Object attachment) {
        if (attachment instanceof String text) {
            return TEXT_BYTES + (long) text.length();
        } else if (attachment instanceof RowPile.Layer rows) {
            return rows.bytes;
        }
        return attachment instanceof WideSum sum ? WIDE_SUM_BYTES + sum.units().bitLength() / Byte.SIZE : 0;
    }
}
