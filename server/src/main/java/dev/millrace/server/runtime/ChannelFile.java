package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One open file of a {@link FileDisk}. */
final class ChannelFile implements Disk.File {
    /**
     * All bytes pass through here. Given a heap buffer, the JDK would copy it to a direct one of the same size, and
     * keep the largest for the life of each thread.
     */
    private static final ThreadLocal<ByteBuffer> STAGING =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(256 << 10));

    private static final int BLOCK_BYTES = 4096;

    private static final ThreadLocal<ByteBuffer> ALIGNED_STAGING = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect((2 << 20) + BLOCK_BYTES - 1).alignedSlice(BLOCK_BYTES));

    /** A shorter run costs little to cache, and is then at hand for a rerun. */
    private static final int LEAST_UNCACHED_BYTES = 256 << 10;

    private final Path path;
    private final FileChannel channel;
    private final Runnable onSynced;
    private @Nullable FileChannel uncachedChannel;
    private boolean triedUncached;

    ChannelFile(Path path, FileChannel channel, Runnable onSynced) {
        this.onSynced = onSynced;
        this.path = path;
        this.channel = channel;
    }

    @Override
    public long size() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw IoErrors.failed("measure", path, e);
        }
    }

    @Override
    public void append(Bytes... parts) {
        Unwritten rest = new Unwritten(parts, size());
        rest.write(rest.length, STAGING.get(), channel);
    }

    /**
     * The whole blocks of a long run go straight to the disk. Filling the kernel's cache with them costs more than all else that a copy
     * does, above all in a virtual machine, whose new pages must first come from its host.
     */
    @Override
    public void appendUncached(Bytes... parts) {
        Unwritten rest = new Unwritten(parts, size());
        FileChannel uncached = rest.length < LEAST_UNCACHED_BYTES ? null : uncachedChannel();
        if (uncached != null) {
            rest.write(Math.floorMod(-rest.position, BLOCK_BYTES), STAGING.get(), channel);
            rest.write(rest.length - rest.length % BLOCK_BYTES, ALIGNED_STAGING.get(), uncached);
        }
        rest.write(rest.length, STAGING.get(), channel);
    }

    @Override
    public byte[] read(long position, int length) {
        byte[] bytes = new byte[(int) Math.max(0, Math.min(length, size() - position))];
        ByteBuffer staging = STAGING.get();
        int filled = 0;
        try {
            while (filled < bytes.length) {
                staging.clear().limit(Math.min(staging.capacity(), bytes.length - filled));
                int count = channel.read(staging, position + filled);
                if (count < 0) {
                    return Arrays.copyOf(bytes, filled);
                }
                staging.get(0, bytes, filled, count);
                filled += count;
            }
        } catch (IOException e) {
            throw IoErrors.failed("read", path, e);
        }
        return bytes;
    }

    @Override
    public void truncate(long size) {
        try {
            channel.truncate(size);
        } catch (IOException e) {
            throw IoErrors.failed("truncate", path, e);
        }
    }

    /** This is fdatasync, which saves the file's length as well as its bytes. */
    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw IoErrors.failed("sync", path, e);
        }
        onSynced.run();
    }

    @Override
    public void syncAfresh(long position) {
        for (long next = position, end = size(); next < end; ) {
            byte[] piece = read(next, STAGING.get().capacity());
            new Unwritten(new Bytes[] {Bytes.of(piece)}, next).write(piece.length, STAGING.get(), channel);
            next += piece.length;
        }
        sync();
    }

    @Override
    public void close() {
        try {
            channel.close();
            if (uncachedChannel != null) {
                uncachedChannel.close();
            }
        } catch (IOException e) {
            throw IoErrors.failed("close", path, e);
        }
    }

    /** Null where the file system or the JDK has no such thing. */
    private @Nullable FileChannel uncachedChannel() {
        if (!triedUncached) {
            triedUncached = true;
            try {
                // By name, since the compiler warns of any use of that package.
                OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                        .getField("DIRECT")
                        .get(null);
                if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
                    uncachedChannel = FileChannel.open(path, StandardOpenOption.WRITE, direct);
                }
            } catch (IOException | ReflectiveOperationException | UnsupportedOperationException unsupported) {
                return null;
            }
        }
        return uncachedChannel;
    }

    /** What is left of some parts, and where in the file it goes. */
    private final class Unwritten {
        private final Bytes[] parts;
        private int part;
        private int takenOfPart;
        long position;
        long length;

        Unwritten(Bytes[] parts, long position) {
            this.parts = parts;
            this.position = position;
            for (Bytes each : parts) {
                length += each.length();
            }
        }

        void write(long count, ByteBuffer staging, FileChannel to) {
            for (long end = position + count; position < end; ) {
                fill(staging.clear().limit((int) Math.min(staging.capacity(), end - position)));
                try {
                    for (staging.flip(); staging.hasRemaining(); ) {
                        // A short write, as on a full disk, can end in the middle of a block.
                        position += (staging.position() == 0 ? to : channel).write(staging, position);
                    }
                } catch (IOException e) {
                    throw IoErrors.failed("write", path, e);
                }
            }
            length -= count;
        }

        private void fill(ByteBuffer staging) {
            while (staging.hasRemaining()) {
                Bytes from = parts[part];
                int count = Math.min(staging.remaining(), from.length() - takenOfPart);
                staging.put(from.array(), from.offset() + takenOfPart, count);
                takenOfPart += count;
                if (takenOfPart == from.length()) {
                    part++;
                    takenOfPart = 0;
                }
            }
        }
    }
}
