/**
 * The window step. State belongs to folds, and a query is only a schedule of windows to read from it. A query is on the
 * schedule only while it has rows, so idle ones cost nothing.
 */
package dev.millrace.engine.window;
