package dev.millrace.bench.scenario;

import dev.millrace.bench.LoadClock;
import dev.millrace.bench.Pausable;
import dev.millrace.bench.workload.Schedule;
import dev.millrace.client.ProducerOptions;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/**
 * A tenth of the nodes lose half of their time, in slices of 10 to 100 ms, as hosts do to other guests. Which ones keeps changing, and
 * no role is spared. Nothing is broken, so a mark fails the run.
 */
final class StolenTime extends OneCoreNodes {
    private static final int SHORTEST_SLICE_MS = 10;
    private static final int LONGEST_SLICE_MS = 100;
    private static final int SHORTEST_SPELL_MS = 1000;
    private static final int LONGEST_SPELL_MS = 5000;

    StolenTime() {
        super("stolen-time", 5_000_000, 40);
    }

    /** As in the plain storm, which is what runs on real hosts. */
    @Override
    public ProducerOptions producerOptions(int region, Schedule schedule, List<URI> nodes) {
        return ProducerOptions.DEFAULTS;
    }

    @Override
    public void hinder(Pausable nodes, long fromMs, long untilMs, LoadClock clock) throws InterruptedException {
        Stop.carryOut(stops(nodes.urls(), fromMs, untilMs, new Random(clock.startedAt())), nodes, clock);
    }

    /** Each of several thieves stays with a node for a spell, and then goes to one that has no thief. */
    static List<Stop> stops(List<URI> nodes, long fromMs, long untilMs, Random random) {
        List<Stop> stops = new ArrayList<>();
        long[] robbedUntilMs = new long[nodes.size()];
        Arrays.fill(robbedUntilMs, Long.MIN_VALUE);
        long[] freeAtMs = new long[tenthOf(nodes.size())];
        Arrays.fill(freeAtMs, fromMs);
        for (; freeAtMs[0] < untilMs; Arrays.sort(freeAtMs)) {
            long atMs = freeAtMs[0];
            int victim = random.nextInt(nodes.size());
            while (robbedUntilMs[victim] > atMs) {
                victim = random.nextInt(nodes.size());
            }
            long spellEndMs = Math.min(untilMs, atMs + random.nextInt(SHORTEST_SPELL_MS, LONGEST_SPELL_MS + 1));
            while (atMs < spellEndMs) {
                Stop stop = new Stop(nodes.get(victim).getAuthority(), atMs, atMs + slice(random));
                stops.add(stop);
                atMs = stop.untilMs() + slice(random);
            }
            robbedUntilMs[victim] = atMs;
            freeAtMs[0] = atMs;
        }
        return stops;
    }

    private static int slice(Random random) {
        return random.nextInt(SHORTEST_SLICE_MS, LONGEST_SLICE_MS + 1);
    }
}
