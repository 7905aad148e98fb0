/**
 * The commands. {@code client} has those that talk to a cluster, {@code local} those that run nodes on this machine,
 * {@code run} runs queries over files, {@code storm} the benchmark and demo, and {@code security} makes keys. They share
 * {@code input} and {@code output}. Results go to standard output, and everything else to standard error.
 */
package dev.millrace.cli;
