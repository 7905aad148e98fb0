package dev.millrace.engine.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Room for aggregate states, addressed by word. Words of zero are an empty state. The rare state that does not fit in
 * words attaches an immutable object to its first one.
 */
public class Cells {
    private static final int WORDS_IN_A_LINE = 8;
    private static final Object[] NO_ATTACHMENTS = {};

    protected long[] words;
    private @Nullable Object[] attachments = NO_ATTACHMENTS;

    public Cells(int capacity) {
        words = new long[capacity];
    }

    public final int capacity() {
        return words.length;
    }

    public final void clear(int from, int to) {
        Arrays.fill(words, from, to, 0);
        if (attachments.length > 0) {
            Arrays.fill(attachments, from, to, null);
        }
    }

    public final void resize(int capacity) {
        words = Arrays.copyOf(words, capacity);
        if (attachments.length > 0) {
            attachments = Arrays.copyOf(attachments, capacity);
        }
    }

    /** The two ranges may overlap. */
    public final void copy(int from, Cells into, int to, int count) {
        System.arraycopy(words, from, into.words, to, count);
        if (attachments.length > 0) {
            System.arraycopy(attachments, from, into.attachments(), to, count);
        } else if (into.attachments.length > 0) {
            Arrays.fill(into.attachments, to, to + count, null);
        }
    }

    /** Reads a word from each cache line of the range, and returns their sum. */
    protected final long warmWords(int from, int to) {
        long sum = from < to ? words[to - 1] : 0;
        for (int at = from; at < to; at += WORDS_IN_A_LINE) {
            sum += words[at];
        }
        return sum;
    }

    /** Becomes empty, and returns what it held. */
    protected final Cells replaceWithEmpty(int capacity) {
        Cells old = new Cells(0);
        old.words = words;
        old.attachments = attachments;
        words = new long[capacity];
        attachments = NO_ATTACHMENTS;
        return old;
    }

    protected final @Nullable Object attachment(int at) {
        return attachments.length > 0 ? attachments[at] : null;
    }

    protected final void attach(int at, Object value) {
        attachments()[at] = value;
    }

    private @Nullable Object[] attachments() {
        if (attachments.length == 0) {
            attachments = new Object[words.length];
        }
        return attachments;
    }
}
