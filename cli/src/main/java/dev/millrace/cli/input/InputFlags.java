package dev.millrace.cli.input;

import dev.millrace.cli.CommandFailure;
import dev.millrace.records.MillraceException;
import dev.millrace.records.Schema;
import dev.millrace.records.text.DateOrder;
import dev.millrace.records.text.Dialect;
import dev.millrace.records.text.Dialect.DecimalMark;
import dev.millrace.records.text.EpochUnit;
import dev.millrace.records.text.FileTimes;
import dev.millrace.records.text.FileTimes.HourNumber;
import dev.millrace.records.text.FileTimes.RepeatedHour;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that settle what a file leaves in doubt. */
public final class InputFlags {
    enum Format {
        NDJSON,
        CSV
    }

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "The input's: csv or ndjson. Default: by its name, or else its first character.")
    @Nullable
    Format format;

    @Option(
            names = "--null",
            paramLabel = "MARK",
            description = "What stands for no value, such as '?' or -999. It may be repeated.")
    private List<String> nullMarks = new ArrayList<>();

    @Option(
            names = "--zone",
            paramLabel = "ZONE",
            description = "For times with no offset: UTC, +01:00 or a place such as Europe/Paris.")
    private @Nullable ZoneId zone;

    @Option(names = "--dates", paramLabel = "ORDER", description = "For dates such as 01/02/2027: dmy, mdy or ymd.")
    private @Nullable DateOrder dateOrder;

    @Option(
            names = "--epoch",
            paramLabel = "UNIT",
            description = "For times that are numbers: s, ms, us or ns since 1970, or a spreadsheet's days.")
    private @Nullable EpochUnit epochUnit;

    @Option(
            names = "--repeated-hour",
            paramLabel = "WHICH",
            description =
                    "For the hour that comes twice when the clocks go back: first, second, or infer from the rows' order.")
    private @Nullable RepeatedHour repeatedHour;

    @Option(
            names = "--hours",
            paramLabel = "COUNT",
            description = "For an hour that is a bare number, such as 1 to 24: clock, or elapsed since midnight.")
    private @Nullable HourNumber hourNumber;

    /**
     * Lets in a file whose meters missed the change to summer time. It is off because such a time may as well mean a
     * wrong zone. Turn it on when the zone is known to be right. No gain was measured, and it has no journal entry.
     */
    @Option(
            names = "--shift-skipped-hour",
            description = "Read a time that never came, when the clocks went forward, as if they had not.")
    private boolean shiftsSkippedHour;

    @Option(
            names = "--header",
            paramLabel = "NAMES",
            description = "The header of a CSV file that has none, with the file's separator, such as 'ts;kw'.")
    @Nullable
    String header;

    @Option(
            names = "--skip-lines",
            paramLabel = "START",
            description =
                    "Leave out the lines of CSV that start so, such as units, totals or a footer. Write empty fields as in ',,kW'. It may be repeated.")
    private List<String> notes = new ArrayList<>();

    @Option(
            names = "--decimal",
            paramLabel = "MARK",
            description = "point or comma. The other may then separate thousands.")
    private @Nullable DecimalMark decimalMark;

    @Option(
            names = "--column",
            paramLabel = "COLUMN=FIELD",
            description =
                    "Where a column is in the file: a field's name, a path such as ENERGY.Power, or a place such as '#1'. Name a time's column twice to join a date and a time of day.")
    private List<String> sources = new ArrayList<>();

    /**
     * Lets in a file with more fields than the stream has. It is off because a misspelt column would silently be NULL.
     * Turn it on when the further fields are not wanted. No gain was measured, and it has no journal entry.
     */
    @Option(names = "--skip-unknown", description = "Leave out the fields that are not columns.")
    boolean skipsUnknown;

    /** For one file. A {@code --column} that is for another of the command's files is left out. */
    Dialect dialectFor(Schema schema) {
        if (notes.contains("")) {
            throw new CommandFailure("--skip-lines needs the text that those lines start with");
        }
        List<Dialect.Source> own = sourcesIn(sources).stream()
                .filter(source -> source.isOf(schema))
                .toList();
        return Dialect.ofFile(Set.copyOf(nullMarks), List.copyOf(notes), decimalMark, own, newTimes());
    }

    /** Reads an option's time as a record's would be read. */
    public long parseTime(String option, String text) {
        try {
            return newTimes().parse(text);
        } catch (MillraceException error) {
            throw new CommandFailure(option + ": " + error.getMessage());
        }
    }

    private FileTimes newTimes() {
        return new FileTimes(zone, dateOrder, epochUnit, repeatedHour, shiftsSkippedHour, hourNumber);
    }

    /** Refuses a {@code --column} that none of the command's streams has. */
    public void checkColumns(List<Schema> schemas) {
        for (Dialect.Source source : sourcesIn(sources)) {
            if (schemas.stream().noneMatch(schema -> source.isOf(schema))) {
                throw new CommandFailure("--column names " + source.column() + ", and there is no such column");
            }
        }
    }

    /** Of the values of {@code --column}. */
    public static List<Dialect.Source> sourcesIn(List<String> sources) {
        return sources.stream()
                .map(text -> {
                    String[] parts = text.split("=", 2);
                    if (parts.length < 2) {
                        throw new CommandFailure("--column takes COLUMN=FIELD, and not '" + text + "'");
                    }
                    return new Dialect.Source(parts[0], parts[1]);
                })
                .toList();
    }

    /** The schema by which records for this stream are parsed. */
    public Schema readAs(Schema stream) {
        return skipsUnknown
                ? new Schema(stream.columns(), true, stream.version(), stream.key(), stream.watermark())
                : stream;
    }
}
