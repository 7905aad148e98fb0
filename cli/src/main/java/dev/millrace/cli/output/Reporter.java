package dev.millrace.cli.output;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Gives a command {@code --json}, and says what the command did: in words, or as one line of JSON. */
public final class Reporter {
    @Spec(Spec.Target.MIXEE)
    private @Nullable CommandSpec spec;

    /**
     * Gains a form that programs can parse. It is off because people read words more easily. Turn it on in scripts. No
     * gain was measured, and it has no journal entry.
     */
    @Option(names = "--json", description = "Print JSON in place of words.")
    private boolean json;

    /** For a command whose JSON is the HTTP API's reply. */
    public void report(String words, String reply) {
        Objects.requireNonNull(spec).commandLine().getOut().println(json ? reply.strip() : words);
    }

    /** Its JSON is one object, with these fields. */
    public void report(String words, JsonText.Writing fields) {
        report(words, JsonText.of(out -> {
            out.writeStartObject();
            fields.writeTo(out);
            out.writeEndObject();
        }));
    }
}
