package dev.millrace.client;

import dev.millrace.records.text.RecordFormat;
import dev.millrace.records.wire.Bytes;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** For the drill {@code java_producer}. Takes URLs, a stream, a producer's id and values. Sends each value in order, and waits only by closing. */
public class OrderedSender {
    @SuppressWarnings("FutureReturnValueIgnored") // Closing must report a failure by itself.
    public static void main(String[] args) {
        ProducerOptions options = ProducerOptions.DEFAULTS.withId(args[2]).withMaxInFlight(1);
        List<URI> urls = Arrays.stream(args[0].split(",")).map(URI::create).toList();
        try (MillraceClient client = MillraceClient.connect(urls);
                Producer producer = client.producer(args[1], options)) {
            for (String value : Arrays.asList(args).subList(3, args.length)) {
                producer.send(Bytes.of(("n\n" + value).getBytes(StandardCharsets.UTF_8)), RecordFormat.CSV);
            }
        }
    }
}
