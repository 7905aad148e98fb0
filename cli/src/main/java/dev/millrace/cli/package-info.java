/**
 * The commands. {@code client} has those that talk to a cluster, and {@code local} those that run nodes on this machine.
 * Results go to standard output, and everything else to standard error.
 */
package dev.millrace.cli;
