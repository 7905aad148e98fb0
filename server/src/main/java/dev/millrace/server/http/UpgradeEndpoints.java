package dev.millrace.server.http;

import dev.millrace.cluster.access.Upgrades;
import dev.millrace.cluster.definitions.Outdated;
import dev.millrace.cluster.runtime.Build;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cluster's level, and its nodes' builds. */
final class UpgradeEndpoints {
    record NodeReply(
            String address,
            @Nullable String release,
            @Nullable Integer level) {}

    record StatusReply(int level, List<NodeReply> nodes, List<Outdated.Query> outdated) {}

    private UpgradeEndpoints() {}

    static Call status(Request request) {
        return Call.withoutBody(() -> request.reply(request.node().upgradeStatus(), UpgradeEndpoints::describe));
    }

    static Call finalizeUpgrade(Request request) {
        return Call.withoutBody(() -> request.reply(request.node().finalizeUpgrade(), UpgradeEndpoints::describe));
    }

    private static StatusReply describe(Upgrades.Status status) {
        return new StatusReply(
                status.level(),
                status.nodes().stream().map(UpgradeEndpoints::describeNode).toList(),
                status.outdated());
    }

    private static NodeReply describeNode(Upgrades.NodeBuild node) {
        Build build = node.build();
        return build == null
                ? new NodeReply(node.address(), null, null)
                : new NodeReply(node.address(), build.release(), build.level());
    }
}
