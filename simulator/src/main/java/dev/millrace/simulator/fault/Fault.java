package dev.millrace.simulator.fault;

/** The kinds of fault. Each run draws some of them, so that the rare ones also get runs to themselves. */
public enum Fault {
    CRASH,
    POWER_CUT,
    POWER_CUT_EVERYWHERE,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    CUT_LINK,
    BAD_NETWORK,
    SLOW_LINKS,
    CLOCK_JUMP,
    CLOCK_JUMP_EVERYWHERE,
    SLOW_CPU,
    NO_IDLE_TIME,
    SLOW_DISK,
    FULL_DISK,
    FAILING_DISK,
    CORRUPT_DISK,
    EMPTY_DISK,
    OLD_DISK,
    SOURCE_LOST_MID_COPY,
    JOIN,
    DRAIN,
    DEATH,
    RETURN_FROM_LOST,
    CANCELLED_DRAIN,
    CRASH_MID_SPLIT,
    SMALL_DISKS,
    RESHAPE
}
