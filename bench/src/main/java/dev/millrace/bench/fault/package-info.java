/** Kills or pauses real node processes in mid-storm, aimed by what each node is doing at the time. */
package dev.millrace.bench.fault;
