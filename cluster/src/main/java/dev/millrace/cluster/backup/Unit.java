package dev.millrace.cluster.backup;

import dev.millrace.cluster.view.ShardId;

/** State that one node's files hold as of some time, and that the log brings up to date from there. Stored by position. */
public sealed interface Unit permits Unit.OfSequencer, Unit.OfShard, Unit.OfTable {
    Unit SEQUENCER = new OfSequencer();

    /** Definitions, tokens, producers' numbers and watermarks. */
    record OfSequencer() implements Unit {
        @Override
        public String toString() {
            return "the sequencer's state";
        }
    }

    /** Its checkpoint and its stored results. */
    record OfShard(ShardId shard) implements Unit {
        @Override
        public String toString() {
            return "shard " + shard;
        }
    }

    record OfTable(int tableId) implements Unit {
        @Override
        public String toString() {
            return "table number " + tableId;
        }
    }
}
