package dev.millrace.cli.input;

import dev.millrace.cli.CommandFailure;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.syntax.Outline;
import dev.millrace.sql.syntax.Splice;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Finds and reads the files of {@code apply}. One that cannot be read fails it, since its rules would else be pruned. */
public final class RuleFiles {
    private RuleFiles() {}

    public static void addAll(List<Path> paths, Splice request) throws IOException {
        Set<Path> seen = new HashSet<>();
        long chars = 0;
        for (Path path : paths) {
            for (Path file : Files.isDirectory(path) ? under(path) : List.of(path)) {
                if (seen.add(Files.isRegularFile(file) ? file.toRealPath() : file)) {
                    String text = read(file);
                    chars += text.length();
                    SqlText.checkLength(chars);
                    request.add(text + "\n;", new Splice.Origin(file.toString(), 1, 0));
                }
            }
        }
    }

    /** Hidden files and folders are left out, as an editor's locks and git's own are. */
    private static List<Path> under(Path folder) throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(folder, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path inner, BasicFileAttributes attributes) {
                return !inner.equals(folder) && isHidden(inner)
                        ? FileVisitResult.SKIP_SUBTREE
                        : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (!isHidden(file) && file.toString().toLowerCase(Locale.ROOT).endsWith(".sql")) {
                    files.add(file);
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException cause) {
                throw new CommandFailure(
                        "cannot read " + file + " (" + cause.getClass().getSimpleName() + ")");
            }
        });
        if (files.isEmpty()) {
            throw new CommandFailure("there is no .sql file in " + folder);
        }
        files.sort(null);
        return files;
    }

    private static boolean isHidden(Path path) {
        return String.valueOf(path.getFileName()).startsWith(".");
    }

    /** A quote or a comment that one file leaves open would swallow the rules of the next. */
    private static String read(Path file) throws IOException {
        try {
            String text = SqlText.read(file);
            Outline.checkClosed(text);
            return text;
        } catch (MillraceException fault) {
            throw new CommandFailure(file + ", " + fault.getMessage());
        }
    }
}
