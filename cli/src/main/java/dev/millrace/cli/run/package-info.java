/**
 * Runs queries over files with no cluster. {@link dev.millrace.cli.run.Timeline} stands in for the log: it puts the files' rows
 * in order of time, through a scratch file. {@link dev.millrace.cli.run.Replay} gives them to the engine as a node would, with each
 * row accepted at its own time.
 */
package dev.millrace.cli.run;
