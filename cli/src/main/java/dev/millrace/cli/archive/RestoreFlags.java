package dev.millrace.cli.archive;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Lets a command that founds a cluster do so from an archive. */
public final class RestoreFlags {
    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec spec;

    @Option(
            names = "--restore-from",
            paramLabel = "DIR",
            description = "Begin with what 'millrace backup' has put in this archive.")
    private @Nullable String place;

    @Mixin
    private StoreFlags stores = new StoreFlags();

    public boolean isAsked() {
        return place != null;
    }

    /** Refuses an archive that is half-written or lacks something, before any node is called. */
    public Restoration open() {
        return new Restoration(
                stores.forReading(Objects.requireNonNull(place)),
                Objects.requireNonNull(spec).commandLine().getErr());
    }
}
