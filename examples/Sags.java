import dev.millrace.client.Cursor;
import dev.millrace.client.MillraceClient;
import dev.millrace.client.Producer;
import dev.millrace.client.Subscription;
import dev.millrace.client.SubscriptionListener;
import dev.millrace.client.Window;
import dev.millrace.records.Notice;
import java.net.URI;
import java.util.List;

/**
 * Creates a query, sends two readings, and prints the one that matches. With a JDK, in the release's folder:
 *
 * <pre>java -cp millrace.jar examples/Sags.java [URL]</pre>
 */
public class Sags {
    public static void main(String[] args) throws Exception {
        URI node = URI.create(args.length > 0 ? args[0] : "http://127.0.0.1:7400");
        try (MillraceClient client = MillraceClient.connect(List.of(node))) {
            client.sql("""
                    CREATE STREAM readings (meter_id BIGINT, feeder_id INT, kw DOUBLE, voltage DOUBLE);
                    CREATE QUERY java_sags AS SELECT meter_id, voltage FROM readings WHERE voltage < 207""");
            Subscription sags = client.subscribe(List.of(Cursor.fromStart("java_sags")), new SubscriptionListener() {
                @Override
                public void onWindow(Window window) {
                    System.out.println(window.rows());
                }

                @Override
                public void onShort(String query, Notice notice) {
                    System.err.println("Results may lack rows: " + notice.reason());
                }
            });

            // A producer batches and retries. Closing it waits until every row is saved.
            try (Producer producer = client.producer("readings")) {
                producer.append(1, 17, 2.5, 230.1);
                producer.append(2, 17, 3.1, 198.4);
            }

            // The subscription ends once it has given all that the dropped query found.
            client.sql("DROP QUERY java_sags");
            sags.await();
        }
    }
}
