package dev.millrace.cluster.results;

import java.util.List;

/**
 * A read of twins in which a replica may pass over windows. It is sent only from {@link dev.millrace.engine.time.Edition#EIGHTH}.
 *
 * @param skims one for each of the read's queries
 */
public record SkimResults(ReadResults read, List<Skim> skims) {}
