package dev.millrace.cli.storm;

import picocli.CommandLine.Command;

@Command(
        name = "bench",
        description = "Runs a benchmark.",
        subcommands = {StormCommand.class, HinderCommand.class})
public final class BenchCommand {}
