package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.sequencer.batches.ProducerTable;
import dev.millrace.cluster.sequencer.watermarks.Recovery;
import dev.millrace.cluster.sequencer.watermarks.Watermarks;
import dev.millrace.cluster.view.Stranded.Sender;
import dev.millrace.records.ProducerNumber;
import java.util.Map;
import java.util.Optional;

/** What the voters' state shows of how far each producer has come. To read it changes nothing. */
public final class ProducerProgress {
    private final ProducerTable numbers;
    private final Watermarks watermarks;

    ProducerProgress(ProducerTable numbers, Watermarks watermarks) {
        this.numbers = numbers;
        this.watermarks = watermarks;
    }

    /** See {@link ProducerTable#unbrokenAt}. Whatever the producer has yet to get into the log, it sent after that request. */
    public long unbrokenAt(Sender sender, long holesFrom) {
        return numbers.unbrokenAt(sender.producer(), holesFrom);
    }

    /** Whether all that the producer has sent since then is in the log, up to its highest number there. */
    public boolean hasLandedAll(Sender sender, long from) {
        return numbers.isUnbroken(sender.producer(), from) && !numbers.hasSkippedSince(sender.producer(), from);
    }

    /** Only for a stream with a watermark. */
    public Optional<Recovery.OnTime> lastOnTime(Sender sender) {
        return watermarks.recovery().lastOnTime(sender.streamId(), sender.producer());
    }

    /** For each producer that states its progress on the stream, when it last stated a later time. */
    public Map<Long, Long> statedAt(int streamId) {
        return watermarks.sources().movedAtByProducer(streamId);
    }

    /** As its client wrote it. */
    public Optional<String> idOf(long idHash) {
        return Optional.ofNullable(numbers.idWithHash(idHash)).map(id -> new ProducerNumber(id, 0).givenId());
    }
}
