package dev.millrace.bench.scenario;

/** Nothing is wrong, and the storm enters evenly. The other scenarios' rates are set from the highest that this passes. */
final class Healthy extends OneCoreNodes {
    Healthy() {
        super("healthy", 3_000_000, 40);
    }
}
