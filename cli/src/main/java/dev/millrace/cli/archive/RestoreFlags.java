package dev.millrace.cli.archive;

import dev.millrace.cluster.archive.ArchiveStore;
import dev.millrace.cluster.archive.Restorer;
import java.io.PrintWriter;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Lets a command that founds a cluster do so from an archive. */
public final class RestoreFlags {
    private static final String LAST = "last-deletion";

    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec spec;

    @Option(
            names = "--restore-from",
            paramLabel = "DIR",
            description = "Begin with what 'millrace backup' has put in this archive.")
    private @Nullable String place;

    @Option(
            names = "--as-of",
            paramLabel = "TIME",
            converter = TimeConverter.class,
            description =
                    "Restore a backup that was kept from before a DROP or PURGE: a time that 'backup --check' lists, or "
                            + LAST + ".")
    private @Nullable Long asOf;

    @Mixin
    private StoreFlags stores = new StoreFlags();

    public boolean isAsked() {
        if (place == null && asOf != null) {
            throw new CommandLine.ParameterException(
                    Objects.requireNonNull(spec).commandLine(), "--as-of needs --restore-from");
        }
        return place != null;
    }

    /** Refuses an archive that is half-written or lacks something, before any node is called. */
    public Restoration open() {
        ArchiveStore store = stores.forReading(Objects.requireNonNull(place));
        PrintWriter err = Objects.requireNonNull(spec).commandLine().getErr();
        return asOf == null
                ? new Restoration(store, err)
                : new Restoration(store, Restorer.asOf(asOf, store, Restoration::runTogether), err);
    }

    static final class TimeConverter implements CommandLine.ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            try {
                return text.equals(LAST)
                        ? Long.MAX_VALUE
                        : text.matches("\\d{1,18}")
                                ? Long.parseLong(text)
                                : Instant.parse(text).toEpochMilli();
            } catch (DateTimeParseException | ArithmeticException unfit) {
                throw new CommandLine.TypeConversionException(
                        "give a time such as 2027-01-10T04:30:00.250Z, epoch milliseconds, or " + LAST);
            }
        }
    }
}
