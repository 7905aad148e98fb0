/** Running nodes on this machine: one in the foreground, or a cluster of detached processes. */
package dev.millrace.cli.local;
