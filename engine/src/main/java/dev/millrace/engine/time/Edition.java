package dev.millrace.engine.time;

import dev.millrace.engine.time.rules.NewRule;
import java.util.List;

/**
 * A set of rules by which the log is judged. Each is named for the data format that brought it, and begins at a tick that the log
 * records. Stored by position, so a new one goes last. Code asks for one of its rules by name: see {@link NewRule}.
 */
public enum Edition implements NewRule {
    /** The rules of release 0.2.0. Before them come those of 0.1.0. */
    SECOND,
    /** The rules of release 0.3.0 with data format 3. */
    THIRD,
    /** The rules of release 0.3.0 with data format 4. */
    FOURTH,
    /** The rules of release 0.3.0 with data format 5. */
    FIFTH,
    /** The rules of release 0.3.0 with data format 6. */
    SIXTH,
    /** The rules of release 0.4.0. */
    SEVENTH,
    /** The rules of release 0.5.0. */
    EIGHTH,
    /** The rules of release 0.6.0. */
    NINTH,
    /** The rules of release 0.7.0. */
    TENTH;

    private static final List<Edition> ALL = List.of(values());

    public static Edition newest() {
        return ALL.get(ALL.size() - 1);
    }

    /** It stands for all of its rules. */
    @Override
    public Edition edition() {
        return this;
    }

    /** The number in its name. From the seventh on, it is also the version of the protocol and of data folders. */
    public int level() {
        return 2 + ALL.indexOf(this);
    }
}
