package dev.millrace.bench.workload;

/** All that a seed and a load decide. */
public record Workload(Schedule schedule, ReadingGenerator generator, QueryMix queries) {
    public static Workload of(long seed, Load load) {
        Schedule schedule = new Schedule(seed, load);
        ReadingGenerator byRegion = new ReadingGenerator(seed);
        ReadingGenerator generator = load.shuffled() ? new ReadingGenerator(seed, schedule) : byRegion;
        return new Workload(schedule, generator, new QueryMix(seed, schedule, byRegion));
    }

    public Load load() {
        return schedule.load();
    }
}
