package dev.millrace.engine.aggregate;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Room for aggregate states, addressed by word. Words of zero are an empty state. The rare state that does not fit in
 * words attaches an immutable object to its first one.
 */
public class Cells {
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

    protected final void move(int from, int to, int count) {
        System.arraycopy(words, from, words, to, count);
        if (attachments.length > 0) {
            System.arraycopy(attachments, from, attachments, to, count);
        }
    }

    final @Nullable Object attachment(int at) {
        return attachments.length > 0 ? attachments[at] : null;
    }

    final void attach(int at, Object value) {
        if (attachments.length == 0) {
            attachments = new Object[words.length];
        }
        attachments[at] = value;
    }
}
