/** The ticks that each node keeps on its disk, and the check that they are of one history. */
package dev.millrace.cluster.log.history;
