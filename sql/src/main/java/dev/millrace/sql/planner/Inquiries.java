package dev.millrace.sql.planner;

import dev.millrace.sql.Inquiry;
import dev.millrace.sql.syntax.SqlErrors;
import dev.millrace.sql.syntax.SqlParser;
import dev.millrace.sql.syntax.SqlParser.InquiryContext;
import dev.millrace.sql.syntax.SqlParser.SelectsContext;
import dev.millrace.sql.syntax.SqlParser.SubjectContext;
import dev.millrace.sql.syntax.Tokens;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;

/** Reads SHOW, DESCRIBE and EXPLAIN. Whether a name exists is left to whoever answers. */
final class Inquiries {
    private Inquiries() {}

    static Inquiry read(InquiryContext inquiry, Function<SelectsContext, Inquiry> explain) {
        if (inquiry instanceof SqlParser.ShowContext show) {
            String pattern = show.pattern == null ? "%" : Tokens.unquote(show.pattern);
            return new Inquiry.Show(listed(show.name().start), pattern, Types.limit(show.limit()));
        } else if (inquiry instanceof SqlParser.ShowCreateContext show) {
            return new Inquiry.ShowCreate(subject(show.subject()));
        } else if (inquiry instanceof SqlParser.DescribeContext describe) {
            return new Inquiry.Describe(subject(describe.subject()));
        } else if (inquiry instanceof SqlParser.ExplainQueryContext named) {
            return new Inquiry.ExplainQuery(Tokens.name(named.name()));
        } else if (inquiry instanceof SqlParser.ExplainSelectContext written) {
            return explain.apply(written.selects());
        }
        return new Inquiry.ShowCreateAll();
    }

    private static Inquiry.Kind listed(Token plural) {
        return switch (Tokens.keyword(plural)) {
            case "STREAMS" -> Inquiry.Kind.STREAM;
            case "TABLES" -> Inquiry.Kind.TABLE;
            case "QUERIES" -> Inquiry.Kind.QUERY;
            case "ALARMS" -> Inquiry.Kind.ALARM;
            case "SINKS" -> Inquiry.Kind.SINK;
            case "OWNERS", "TEAMS" -> Inquiry.Kind.OWNER;
            default ->
                throw SqlErrors.bad(
                        plural,
                        "SHOW takes STREAMS, TABLES, QUERIES, ALARMS, SINKS, OWNERS, CREATE name or CREATE ALL");
        };
    }

    private static Inquiry.Subject subject(SubjectContext subject) {
        Inquiry.Kind kind = subject.kind == null
                ? null
                : switch (Tokens.keyword(subject.kind)) {
                    case "STREAM", "TABLE" -> Inquiry.Kind.STREAM;
                    default -> Inquiry.Kind.QUERY;
                };
        return new Inquiry.Subject(kind, Tokens.name(subject.name()));
    }
}
