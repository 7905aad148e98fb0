/** How SQL statements are checked against the view, and become the changes of a tick. */
package dev.millrace.cluster.sequencer.statements;
