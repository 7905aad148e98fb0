package dev.millrace.cli.storm;

import picocli.CommandLine.Command;

@Command(name = "bench", description = "Runs a benchmark.", subcommands = StormCommand.class)
public final class BenchCommand {}
