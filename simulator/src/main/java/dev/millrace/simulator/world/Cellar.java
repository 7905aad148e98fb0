package dev.millrace.simulator.world;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A real file that holds what fake disks have synced, when that is too much for the heap. It only grows, until it is closed. */
public final class Cellar implements AutoCloseable {
    private final RandomAccessFile file;
    private long size;

    /** The file has no name, so nothing is left in the folder however the process ends. */
    public Cellar(Path folder) throws IOException {
        Path path = Files.createTempFile(folder, "disks", null);
        file = new RandomAccessFile(path.toFile(), "rw");
        Files.delete(path);
    }

    /** Gives where the bytes are. */
    long put(byte[] bytes, int length) {
        try {
            file.seek(size);
            file.write(bytes, 0, length);
        } catch (IOException e) {
            throw failure(e);
        }
        size += length;
        return size - length;
    }

    void get(long position, byte[] into, int offset, int length) {
        try {
            file.seek(position);
            file.readFully(into, offset, length);
        } catch (IOException e) {
            throw failure(e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** An Error, so that no node takes it for a fault of its own disk. */
    private static AssertionError failure(IOException cause) {
        return new AssertionError("the real file behind the fake disks failed", new UncheckedIOException(cause));
    }
}
