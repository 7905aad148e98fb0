package dev.millrace.cli.client;

import dev.millrace.cli.CommandFailure;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The file that {@code tail} prints to. What a killed run printed after it last saved its cursors is read back from there. */
final class OutputFile implements AutoCloseable {
    private final Path path;
    private final String identity;
    private final RandomAccessFile file;

    private OutputFile(Path path, String identity) throws IOException {
        this.path = path;
        this.identity = identity;
        file = new RandomAccessFile(path.toFile(), "rw");
    }

    /** Null for a pipe or a terminal, and where the system does not let the output be read. */
    static @Nullable OutputFile at(Path path) {
        try {
            BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
            return attributes.isRegularFile() ? new OutputFile(path, String.valueOf(attributes.fileKey())) : null;
        } catch (IOException unreadable) {
            return null;
        }
    }

    /** It stays the same when the file is renamed. */
    String identity() {
        return identity;
    }

    long length() {
        try {
            return file.length();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    void sync() {
        try {
            file.getFD().sync();
        } catch (IOException e) {
            throw failure(e);
        }
    }

    /**
     * Gives each whole result of these queries that follows the offset. The kill may have cut the last one short, so unless that is plainly
     * whole, it is taken off the file's end. Lines of other programs stay, and are passed over.
     */
    void readBack(long offset, Collection<String> queries, Consumer<PrintedLine> each) throws IOException {
        PrintedLine open = null;
        long openAt = offset;
        long lineAt = offset;
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (InputStream in = new BufferedInputStream(Files.newInputStream(path))) {
            in.skipNBytes(offset);
            for (int next = in.read(); next >= 0; next = in.read()) {
                if (next != '\n') {
                    text.write(next);
                    continue;
                }
                PrintedLine line = PrintedLine.parse(text.toByteArray(), queries);
                if (line == null || !line.equals(open)) {
                    if (open != null) {
                        each.accept(open);
                    }
                    open = line;
                    openAt = lineAt;
                }
                lineAt += text.size() + 1;
                text.reset();
            }
        }
        boolean endsInOurs = text.size() == 0 || PrintedLine.mayBegin(text.toByteArray());
        if (open != null && open.mayGoOn() && endsInOurs) {
            file.setLength(openAt);
            return;
        }
        if (open != null) {
            each.accept(open);
        }
        if (text.size() > 0 && endsInOurs) {
            file.setLength(lineAt);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private static CommandFailure failure(IOException cause) {
        return new CommandFailure("cannot write the output: " + cause.getMessage());
    }
}
