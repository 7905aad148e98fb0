package dev.millrace.cli.local;

import dev.millrace.cli.CommandFailure;
import dev.millrace.cluster.routing.Routers;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options that a node takes whether it is started alone or as one of a local cluster. */
final class NodeFlags {
    @Option(names = "--router", paramLabel = "NAME", description = "The routing rule. Default: ${DEFAULT-VALUE}.")
    private String router = Routers.DEFAULT;

    static NodeFlags parse(List<String> arguments) {
        try {
            return CommandLine.populateCommand(new NodeFlags(), arguments.toArray(String[]::new));
        } catch (CommandLine.ParameterException e) {
            throw new CommandFailure("bad node options: " + e.getMessage());
        }
    }

    /** Refuses an unknown name, before any node has been started with it. */
    String router() {
        Routers.named(router);
        return router;
    }

    List<String> toArguments() {
        return List.of("--router", router());
    }
}
