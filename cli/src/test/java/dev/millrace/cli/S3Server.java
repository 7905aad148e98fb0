package dev.millrace.cli;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import dev.millrace.server.runtime.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** S3Proxy in a process of its own, on loopback. It checks signatures, and keeps one bucket in memory. The build fetches its jar. */
final class S3Server implements AutoCloseable {
    static final String BUCKET = "vault";

    /** For what a test does to the bucket behind the product's back. */
    final Client client;

    final String endpointFlag;
    final String keyFlag;

    private final ChildJvm process;

    S3Server(Path dir) throws IOException, InterruptedException {
        String endpoint = "http://127.0.0.1:" + FreePorts.inARow(1);
        Path settings = Files.write(
                dir.resolve("s3proxy.conf"),
                List.of(
                        "s3proxy.endpoint=" + endpoint,
                        "s3proxy.authorization=aws-v4",
                        "s3proxy.identity=operator",
                        "s3proxy.credential=sesame",
                        "jclouds.provider=transient",
                        "jclouds.identity=none",
                        "jclouds.credential=none"));
        process = new ChildJvm(
                dir.resolve("s3proxy.log"),
                List.of("-cp", "target/s3proxy.jar"),
                "org.gaul.s3proxy.Main",
                "--properties",
                settings.toString());
        process.awaitOutput("Started Server@");
        client = Client.s3()
                .region("us-east-1")
                .accessKey("operator")
                .secretKey("sesame")
                .baseUrlFactory((service, region) -> endpoint)
                .build();
        client.path(BUCKET).method(HttpMethod.PUT).execute();
        endpointFlag = "--s3-endpoint=" + endpoint;
        keyFlag = "--s3-key-file=" + Files.write(dir.resolve("s3.keys"), List.of("operator", "sesame"));
    }

    @Override
    public void close() {
        process.close();
    }
}
