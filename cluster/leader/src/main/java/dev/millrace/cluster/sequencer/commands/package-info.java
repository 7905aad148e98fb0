/** What the leader proposes to the voters. */
package dev.millrace.cluster.sequencer.commands;
