package dev.millrace.server.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Plain words for I/O errors, some of which Java tells apart only by their class. */
public final class IoErrors {
    private IoErrors() {}

    public static String reason(IOException error) {
        if (error instanceof AccessDeniedException) {
            return "Permission denied";
        }
        if (error instanceof NoSuchFileException) {
            return "No such file or folder";
        }
        if (error instanceof FileAlreadyExistsException) {
            return "A file is in the way";
        }
        String reason = error instanceof FileSystemException ofFile ? ofFile.getReason() : error.getMessage();
        return reason != null ? reason : error.getClass().getSimpleName();
    }

    public static UncheckedIOException failed(String action, Path path, IOException error) {
        return new UncheckedIOException("cannot " + action + " " + path + ": " + reason(error), error);
    }
}
