package dev.millrace.engine.differential;

/**
 * A drawn query and its lifetime.
 *
 * @param select the whole SELECT. SQLite's gives each row's window end first, and reads the views that {@link
 *     SqliteReference} describes
 * @param slideMs 1 for an alert, as is its size
 */
record Query(Sql select, long slideMs, long sizeMs, long startsAt, long endsAt) {}
