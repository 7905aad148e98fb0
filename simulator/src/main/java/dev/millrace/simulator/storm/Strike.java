package dev.millrace.simulator.storm;

import dev.millrace.records.ErrorCode;
import dev.millrace.records.MillraceException;
import java.util.Locale;

/**
 * A fault that is planned for a storm.
 *
 * @param atMs from the storm's onset
 * @param lastsMs until the victims are resumed or started again
 */
record Strike(long atMs, Action action, Target target, long lastsMs) {
    enum Action {
        PAUSE,
        /** The machine then refuses connections. */
        KILL,
        /** The machine is then silent, and has lost what it had not synced. */
        POWER
    }

    enum Target {
        LEADER,
        /** The node other than the leader that has lately folded most. */
        FOLDER,
        /** The primary of a shard of whole seconds, other than the leader. */
        REPLICA,
        /** A reducer, other than the leader. */
        REDUCER,
        /** Both reducers of one hand. */
        HAND,
        /** All the nodes in that folder's rack, which may include the leader. */
        RACK
    }

    /** From text such as {@code 2900:kill:leader:2000}. */
    static Strike parse(String text) {
        String[] parts = text.toUpperCase(Locale.ROOT).split(":", -1);
        if (!text.matches("(?i)\\d{1,9}:(pause|kill|power):(leader|folder|replica|reducer|hand|rack):[1-9]\\d{0,8}")) {
            throw new MillraceException(
                    ErrorCode.BAD_REQUEST,
                    "a fault is AT_MS:pause|kill|power:leader|folder|replica|reducer|hand|rack:LASTS_MS, which '" + text
                            + "' is not");
        }
        return new Strike(
                Long.parseLong(parts[0]), Action.valueOf(parts[1]), Target.valueOf(parts[2]), Long.parseLong(parts[3]));
    }
}
