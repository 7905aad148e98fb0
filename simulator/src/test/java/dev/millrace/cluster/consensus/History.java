package dev.millrace.cluster.consensus;

import dev.millrace.records.wire.ByteReader;
import dev.millrace.records.wire.ByteWriter;
import dev.millrace.records.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The one sequence of commands that every replica must apply. Whoever first applies a position fixes it for ever. So a
 * command that is lost shows up as another one in its place.
 */
final class History {
    static final String FORK = "the history forked";
    static final String NO_SNAPSHOT = "no snapshot can be taken";

    private final List<Long> commands = new ArrayList<>();
    private boolean failsSnapshots;

    void failSnapshots() {
        failsSnapshots = true;
    }

    int size() {
        return commands.size();
    }

    Replica newReplica() {
        return new Replica();
    }

    final class Replica implements ReplicatedState {
        private int applied;

        int applied() {
            return applied;
        }

        @Override
        public void apply(Bytes command) {
            long id = command.asBuffer().getLong();
            if (applied == commands.size()) {
                check(applied == 0 || id > lastApplied(), "commands come once, in the order of proposal");
                commands.add(id);
            }
            applied++;
            check(id == lastApplied(), FORK);
        }

        @Override
        public Image snapshot() {
            if (failsSnapshots) {
                throw new IllegalStateException(NO_SNAPSHOT);
            }
            return new Point(applied, lastApplied());
        }

        @Override
        public Image read(ByteReader in) {
            return in.remaining() == 0 ? new Point(0, 0) : new Point(in.getInt(), in.getLong());
        }

        private final class Point implements Image {
            private final int count;
            private final long last;

            Point(int count, long last) {
                this.count = count;
                this.last = last;
            }

            @Override
            public void writeTo(Consumer<Bytes> sink) {
                sink.accept(new ByteWriter().putInt(count).putLong(last).view());
            }

            @Override
            public void install() {
                applied = count;
                check(last == lastApplied(), FORK);
            }
        }

        private long lastApplied() {
            return applied == 0 ? 0 : commands.get(applied - 1);
        }

        private void check(boolean holds, String promise) {
            if (!holds) {
                throw new AssertionError(promise + " at command " + applied);
            }
        }
    }
}
