/**
 * The storm benchmark. {@link dev.millrace.bench.StormRun} drives a cluster through the client library, checks every
 * answer against a serial reference, and gives a {@link dev.millrace.bench.Report}.
 */
package dev.millrace.bench;
