package dev.millrace.cluster.sequencer;

import dev.millrace.cluster.runtime.Messenger;
import dev.millrace.cluster.ticks.TickLink;
import dev.millrace.records.ErrorCode;
import dev.millrace.records.Limits;
import dev.millrace.records.MillraceException;
import dev.millrace.sql.Inquiry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads the statements that defined streams and queries. Only voters keep them, so it asks the leader, a page at a time. */
public final class DefinitionTexts {
    private static final long REPLY_WITHIN_MS = 2000;
    private static final int PAGE_SUBJECTS = 2048;
    private static final int PAGE_CHARS = 1 << 20;

    /** A leader that has not got to the asker's tick does not answer. */
    record ReadTexts(long tickIndex, List<Inquiry.Subject> subjects) {}

    /** For the first so many subjects. */
    record Texts(List<String> texts) {}

    private final Messenger messenger;
    private final TickLink ticks;

    public DefinitionTexts(Messenger messenger, TickLink ticks, Sequencer sequencer) {
        this.messenger = messenger;
        this.ticks = ticks;
        messenger.answer(ReadTexts.class, Texts.class, (from, request, reply) -> {
            if (sequencer.state().view().tickIndex() >= request.tickIndex()) {
                reply.accept(page(sequencer.state(), request.subjects()));
            }
        });
    }

    /** Gives each subject's newest text, which is empty if it has been dropped meanwhile. */
    public void read(
            List<Inquiry.Subject> subjects, Consumer<List<String>> then, Consumer<MillraceException> otherwise) {
        new Reading(subjects, then, otherwise).proceed();
    }

    private static Texts page(AgreedState state, List<Inquiry.Subject> subjects) {
        List<String> texts = new ArrayList<>();
        for (int chars = 0; texts.size() < subjects.size() && chars < PAGE_CHARS; ) {
            String text = state.textOf(subjects.get(texts.size()));
            texts.add(text);
            chars += text.length();
        }
        return new Texts(texts);
    }

    private final class Reading {
        private final List<Inquiry.Subject> subjects;
        private final Consumer<List<String>> then;
        private final Consumer<MillraceException> otherwise;
        private final List<String> texts = new ArrayList<>();
        private long chars;

        Reading(List<Inquiry.Subject> subjects, Consumer<List<String>> then, Consumer<MillraceException> otherwise) {
            this.subjects = subjects;
            this.then = then;
            this.otherwise = otherwise;
        }

        void proceed() {
            String leader = ticks.leader();
            if (chars > Limits.LISTING_BYTES) {
                otherwise.accept(new MillraceException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "the definitions are over the limit of " + Limits.LISTING_BYTES
                                + " bytes; ask for them by name"));
            } else if (texts.size() == subjects.size()) {
                then.accept(texts);
            } else if (leader == null) {
                giveUp();
            } else {
                List<Inquiry.Subject> next =
                        subjects.subList(texts.size(), Math.min(subjects.size(), texts.size() + PAGE_SUBJECTS));
                ReadTexts request = new ReadTexts(ticks.view().tickIndex(), next);
                messenger.ask(leader, request, Texts.class, REPLY_WITHIN_MS, this::take, this::giveUp);
            }
        }

        private void take(Texts page) {
            texts.addAll(page.texts());
            chars += page.texts().stream().mapToLong(String::length).sum();
            proceed();
        }

        private void giveUp() {
            otherwise.accept(new MillraceException(ErrorCode.UNAVAILABLE, "no leader answers " + messenger.address()));
        }
    }
}
