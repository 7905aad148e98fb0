package dev.millrace.cli.run;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.input.InputFlags;
import dev.millrace.cli.input.Progress;
import dev.millrace.cli.input.SqlText;
import dev.millrace.cli.output.Terminal;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "run",
        description =
                "Runs queries and alarms over files, with no cluster. Each record arrives at its own time, whatever its place in the file.",
        footerHeading = Terminal.EXAMPLES,
        footer = {
            "  millrace run queries.sql storm.csv",
            "  millrace run queries.sql readings=march.csv meters=meters.csv --query sag -o sags.csv",
            "  millrace run queries.sql export.txt --zone Europe/Paris --null '?' --json"
        })
public final class RunCommand implements Callable<Integer> {
    /** Names that promise a format which text is not. */
    private static final Pattern NOT_TEXT = Pattern.compile(
            ".*\\.(parquet|pq|orc|avro|arrow|feather|xlsx?|ods|h5|hdf5|db|sqlite3?|duckdb|pdf|gz|zip|bz2|xz|zst)");

    @Spec
    private @Nullable CommandSpec spec;

    @Parameters(index = "0", paramLabel = "SQL_FILE", description = "The streams, tables, queries and alarms.")
    private Path statements = Path.of("");

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "[NAME=]FILE",
            description =
                    "Records, or - for standard input. With no NAME, they are for the stream or table that the file is named after, or else the only stream.")
    private List<String> files = new ArrayList<>();

    @Option(
            names = {"-q", "--query"},
            split = ",",
            paramLabel = "NAME",
            description = "Run only these. Default: all.")
    private List<String> queries = new ArrayList<>();

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Default: standard output.")
    private @Nullable Path outputFile;

    @Option(
            names = "--as",
            paramLabel = "FORMAT",
            description = "table, csv or ndjson. Default: by the output's name, or else table.")
    private Output.@Nullable Format format;

    /**
     * Gains the lines that a cluster would give, with their marks. It is off because people read a table more easily,
     * and it can slow alerts down. Turn it on to compare with a cluster, or in scripts. No gain was measured; see
     * journal/bugs/e10-run-differs-and-export-fails.md.
     */
    @Option(names = "--json", description = "The same as --as ndjson: a line for each window, as the HTTP API gives.")
    private boolean json;

    @Option(
            names = "--time",
            paramLabel = "COLUMN",
            description =
                    "When each record arrives, unless it has an accepted_at field. Default: the watermark's column, or the only TIMESTAMP.")
    private @Nullable String timeColumn;

    @Option(
            names = "--until",
            paramLabel = "TIME",
            description =
                    "Let the clock run on to this time, such as 2027-01-31T08:30:00Z. Default: the last record's.")
    private @Nullable String until;

    @Mixin
    private InputFlags input = new InputFlags();

    @Override
    public Integer call() throws IOException {
        CommandLine command = Objects.requireNonNull(spec).commandLine();
        Script script = new Script(SqlText.read(statements));
        List<ResultShape> shapes =
                script.queries(queries).stream().map(ResultShape::of).toList();
        List<Arrivals> arrivals = script.sources().stream()
                .map(source -> new Arrivals(source, timeColumn))
                .toList();
        input.checkColumns(arrivals.stream().map(Arrivals::fileSchema).toList());
        checkTimeColumn(arrivals);
        List<DataFile> data =
                files.stream().map(file -> DataFile.of(file, script)).toList();
        checkOutput(data);
        Output.Format chosen = format();
        Long lastTime = until == null ? null : input.parseTime("--until", until);
        try (Timeline timeline = new Timeline();
                Progress progress = new Progress(command.getErr())) {
            for (DataFile file : data) {
                timeline.read(file.path(), arrivals.get(file.source().id()), input, progress);
            }
            Trial trial = new Trial(script, shapes, arrivals, timeline);
            if (lastTime != null) {
                trial.lastUntil(lastTime);
            }
            return report(trial, chosen, shapes, progress, command);
        }
    }

    private int report(
            Trial trial, Output.Format chosen, List<ResultShape> shapes, Progress progress, CommandLine command)
            throws IOException {
        PrintWriter out = outputFile == null
                ? progress.yieldingTo(command.getOut())
                : new PrintWriter(outputFile.toFile(), StandardCharsets.UTF_8);
        List<String> notes = new ArrayList<>();
        List<String> stops = trial.run(chosen.open(shapes, out), out::checkError, progress, notes::add);
        boolean failed = out.checkError();
        if (outputFile != null) {
            out.close();
            if (failed) {
                throw new CommandFailure("could not write all the results to " + outputFile);
            }
        }
        Stream.concat(notes.stream(), stops.stream())
                .forEach(note -> command.getErr().println("-- " + Terminal.plain(note)));
        return stops.isEmpty() && !failed ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }

    private Output.Format format() {
        String name = String.valueOf(outputFile).toLowerCase(Locale.ROOT);
        Matcher binary = NOT_TEXT.matcher(name);
        if (binary.matches()) {
            throw new CommandFailure("run writes only text, and no ." + binary.group(1)
                    + " files. Give --output a name that ends in .csv, .ndjson or .txt, and convert that");
        } else if (format != null) {
            return format;
        } else if (json || name.matches(".*\\.((nd)?json|jsonl)")) {
            return Output.Format.NDJSON;
        }
        return name.endsWith(".csv") ? Output.Format.CSV : Output.Format.TABLE;
    }

    private void checkTimeColumn(List<Arrivals> arrivals) {
        if (timeColumn != null
                && arrivals.stream().noneMatch(stream -> timeColumn.equalsIgnoreCase(stream.timeColumnName()))) {
            throw new CommandFailure("--time names " + timeColumn + ", and no stream has such a TIMESTAMP column");
        }
    }

    private void checkOutput(List<DataFile> data) throws IOException {
        for (Path path : Stream.concat(Stream.of(statements), data.stream().map(DataFile::path))
                .toList()) {
            if (outputFile != null
                    && Files.exists(outputFile)
                    && Files.exists(path)
                    && Files.isSameFile(path, outputFile)) {
                throw new CommandFailure("the output would overwrite " + path);
            }
        }
    }
}
