package dev.millrace.engine.fold;

import dev.millrace.engine.aggregate.Merges;
import dev.millrace.engine.match.MatchWorkspace;
import dev.millrace.engine.match.Pairs;
import dev.millrace.engine.match.RowEvaluator;
import dev.millrace.records.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The scratch space of one graph, which its templates share. */
final class FoldWorkspace {
    final RowEvaluator evaluator = new RowEvaluator();
    final MatchWorkspace matching = new MatchWorkspace(evaluator);

    /** Some of the rows in hand, each with its entry, group or cell. */
    final Pairs known = new Pairs();

    final int[] cells = new int[Pairs.CAPACITY];
    final int[] strayPositions = new int[Pairs.CAPACITY];
    final IntArrayList groups = new IntArrayList();
    final Merges merges = new Merges();
    final long[] longs = new long[Pairs.CAPACITY];
    final ByteWriter body = new ByteWriter();
    final ByteWriter keys = new ByteWriter();
    final ByteWriter item = new ByteWriter();
}
