package dev.millrace.bench.check;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.millrace.bench.workload.Grid;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Entries of five longs, the first a time, filed on disk by region and epoch so that a run of any length can be read
 * back a piece at a time. Appending never touches the disk or makes garbage, since its callers are being timed.
 */
final class Spool {
    static final long EPOCH_MS = 10_000;

    static final int ENTRY_LONGS = 5;
    private static final int ENTRY_BYTES = ENTRY_LONGS * Long.BYTES;
    private static final int FIRST_BUFFER_BYTES = 1024 * ENTRY_BYTES;

    private static final class Pending {
        private ByteBuffer entries = ByteBuffer.allocate(FIRST_BUFFER_BYTES);

        synchronized void append(long time, long first, long second, long third, long fourth) {
            if (!entries.hasRemaining()) {
                entries = ByteBuffer.allocate(entries.capacity() * 2).put(entries.flip());
            }
            entries.putLong(time).putLong(first).putLong(second).putLong(third).putLong(fourth);
        }

        synchronized ByteBuffer swap(ByteBuffer spare) {
            ByteBuffer filled = entries.flip();
            entries = spare.clear();
            return filled;
        }
    }

    private final Path dir;
    private final String name;
    private final List<Pending> byRegion =
            Stream.generate(Pending::new).limit(Grid.WHOLE + 1).toList();
    private final NavigableSet<Long> epochs = new TreeSet<>();
    private ByteBuffer spare = ByteBuffer.allocate(FIRST_BUFFER_BYTES);

    Spool(Path dir, String name) {
        this.dir = dir;
        this.name = name;
    }

    static long epochOf(long time) {
        return Math.floorDiv(time, EPOCH_MS);
    }

    void append(int region, long time, long first, long second, long third, long fourth) {
        byRegion.get(region).append(time, first, second, third, fourth);
    }

    synchronized void flush() {
        for (int region = 0; region <= Grid.WHOLE; region++) {
            spare = byRegion.get(region).swap(spare);
            while (spare.hasRemaining()) {
                writeRunOfOneEpoch(region, spare);
            }
        }
    }

    /** Takes over the entries that another process left in the folder. */
    synchronized void findEpochs() {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(dir, name + "-*")) {
            files.forEach(file ->
                    epochs.add(Long.parseLong(file.getFileName().toString().replaceFirst(".*-", ""))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The epochs that have flushed entries. */
    synchronized NavigableSet<Long> epochs() {
        return new TreeSet<>(epochs);
    }

    /** Flushed entries, in the order in which they were appended. */
    <T> List<T> read(int region, long epoch, Function<LongBuffer, T> decodeEntry) {
        List<T> entries = new ArrayList<>();
        Path file = file(region, epoch);
        try {
            LongBuffer longs = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0])
                    .asLongBuffer();
            while (longs.hasRemaining()) {
                entries.add(decodeEntry.apply(longs));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return entries;
    }

    private void writeRunOfOneEpoch(int region, ByteBuffer entries) {
        long epoch = epochOf(entries.getLong(entries.position()));
        int end = entries.position();
        while (end < entries.limit() && epochOf(entries.getLong(end)) == epoch) {
            end += ENTRY_BYTES;
        }
        ByteBuffer run = entries.duplicate().limit(end);
        try (FileChannel file = FileChannel.open(file(region, epoch), CREATE, APPEND)) {
            while (run.hasRemaining()) {
                file.write(run);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        entries.position(end);
        epochs.add(epoch);
    }

    private Path file(int region, long epoch) {
        return dir.resolve(name + "-" + region + "-" + epoch);
    }
}
