/**
 * Reads files of records as people have them, for {@code run} and {@code ingest} alike. A file is cut between records into
 * pieces, which the parsers of request bodies read on several threads, in the dialect that the options state.
 */
package dev.millrace.cli.input;
