package dev.millrace.cli.storm;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Pausable;
import dev.millrace.bench.scenario.Scenario;
import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.output.Terminal;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A driver cannot signal a process on another machine, so each host does its own node's part of a scenario. */
@Command(
        name = "hinder",
        description = "Slows or pauses this host's node as a scenario says, while drivers elsewhere share the storm.",
        sortOptions = false,
        footerHeading = Terminal.EXAMPLES,
        footer = {
            "  millrace bench hinder --scenario slow-nodes --urls http://a:7400,http://b:7400 \\",
            "    --address a:7400 --pid 4242 --from 1801384200 --seconds 60"
        })
final class HinderCommand implements Callable<Integer> {
    @Option(
            names = "--scenario",
            required = true,
            paramLabel = "NAME",
            description = "slow-nodes, pausing-nodes or stolen-time.")
    private String scenarioName = "";

    @Option(names = "--urls", required = true, paramLabel = "URL", split = ",", description = "As the drivers have it.")
    private List<URI> urls = new ArrayList<>();

    @Option(names = "--address", required = true, paramLabel = "HOST:PORT", description = "This host's node.")
    private String address = "";

    @Option(names = "--pid", required = true, paramLabel = "PID", description = "That node's process.")
    private long pid;

    @Option(names = "--from", required = true, paramLabel = "T", description = "The storm's onset, in Unix seconds.")
    private long onsetSecond;

    @Option(names = "--seconds", required = true, paramLabel = "S", description = "The storm's length.")
    private int seconds;

    @Override
    public Integer call() throws InterruptedException {
        Scenario scenario = Scenario.named(scenarioName);
        if (urls.stream().noneMatch(url -> address.equals(url.getAuthority()))) {
            throw new CommandFailure("--urls does not list " + address);
        }
        if (pid < 1 || ProcessHandle.of(pid).isEmpty()) {
            throw new CommandFailure("no process has the id " + pid);
        }
        try (Signals signals = new Signals()) {
            // Ctrl-C must not leave the node stopped.
            Thread resume = new Thread(() -> signals.sendLast("CONT", pid));
            Runtime.getRuntime().addShutdownHook(resume);
            scenario.hinder(
                    new OwnNode(urls, address, pid, signals), 0, 1000L * seconds, new LoadClock(1000 * onsetSecond));
            Runtime.getRuntime().removeShutdownHook(resume);
        }
        return 0;
    }

    private record OwnNode(List<URI> urls, String address, long pid, Signals signals) implements Pausable {
        @Override
        public void pause(String node) {
            if (node.equals(address)) {
                signals.send("STOP", pid);
            }
        }

        @Override
        public void resume(String node) {
            if (node.equals(address)) {
                signals.send("CONT", pid);
            }
        }
    }
}
