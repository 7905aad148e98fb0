package dev.millrace.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.millrace.client.FakeNode.Received;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Some fake nodes, and a client of them. */
final class FakeCluster implements AutoCloseable {
    final List<FakeNode> nodes;
    final MillraceClient client;

    private final BlockingQueue<Received> requests = new LinkedBlockingQueue<>();

    FakeCluster(int size) {
        nodes = Stream.generate(() -> new FakeNode(requests)).limit(size).toList();
        client = MillraceClient.connect(nodes.stream().map(FakeNode::url).toList());
    }

    Received next() throws InterruptedException {
        Received request = requests.poll(FakeNode.PATIENCE_S, TimeUnit.SECONDS);
        assertThat(request).as("a request").isNotNull();
        return request;
    }

    boolean hasRequest() {
        return !requests.isEmpty();
    }

    /** Acknowledges the first request with this number. Earlier numbers are late copies, which a slow machine can cause. */
    Received ack(long sequence) throws InterruptedException, IOException {
        Received request = next();
        while (request.sequence() < sequence) {
            request = next();
        }
        request.ack();
        return request;
    }

    @Override
    public void close() {
        client.close();
        nodes.forEach(FakeNode::close);
    }
}
