package dev.millrace.cluster.fold;

import dev.millrace.cluster.runtime.Environment;
import dev.millrace.cluster.runtime.Headway;
import dev.millrace.cluster.ticks.TickLink;

/** What every part of the fold step needs of its node. */
record FoldContext(Environment environment, TickLink ticks, TableSource tables, Headway headway) {}
