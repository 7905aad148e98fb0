package dev.millrace.bench.scenario;

/** A hundred subscribers stop reading for the whole storm. The others must keep the bound, and none may miss a window. */
final class SlowSubscribers extends OneCoreNodes {
    SlowSubscribers() {
        super("slow-subscribers", 3_000_000, 60);
    }

    @Override
    public long calmAfterMs() {
        return 10_000;
    }

    @Override
    public int stalledSubscribers() {
        return 100;
    }
}
