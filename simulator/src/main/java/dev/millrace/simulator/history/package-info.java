/** What the clients sent and heard, as plain data for the checks. Times are those of a correct wall clock. */
package dev.millrace.simulator.history;
