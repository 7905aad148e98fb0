/** Real nodes on fake machines, as their clients and their operator reach them. */
package dev.millrace.simulator.fleet;
