package dev.millrace.engine;

import dev.millrace.records.ResultValues;
import dev.millrace.records.wire.Bytes;

/** Which of its latest rows a query is asked for. */
public sealed interface Lookup permits Lookup.Keys, Lookup.Parts, Lookup.Shelved {
    /** Every replica deals the keys into so many parts alike, so that all can be read a few parts at a time. */
    int PARTS = 256;

    /** The values of each key in turn, in the encoding of {@link ResultValues} */
    record Keys(Bytes values) implements Lookup {}

    record Parts(int from, int until) implements Lookup {}

    /** Asks an alarm for the keys that have been shelved, raised or not. Each row is the shelf's end, and then the key. */
    record Shelved() implements Lookup {}
}
