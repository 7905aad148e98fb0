package dev.millrace.bench.workload;

/** All that a seed and a load decide. */
public record Workload(Schedule schedule, ReadingGenerator generator, QueryMix queries) {
    public static Workload of(long seed, Load load) {
        Schedule schedule = new Schedule(seed, load);
        ReadingGenerator generator = new ReadingGenerator(seed);
        return new Workload(schedule, generator, new QueryMix(seed, schedule, generator));
    }

    public Load load() {
        return schedule.load();
    }
}
