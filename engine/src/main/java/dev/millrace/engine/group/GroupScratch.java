package dev.millrace.engine.group;

import dev.millrace.engine.aggregate.Merges;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** The scratch space that all the groups of one thread share. */
public final class GroupScratch {
    final IntArrayList numbers = new IntArrayList();
    final Merges merges = new Merges();
    final Merges stretches = new Merges();
}
