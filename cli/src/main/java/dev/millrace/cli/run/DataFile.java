package dev.millrace.cli.run;

import dev.millrace.cli.CommandFailure;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A file, and the stream or table that its records are for. */
record DataFile(Script.Source source, Path path) {
    /** From {@code NAME=FILE} or {@code FILE}. */
    static DataFile of(String argument, Script script) {
        String[] parts = argument.split("=", 2);
        if (parts.length == 2 && !Files.exists(Path.of(argument))) {
            Script.Source named = script.findSource(parts[0]);
            if (named == null) {
                throw new CommandFailure("the statements create no stream or table named " + parts[0]);
            }
            return new DataFile(named, Path.of(parts[1]));
        }
        Path path = Path.of(argument);
        Script.Source namesake =
                script.findSource(String.valueOf(path.getFileName()).replaceFirst("\\..*", ""));
        List<Script.Source> streams = script.sources().stream()
                .filter(source -> !source.schema().isTable())
                .toList();
        if (namesake == null && streams.size() != 1) {
            throw new CommandFailure("say which stream " + argument + " is for, as in STREAM=" + argument);
        }
        return new DataFile(namesake != null ? namesake : streams.get(0), path);
    }
}
