/** The commands that talk to a running cluster, all through the client library. */
package dev.millrace.cli.client;
