package dev.millrace.cli;

import dev.millrace.cli.storm.BenchCommand;
import dev.millrace.cli.storm.DemoCommand;
import dev.millrace.records.MillraceException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;

/** The root command. It turns every expected failure into one line and an exit code. */
@Command(
        name = "millrace",
        description = "A parallel continuous query engine that routes work by backlog.",
        mixinStandardHelpOptions = true,
        version = "millrace 0.1.0",
        scope = ScopeType.INHERIT,
        usageHelpWidth = 100)
public final class Millrace {
    private static final List<Class<?>> COMMANDS = List.of(DemoCommand.class, BenchCommand.class);

    private Millrace() {}

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        CommandLine root = new CommandLine(new Millrace());
        COMMANDS.forEach(root::addSubcommand);
        return root.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(Millrace::reportUsage)
                .setExecutionExceptionHandler(Millrace::reportFailure);
    }

    private static int reportUsage(ParameterException mistake, String[] args) {
        CommandLine command = mistake.getCommandLine();
        String name = command.getCommandSpec().qualifiedName();
        command.getErr().println("millrace: " + mistake.getMessage() + " (see '" + name + " --help')");
        return CommandLine.ExitCode.USAGE;
    }

    private static int reportFailure(Exception failure, CommandLine command, ParseResult parsed) throws Exception {
        if (failure instanceof CommandFailure
                || failure instanceof MillraceException
                || failure instanceof IOException
                || failure instanceof UncheckedIOException) {
            command.getErr().println("millrace: " + failure.getMessage());
            return 1;
        }
        throw failure;
    }
}
