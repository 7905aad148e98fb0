package dev.millrace.cli.local;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.millrace.cli.CommandFailure;
import dev.millrace.client.transport.Json;
import dev.millrace.cluster.consensus.RaftConsensus;
import dev.millrace.records.MillraceException;
import dev.millrace.records.text.JsonValues;
import dev.millrace.records.wire.Bytes;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The content of {@code cluster.json}.
 *
 * @param founders how many of the first nodes are on every node's join list. Once it is over 1, it stays the same
 * @param founded whether the nodes have ever formed a cluster. They then form no other unasked
 */
record ClusterFile(int founders, boolean founded, List<LocalNode> nodes) {
    private static final String NAME = "cluster.json";

    static Optional<ClusterFile> read(Path dir) throws IOException {
        Path file = dir.resolve(NAME);
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        try {
            Map<String, Object> fields = Json.parseObject(Bytes.of(Files.readAllBytes(file)));
            int founders = Json.field(fields, "founders", Long.class).intValue();
            return Optional.of(new ClusterFile(
                    founders,
                    !Objects.equals(fields.get("founded"), false),
                    Json.objects(fields, "nodes", ClusterFile::readNode)));
        } catch (MillraceException e) {
            throw new CommandFailure(file + " is damaged, or was not written by 'cluster start'");
        }
    }

    static void delete(Path dir) throws IOException {
        Files.deleteIfExists(dir.resolve(NAME));
    }

    /** A lone founder that lost its disk would found again, so its list grows with its cluster. */
    ClusterFile withFounders(int wanted) {
        return founders > 1 ? this : new ClusterFile(wanted, founded, nodes);
    }

    /** Notes whether they have formed a cluster by now. */
    ClusterFile withNodes(List<LocalNode> latest) {
        return new ClusterFile(founders, founded || latest.stream().anyMatch(ClusterFile::hasData), latest);
    }

    boolean hasLostEveryFolder() {
        return founded && nodes.stream().noneMatch(ClusterFile::hasData);
    }

    /** The ids to join. Founders that have lost their disks must not found again while another node's folder has the cluster's data. */
    IntStream joinList() {
        return IntStream.concat(
                IntStream.range(0, founders),
                nodes.stream()
                        .filter(node -> node.id() >= founders && hasData(node))
                        .mapToInt(LocalNode::id));
    }

    /** Replaces the file in one step, since other programs read it at any time. */
    void write(Path dir) throws IOException {
        Path draft = dir.resolve(NAME + ".new");
        try (JsonGenerator out = JsonValues.newGenerator(Files.newOutputStream(draft))) {
            out.useDefaultPrettyPrinter().writeStartObject();
            out.writeNumberField("founders", founders);
            out.writeBooleanField("founded", founded);
            writeNodes(nodes, out);
            out.writeEndObject();
            out.writeRaw('\n');
        }
        try (FileChannel written = FileChannel.open(draft, StandardOpenOption.WRITE)) {
            written.force(false);
        }
        Files.move(draft, dir.resolve(NAME), StandardCopyOption.ATOMIC_MOVE);
    }

    static void writeNodes(List<LocalNode> nodes, JsonGenerator out) throws IOException {
        out.writeArrayFieldStart("nodes");
        for (LocalNode node : nodes) {
            out.writeStartObject();
            out.writeNumberField("id", node.id());
            out.writeStringField("url", node.url().toString());
            out.writeNumberField("pid", node.pid());
            out.writeStringField("data_dir", node.dataDir().toString());
            out.writeEndObject();
        }
        out.writeEndArray();
    }

    private static boolean hasData(LocalNode node) {
        return Files.exists(node.dataDir().resolve(RaftConsensus.CLUSTER_FILE));
    }

    private static LocalNode readNode(Map<?, ?> fields) {
        return new LocalNode(
                Json.field(fields, "id", Long.class).intValue(),
                URI.create(Json.field(fields, "url", String.class)),
                Json.field(fields, "pid", Long.class),
                Path.of(Json.field(fields, "data_dir", String.class)));
    }
}
