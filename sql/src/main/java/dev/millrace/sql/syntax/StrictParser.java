package dev.millrace.sql.syntax;

import dev.millrace.sql.syntax.SqlParser.ReadContext;
import dev.millrace.sql.syntax.SqlParser.StatementContext;
import java.util.List;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.DefaultErrorStrategy;
import org.antlr.v4.runtime.InputMismatchException;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.PredictionMode;

/** The generated parser, made to stop at the first error and long before the stack runs out. */
final class StrictParser extends SqlParser {
    StrictParser() {
        super(streamOf(List.of()));
        // The grammar never needs the calling rules to choose an alternative.
        getInterpreter().setPredictionMode(PredictionMode.SLL);
        setErrorHandler(new StopAtFirstError());
    }

    StatementContext parse(List<Token> tokens) {
        setTokenStream(streamOf(tokens));
        return statement();
    }

    ReadContext parseRead(List<Token> tokens) {
        setTokenStream(streamOf(tokens));
        return wholeRead().read();
    }

    private static TokenStream streamOf(List<Token> tokens) {
        return new CommonTokenStream(new ListTokenSource(tokens));
    }

    @Override
    public void enterRecursionRule(ParserRuleContext context, int state, int ruleIndex, int precedence) {
        if (_precedenceStack.size() > StatementReader.MAX_TREE_DEPTH) {
            throw SqlErrors.tooDeep(getCurrentToken());
        }
        super.enterRecursionRule(context, state, ruleIndex, precedence);
    }

    private static final class StopAtFirstError extends DefaultErrorStrategy {
        @Override
        public void reportError(Parser parser, RecognitionException error) {
            throw SyntaxErrors.unexpected(error, parser.getTokenStream());
        }

        @Override
        public Token recoverInline(Parser parser) {
            throw new InputMismatchException(parser);
        }

        @Override
        public void sync(Parser parser) {}
    }
}
