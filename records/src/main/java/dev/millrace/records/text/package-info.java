/**
 * The formats in which records arrive, and the JSON in which values leave. Text is parsed straight into the column
 * encoding, and a value that could be read two ways is refused, never guessed.
 */
package dev.millrace.records.text;
