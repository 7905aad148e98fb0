package dev.millrace.cluster.view;

import dev.millrace.cluster.runtime.Headway;

/**
 * Whether this node spends CPU so that no one host is on the only way of a tick or a result. A host can slow down after it has been chosen,
 * so no choice can do that. See journal/the-quickest-answers.md.
 */
public record Races(Topology topology, Headway headway) {
    public boolean areOn() {
        return topology.isSpacious() && headway.hasSpareCpu();
    }
}
