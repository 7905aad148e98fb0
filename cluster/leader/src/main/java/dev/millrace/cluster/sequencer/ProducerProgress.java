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

    /** See {@link ProducerTable#isUnbroken}. Whatever the producer has yet to get into the log, it then sent after all that is there. */
    public boolean isUnbroken(Sender sender, long holesFrom) {
        return numbers.isUnbroken(sender.producer(), holesFrom);
    }

    /** See {@link ProducerTable#highestAt}. */
    public long highestAt(Sender sender) {
        return numbers.highestAt(sender.producer());
    }

    /** See {@link ProducerTable#heldUpAt}. */
    public long heldUpAt(Sender sender, long usualGapMs) {
        return numbers.heldUpAt(sender.producer(), usualGapMs);
    }

    /** When the stream's stall began, or this time if it has none now. */
    public long stalledFrom(int streamId, long time) {
        return watermarks.recovery().stalledFrom(streamId, time);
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
