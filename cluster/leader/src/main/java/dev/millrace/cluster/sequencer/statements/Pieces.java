package dev.millrace.cluster.sequencer.statements;

import dev.millrace.cluster.view.Definition;
import dev.millrace.cluster.view.Submission;
import dev.millrace.records.wire.Codec;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Cuts a long request up for its way into the log, where a {@link Gathering} joins it again. Ticks would queue behind one large entry. */
public final class Pieces {
    private static final long MOST_BYTES = 256 << 10;
    private static final int MOST_STATEMENTS = DropList.LEAST_STATEMENTS;
    private static final Codec<Definition> DEFINITIONS = Codec.of(Definition.class);

    private Pieces() {}

    /**
     * What to submit, each once the one before is {@link Outcome.Done}. The last gets the request's outcome. It and the first may wait
     * long, and be sent many times, so they carry no statements. A short request stays as it is, and so do rows, which never wait.
     *
     * @param id tells it from this node's other requests
     * @param statements how many it has, with its instalments opened
     */
    public static List<Submission.Definitions> of(Submission.Definitions request, long id, int statements) {
        List<List<Definition>> contents = cut(request.statements());
        boolean isShort = contents.size() == 1 && statements < MOST_STATEMENTS && !Instalments.areIn(request);
        if (isShort || request.statements().stream().allMatch(Definition.OfRows.class::isInstance)) {
            return List.of(request);
        }
        contents.add(0, List.of());
        contents.add(List.of());
        List<Submission.Definitions> pieces = new ArrayList<>();
        for (List<Definition> content : contents) {
            Definition.OfPiece label = new Definition.OfPiece(id, pieces.size(), contents.size(), statements);
            pieces.add(new Submission.Definitions(
                    request.caller(),
                    Stream.concat(Stream.of(label), content.stream()).toList(),
                    label.isLast() ? request.number() : null,
                    request.digest()));
        }
        return pieces;
    }

    private static List<List<Definition>> cut(List<Definition> all) {
        List<List<Definition>> contents = new ArrayList<>();
        long bytes = 0;
        for (int from = 0, to = 1; to <= all.size(); to++) {
            bytes += DEFINITIONS.sizeOf(all.get(to - 1));
            if (bytes >= MOST_BYTES || to - from == MOST_STATEMENTS || to == all.size()) {
                contents.add(all.subList(from, to));
                from = to;
                bytes = 0;
            }
        }
        return contents;
    }
}
