import dev.millrace.client.*;
import java.net.URI;
import java.util.*;
import java.util.concurrent.*;

/** Follows the same queries in three ways at once, and prints how late each way's windows were. Arguments: seconds, then the nodes' URLs. */
public class Follow {
    static final int QUERIES = 16;
    static final int SUBSCRIBERS = 24;
    static volatile long from = Long.MAX_VALUE;

    /** One subscription. One that moves leaves its node whenever a progress line has come 30 ms late. */
    static class Follower implements SubscriptionListener {
        final MillraceClient client;
        final Map<Long, Long> worstBySecond;
        final boolean moves;
        final Map<String, Long> last = new HashMap<>();
        Subscription subscription;
        long heardAt;
        static volatile long faults;

        Follower(MillraceClient client, Map<Long, Long> worstBySecond, boolean moves) {
            this.client = client;
            this.worstBySecond = worstBySecond;
            this.moves = moves;
        }

        synchronized void open(List<Cursor> cursors) {
            heardAt = 0;
            subscription = client.subscribe(cursors, this);
        }

        public synchronized void onWindow(Window window) {
            Long before = last.put(window.query(), window.end());
            faults += before != null && window.end() != before + 1000 ? 1 : 0;
            if (window.end() >= from) {
                worstBySecond.merge(window.end(), System.currentTimeMillis() - window.end(), Math::max);
            }
        }

        public void onRepeatedWindow(String query, long end) {
            faults++;
        }

        public void onLoss(String query, long lostFrom, long to) {}

        public synchronized void onProgress(long progress) {
            long now = System.currentTimeMillis();
            boolean isLate = heardAt > 0 && now - heardAt > 130;
            heardAt = now;
            if (moves && isLate) {
                subscription.close();
                open(subscription.cursors());
            }
        }
    }

    public static void main(String[] args) throws Exception {
        List<URI> nodes = Arrays.stream(args).skip(1).map(URI::create).toList();
        MillraceClient entry = MillraceClient.connect(nodes.subList(nodes.size() - 1, nodes.size()));
        StringBuilder sql = new StringBuilder("CREATE STREAM s (id INT);");
        List<Cursor> cursors = new ArrayList<>();
        for (int id = 0; id < QUERIES; id++) {
            sql.append("CREATE QUERY q%d AS SELECT COUNT(*) AS n FROM TUMBLE(s, accepted_at, INTERVAL '1' SECOND) WHERE id = %d GROUP BY window_end;".formatted(id, id));
            cursors.add(Cursor.fromNow("q" + id));
        }
        entry.sql(sql.toString());
        Map<String, Map<Long, Long>> ways = new TreeMap<>();
        for (String way : List.of("one node", "moves", "two nodes")) {
            ways.put(way, new ConcurrentHashMap<>());
            MillraceClient client = MillraceClient.connect(nodes, ClientOptions.DEFAULTS.withSecondFeeds(way.equals("two nodes")));
            for (int each = 0; each < SUBSCRIBERS; each++) {
                new Follower(client, ways.get(way), way.equals("moves")).open(cursors);
            }
        }
        Producer producer = entry.producer("s");
        from = System.currentTimeMillis() + 15_000;
        for (long until = from + 1000 * Long.parseLong(args[0]); System.currentTimeMillis() < until; Thread.sleep(50)) {
            for (int id = 0; id < QUERIES; id++) {
                producer.append(id);
            }
        }
        ways.forEach((way, worst) -> {
            List<Long> sorted = worst.values().stream().sorted().toList();
            System.out.printf("%-10s seconds %d, median %d, 90%% %d, worst %d, over 60 ms %d%n", way, sorted.size(), sorted.get(sorted.size() / 2),
                    sorted.get(sorted.size() * 9 / 10), sorted.get(sorted.size() - 1), sorted.stream().filter(ms -> ms > 60).count());
        });
        System.out.println("Repeated or missing: " + Follower.faults);
        System.exit(0);
    }
}
