/**
 * A step on measured time that is worked in bounded parts.
 *
 * <pre>survey the batches --> fold the earliest unread stamps --> merge --> close up to them --> fold the next</pre>
 *
 * <p>One step of the log may hold days of measured time. Merged whole, all its panes would wait at once. Here its rows are read again from
 * the log in spans of stamps, and the watermark follows each span, so only one span's panes wait beside those that must.
 *
 * <p>Parts change no result. A row is late by the watermark that its tick logged, and keeps its offset. No pane is closed while a row
 * below its end is unread. So replicas need not agree on the parts, or on whether there are any.
 */
package dev.millrace.engine.parts;
