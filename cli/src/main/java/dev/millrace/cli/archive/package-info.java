/** The real stores of archives and the real way to the nodes, and what the commands that back up and restore share. */
package dev.millrace.cli.archive;
