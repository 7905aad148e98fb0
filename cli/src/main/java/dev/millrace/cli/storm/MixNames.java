package dev.millrace.cli.storm;

import dev.millrace.bench.mix.Mixes;
import java.util.Iterator;

/** The mixes' names, for help texts. */
final class MixNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
        return Mixes.names().iterator();
    }
}
