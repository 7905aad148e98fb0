/** Runs in which nodes stall under producers of many habits, for the judge of marks and notices. */
package dev.millrace.simulator.delays;
