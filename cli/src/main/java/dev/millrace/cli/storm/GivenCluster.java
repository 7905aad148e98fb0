package dev.millrace.cli.storm;

import dev.millrace.bench.Cluster;
import dev.millrace.cli.CommandFailure;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.Credentials;
import java.net.URI;
import java.util.List;

/** Someone else's running cluster, whose processes are left alone. */
record GivenCluster(List<URI> urls, Credentials credentials) implements Cluster {
    @Override
    public ClientOptions clientOptions() {
        return ClientOptions.DEFAULTS.withCredentials(credentials);
    }

    @Override
    public List<Long> pids() {
        return List.of();
    }

    @Override
    public void kill(String node) {
        throw notOurs();
    }

    @Override
    public void restart(String node) {
        throw notOurs();
    }

    @Override
    public void stopAndStart(String node) {
        throw notOurs();
    }

    @Override
    public void pause(String node) {
        throw notOurs();
    }

    @Override
    public void resume(String node) {
        throw notOurs();
    }

    @Override
    public void release() {}

    private static CommandFailure notOurs() {
        return new CommandFailure("faults need a cluster that the benchmark started itself");
    }
}
