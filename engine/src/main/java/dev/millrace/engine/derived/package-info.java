/**
 * Turns the results of some queries into the rows of a derived stream, which other queries read.
 *
 * <pre>windows --> Alignment --> the windows of one end --> DerivedRows --> pieces</pre>
 *
 * <p>The rows, and their order, follow from the results alone. When the windows came, and where the pieces were cut, changes nothing.
 * So anybody can go on from any place that anybody else has reached.
 */
package dev.millrace.engine.derived;
