/**
 * The match step: from a block of rows to the pairs of a row and a fold whose filter it passes.
 *
 * <p>A <em>dimension</em> is something that is worked out once for each row, such as a column, a shared expression, or the
 * indexed prefixes that a text has. Its values are <em>keys</em>. A filter is planned as one or more <em>terms</em>, of which a
 * row must pass any. A term is a <em>box</em>, which is a set of keys on each of some dimensions, and a <em>formula</em> for
 * what no box can say. The filter's <em>residual</em> is evaluated only for the pairs that neither has settled.
 *
 * <p>A formula is given the box that it implies, which is its {@linkplain dev.millrace.engine.match.Hulls hull}. That comes from interval
 * arithmetic, or from a simpler condition that it {@linkplain dev.millrace.engine.match.Implied implies}. Of a filter's costly conditions,
 * only its {@linkplain dev.millrace.engine.match.Leads lead} is planned so at first. All planning draws on the filter's
 * {@linkplain dev.millrace.engine.match.Budget budget}.
 *
 * <p>Terms are kept in a tree that cuts the space of rows into <em>cells</em>. Each leaf lists the terms that a row in its cell
 * can pass, which interval arithmetic decides for a formula. A leaf is split only once rows have wasted more tests in it than a split
 * costs, so the tree follows the real data, and the terms that rows stay away from cost nothing. Rows read a compact copy of a leaf, which is its
 * {@linkplain dev.millrace.engine.match.Booklets booklet}.
 */
package dev.millrace.engine.match;
