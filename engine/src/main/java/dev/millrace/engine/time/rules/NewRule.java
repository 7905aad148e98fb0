package dev.millrace.engine.time.rules;

import dev.millrace.engine.time.Edition;

/**
 * One change in behaviour, which holds from the tick at which the log begins its {@link Edition}. Each edition lists its rules in an enum of this
 * package, named for its level. The names are never stored.
 *
 * <p>Only the newest level's rules can be absent from a cluster that this build leads, until its upgrade is finalized. Where code asks for an earlier
 * one, the other branch serves older data: a log that is being replayed, or a query that began before the rule did.
 */
public interface NewRule {
    Edition edition();
}
