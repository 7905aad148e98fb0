package dev.millrace.client.transport;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call's attempts that have had no reply, the oldest first. */
final class OpenAttempts {
    private final List<Attempt> attempts = new ArrayList<>(2);

    void add(Attempt attempt) {
        attempts.add(attempt);
    }

    void remove(Attempt attempt) {
        attempts.remove(attempt);
    }

    List<Attempt> all() {
        return attempts;
    }

    boolean isEmpty() {
        return attempts.isEmpty();
    }

    int count() {
        return attempts.size();
    }

    Attempt oldest() {
        return attempts.get(0);
    }

    Attempt newest() {
        return attempts.get(attempts.size() - 1);
    }

    boolean hasOneAt(Node node) {
        return at(node) != null;
    }

    /** The newest, if there are several. */
    @Nullable
    Attempt at(Node node) {
        for (int index = attempts.size() - 1; index >= 0; index--) {
            if (attempts.get(index).node == node) {
                return attempts.get(index);
            }
        }
        return null;
    }
}
