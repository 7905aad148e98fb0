package dev.millrace.server.runtime;

import dev.millrace.cluster.runtime.Disk;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;

/** One open file of a {@link FileDisk}. */
final class ChannelFile implements Disk.File {
    /**
     * All bytes pass through here. Given a heap buffer, the JDK would copy it to a direct one of the same size, and
     * keep the largest for the life of each thread.
     */
    private static final ThreadLocal<ByteBuffer> STAGING =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(256 << 10));

    private final Path path;
    private final FileChannel channel;

    ChannelFile(Path path, FileChannel channel) {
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
        ByteBuffer staging = STAGING.get().clear();
        long end = size();
        for (Bytes part : parts) {
            int copied = 0;
            while (copied < part.length()) {
                int count = Math.min(staging.remaining(), part.length() - copied);
                staging.put(part.array(), part.offset() + copied, count);
                copied += count;
                if (!staging.hasRemaining()) {
                    end = writeOut(staging, end);
                }
            }
        }
        writeOut(staging, end);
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
    }

    @Override
    public void syncAfresh(long position) {
        for (long next = position, end = size(); next < end; ) {
            byte[] piece = read(next, STAGING.get().capacity());
            next = writeOut(STAGING.get().clear().put(piece), next);
        }
        sync();
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw IoErrors.failed("close", path, e);
        }
    }

    /** Empties the buffer into the file, and returns the position after it. */
    private long writeOut(ByteBuffer staging, long position) {
        long end = position;
        staging.flip();
        try {
            while (staging.hasRemaining()) {
                end += channel.write(staging, end);
            }
        } catch (IOException e) {
            throw IoErrors.failed("write", path, e);
        }
        staging.clear();
        return end;
    }
}
