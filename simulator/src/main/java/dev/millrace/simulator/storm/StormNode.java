package dev.millrace.simulator.storm;

import dev.millrace.cluster.Node;
import dev.millrace.cluster.NodeOptions;
import dev.millrace.cluster.runtime.Environment;
import dev.millrace.simulator.world.Machine;
import dev.millrace.simulator.world.World;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A machine of the storm, with its node and the way to it from the clients. */
final class StormNode {
    private final World world;
    private final Machine machine;
    private final NodeOptions options;
    private final CostTable costs;
    private @Nullable Node node;

    StormNode(World world, Machine machine, NodeOptions options, CostTable costs) {
        this.world = world;
        this.machine = machine;
        this.options = options;
        this.costs = costs;
    }

    Machine machine() {
        return machine;
    }

    String address() {
        return machine.address();
    }

    String rack() {
        return Objects.requireNonNull(options.rack());
    }

    /** Null unless it is running. */
    @Nullable
    Node running() {
        return machine.isUp() && !machine.isPaused() ? node : null;
    }

    void start() {
        node = null;
        Environment environment = machine.start();
        machine.execute(() -> node = new Node(environment, options));
    }

    /** Carries a client's request in. It is lost if the node is down. */
    void request(int bytes, Consumer<Node> handler) {
        Runnable read = () -> machine.serveClient(costs.ofHttp(bytes), () -> {
            if (node != null) {
                handler.accept(node);
            }
        });
        world.network().afterDelay(() -> machine.card().receive(bytes, read));
    }

    /** Carries a short reply out. */
    void reply(Runnable onArrival) {
        machine.serveClient(costs.ofHttp(0), () -> world.network().afterDelay(onArrival));
    }

    void sendResults(int bytes, Runnable onSent) {
        machine.serveClient(costs.ofResults(bytes), () -> machine.card().send(bytes, onSent));
    }
}
