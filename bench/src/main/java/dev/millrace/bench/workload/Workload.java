package dev.millrace.bench.workload;

/** All that a seed and a load decide. */
public record Workload(Schedule schedule, ReadingGenerator generator, QueryMix queries) {
    public static Workload of(long seed, Load load) {
        return of(seed, load, Schedule.MAX_REQUEST_ROWS);
    }

    public static Workload of(long seed, Load load, int mostRequestRows) {
        Schedule schedule = new Schedule(seed, load, mostRequestRows);
        ReadingGenerator byRegion = new ReadingGenerator(seed);
        ReadingGenerator generator = load.shuffled() ? new ReadingGenerator(seed, schedule) : byRegion;
        return new Workload(schedule, generator, new QueryMix(seed, schedule, byRegion));
    }

    public Load load() {
        return schedule.load();
    }
}
