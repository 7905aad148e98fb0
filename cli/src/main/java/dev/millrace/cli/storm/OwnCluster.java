package dev.millrace.cli.storm;

import dev.millrace.bench.Cluster;
import dev.millrace.cli.CommandFailure;
import dev.millrace.cli.local.LocalCluster;
import dev.millrace.cli.local.LocalNode;
import dev.millrace.client.ClientOptions;
import java.net.URI;
import java.util.List;

/** A cluster that was started for the run. */
record OwnCluster(LocalCluster local, Signals signals) implements Cluster {
    @Override
    public List<URI> urls() {
        return local.nodes().stream().map(LocalNode::url).toList();
    }

    @Override
    public ClientOptions clientOptions() {
        return ClientOptions.DEFAULTS.withCredentials(local.credentials());
    }

    @Override
    public List<Long> pids() {
        return local.nodes().stream().map(LocalNode::pid).toList();
    }

    @Override
    public void kill(String node) {
        signal("KILL", node);
    }

    @Override
    public void restart(String node) {
        local.start();
    }

    @Override
    public void stopAndStart(String node) {
        local.restart(nodeAt(node).id());
    }

    @Override
    public void pause(String node) {
        signal("STOP", node);
    }

    @Override
    public void resume(String node) {
        signal("CONT", node);
    }

    @Override
    public void release() {
        signals.close();
        local.stop();
    }

    private void signal(String name, String address) {
        signals.send(name, nodeAt(address).pid());
    }

    private LocalNode nodeAt(String address) {
        return local.nodes().stream()
                .filter(node -> node.address().equals(address))
                .findFirst()
                .orElseThrow(() -> new CommandFailure("the status names a node that was not started here: " + address));
    }
}
