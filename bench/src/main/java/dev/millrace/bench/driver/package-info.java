/** Plays the storm's users against a cluster, through the client library: producers, subscribers and operators. */
package dev.millrace.bench.driver;
