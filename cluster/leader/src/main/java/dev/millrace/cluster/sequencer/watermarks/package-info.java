/** How each tick moves, holds and marks the streams' watermarks. */
package dev.millrace.cluster.sequencer.watermarks;
