package dev.millrace.server;

import dev.millrace.cluster.NodeOptions;
import dev.millrace.server.runtime.Address;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator chooses for a node.
 *
 * @param join as in {@link NodeOptions}; empty for a node that runs alone
 * @param security the folder of its certificate, or null to run without tokens and TLS
 * @param insecure whether it may then listen beyond loopback
 * @param awaitsInit whether a new cluster is founded only by {@code millrace init}
 */
public record NodeConfig(
        Path dataDir,
        Address address,
        List<Address> join,
        @Nullable String rack,
        String router,
        @Nullable Path security,
        boolean insecure,
        boolean awaitsInit) {

    /** Nodes that join others await {@code millrace init}, unless all are on loopback. A name that does not resolve is not. */
    public NodeConfig(
            Path dataDir,
            Address address,
            List<Address> join,
            @Nullable String rack,
            String router,
            @Nullable Path security,
            boolean insecure) {
        this(
                dataDir,
                address,
                join,
                rack,
                router,
                security,
                insecure,
                !join.isEmpty() && !(isLoopback(address) && join.stream().allMatch(NodeConfig::isLoopback)));
    }

    public NodeConfig awaitingInit() {
        return new NodeConfig(dataDir, address, join, rack, router, security, insecure, true);
    }

    /** The arguments of a launched node: each component in order, with an absent one empty. */
    public List<String> toArguments() {
        return List.of(
                dataDir.toString(),
                address.toString(),
                join.stream().map(Address::toString).collect(Collectors.joining(",")),
                Objects.requireNonNullElse(rack, ""),
                router,
                Objects.toString(security, ""),
                Boolean.toString(insecure),
                Boolean.toString(awaitsInit));
    }

    public static NodeConfig fromArguments(List<String> arguments) {
        String join = arguments.get(2);
        String rack = arguments.get(3);
        String security = arguments.get(5);
        return new NodeConfig(
                Path.of(arguments.get(0)),
                Address.parse(arguments.get(1)),
                join.isEmpty()
                        ? List.of()
                        : Stream.of(join.split(",")).map(Address::parse).toList(),
                rack.isEmpty() ? null : rack,
                arguments.get(4),
                security.isEmpty() ? null : Path.of(security),
                Boolean.parseBoolean(arguments.get(6)),
                Boolean.parseBoolean(arguments.get(7)));
    }

    NodeOptions toOptions(long shardBudget, boolean dealsEverything) {
        return new NodeOptions(
                join.stream().map(Address::toString).toList(), rack, router, shardBudget, awaitsInit, dealsEverything);
    }

    private static boolean isLoopback(Address address) {
        InetAddress host = address.httpSocket().getAddress();
        return host != null && host.isLoopbackAddress();
    }
}
