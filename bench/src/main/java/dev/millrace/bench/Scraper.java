package dev.millrace.bench;

import dev.millrace.bench.measure.Phase;
import dev.millrace.bench.measure.Scrape;
import dev.millrace.bench.measure.SlowSecond;
import dev.millrace.bench.workload.Load;
import dev.millrace.client.ClientOptions;
import dev.millrace.client.MillraceClient;
import dev.millrace.records.MillraceException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;

/** Reads every node's metrics at the edges of each phase. A node that does not answer is left out. Safe for any number of threads. */
final class Scraper {
    /** A reading comes this long before its edge, clear of the windows that close on a whole second and of the storm's onset. */
    private static final long LEAD_MS = 500;

    private static final int AT_ONCE = 16;
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Cluster cluster;
    private final Map<Phase, List<Scrape>> growths = new ConcurrentHashMap<>();

    Scraper(Cluster cluster) {
        this.cluster = cluster;
    }

    /** A node's first page loads a library, which is better done before anything is timed. */
    void warmUp() throws InterruptedException {
        readAll();
    }

    /** Returns at about the storm's end. */
    void follow(Load load, LoadClock clock) throws InterruptedException {
        clock.sleepUntil(-LEAD_MS);
        Map<URI, Scrape> before = readAll();
        for (Phase phase : Phase.values()) {
            if (phase.untilMs(load) > phase.fromMs(load)) {
                clock.sleepUntil(phase.untilMs(load) - LEAD_MS);
                Map<URI, Scrape> after = readAll();
                growths.put(phase, between(before, after));
                before = after;
            }
        }
    }

    /** How much the counters grew, for each node that ran throughout the phase. */
    List<Scrape> growths(Phase phase) {
        return growths.getOrDefault(phase, List.of());
    }

    private static List<Scrape> between(Map<URI, Scrape> before, Map<URI, Scrape> after) {
        List<Scrape> grown = new ArrayList<>();
        before.forEach((url, earlier) -> {
            Scrape later = after.get(url);
            if (later != null) {
                later.growthSince(earlier).ifPresent(grown::add);
            }
        });
        return grown;
    }

    /** Call it once the load is over. */
    List<SlowSecond> slowSeconds(Load load, LoadClock clock) throws InterruptedException {
        Map<String, String> pages = new HashMap<>();
        readAll("/v1/slowest", page -> page).forEach((url, page) -> pages.put(url.getAuthority(), page));
        return SlowSecond.of(pages, clock.startedAt(), load.stormEndMs());
    }

    private Map<URI, Scrape> readAll() throws InterruptedException {
        return readAll("/metrics", page -> Scrape.parse(System.nanoTime() / 1e9, page));
    }

    private <T> Map<URI, T> readAll(String path, Function<String, T> parse) throws InterruptedException {
        Map<URI, T> pages = new ConcurrentHashMap<>();
        List<Callable<Object>> reads = cluster.urls().stream()
                .map(url -> Executors.callable(() -> read(url, path, page -> pages.put(url, parse.apply(page)))))
                .toList();
        ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);
        try {
            threads.invokeAll(reads);
        } finally {
            threads.shutdownNow();
        }
        return pages;
    }

    private void read(URI url, String path, Consumer<String> take) {
        ClientOptions options = cluster.clientOptions().withThreads(1).withTimeout(PATIENCE);
        try (MillraceClient node = MillraceClient.connect(List.of(url), options)) {
            take.accept(node.get(path));
        } catch (MillraceException e) {
            // A fault run has stopped it, or it is too busy. The verdict does not depend on this.
        }
    }
}
