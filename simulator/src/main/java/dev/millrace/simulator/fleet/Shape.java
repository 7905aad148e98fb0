package dev.millrace.simulator.fleet;

import dev.millrace.cluster.NodeOptions;

/**
 * What a cluster is made of.
 *
 * @param racks 0 if every node is a failure domain of its own
 * @param memoryBytes what the queues and caches are sized by
 * @param dealsEverything as in {@link NodeOptions}
 */
public record Shape(
        int nodes,
        int racks,
        int mostCpus,
        long memoryBytes,
        long heapBytes,
        long shardBudget,
        boolean dealsEverything) {
    /** Far below a real heap, so that a small load fills the caches and queues. */
    private static final long LEAST_MEMORY_BYTES = 128 << 10;

    /** No query of a run comes near the limits of a heap this large. */
    private static final long AMPLE_HEAP_BYTES = 64 << 20;

    public Shape(int nodes, int racks, int mostCpus, long memoryBytes, long heapBytes, long shardBudget) {
        this(nodes, racks, mostCpus, memoryBytes, heapBytes, shardBudget, false);
    }

    public Shape(int nodes, int racks, int mostCpus, long memoryBytes, long shardBudget) {
        this(nodes, racks, mostCpus, memoryBytes, Math.max(AMPLE_HEAP_BYTES, memoryBytes), shardBudget);
    }

    /** Mostly small, since those runs are quick. There is one relay from 18 nodes, and several at 40 and 70. */
    public static Shape draw(Dice dice) {
        int roll = dice.between(1, 100);
        int nodes = sizeFor(roll, dice);
        int racks = dice.chance(0.3) ? dice.between(2, 4) : 0;
        // With a tiny budget, shards keep splitting and rejoining all through the faults.
        long shardBudget = dice.chance(0.5) ? dice.anyScale(1, 100) : NodeOptions.DEFAULT_SHARD_BUDGET;

        long memoryBytes = dice.anyScale(LEAST_MEMORY_BYTES, 256 << 20);
        long heapBytes = dice.chance(0.3) ? dice.anyScale(1 << 20, 8 << 20) : Math.max(AMPLE_HEAP_BYTES, memoryBytes);
        return new Shape(nodes, racks, dice.between(1, 4), Math.min(memoryBytes, heapBytes), heapBytes, shardBudget);
    }

    /** With less memory a node may have none to spare for forks' live partials, and they then ask for each batch once it is overdue. */
    public boolean feedsForksLive() {
        return memoryBytes >= 16 << 20;
    }

    /** Such a run has greedy queries too. */
    public boolean hasSmallHeap() {
        return heapBytes < AMPLE_HEAP_BYTES;
    }

    public Shape withHeap(long bytes) {
        return new Shape(nodes, racks, mostCpus, bytes, bytes, shardBudget, dealsEverything);
    }

    private static int sizeFor(int roll, Dice dice) {
        if (roll <= 95) {
            return roll <= 6 ? 1 : roll <= 46 ? 3 : roll <= 54 ? 4 : roll <= 80 ? 5 : roll <= 89 ? 7 : 12;
        }
        int nodes = dice.between(20, 24);
        return roll <= 98 ? nodes : roll == 99 ? 40 : 70;
    }

    public Shape withShardBudget(long budget) {
        return new Shape(nodes, racks, mostCpus, memoryBytes, heapBytes, budget, dealsEverything);
    }

    /** However few nodes fold. */
    public Shape withReducers() {
        return new Shape(nodes, racks, mostCpus, memoryBytes, heapBytes, shardBudget, true);
    }

    public static Shape ofNodes(int nodes) {
        return new Shape(nodes, 0, 1, 256 << 20, 256 << 20, NodeOptions.DEFAULT_SHARD_BUDGET);
    }
}
