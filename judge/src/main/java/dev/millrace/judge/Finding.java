package dev.millrace.judge;

/**
 * One result that breaks a clause.
 *
 * @param at the window's end, or the time of the raise or of the notice's start
 */
public record Finding(Clause clause, String query, long at, String evidence) {
    public enum Clause {
        SHORT_UNMARKED("lacks a row that was sent on time to a serving node, and has no mark"),
        STALL_UNMARKED("has no mark, though a serving node or the cluster kept a request waiting"),
        BACKLOG_UNMARKED("has no mark, though rows waited at their sender because of a stall"),
        LANDING_UNTOLD("is in no notice, though a request lay at a node that did not serve its stream"),
        RAISE_UNTOLD("raised with no mark or notice, while the sender's row was held up"),
        ROW_UNTOLD("lacks an accepted row, and no notice covers it"),
        ROW_INVENTED("has a row that was not accepted for it"),
        BACKLOG_ONLY_TOLD("lacks a row that waited at its sender because of a stall, and has only a notice"),
        NEEDLESS_MARK("is marked, though nothing delayed its stream"),
        NEEDLESS_NOTICE("has a notice, though nothing delayed its rows");

        private final String words;

        Clause(String words) {
            this.words = words;
        }

        /** No answer is wrong untold. */
        public boolean isLesser() {
            return this == BACKLOG_ONLY_TOLD || this == NEEDLESS_MARK || this == NEEDLESS_NOTICE;
        }
    }

    @Override
    public String toString() {
        return query + " at " + at + " " + clause.words + ". " + evidence;
    }
}
