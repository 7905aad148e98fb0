package dev.millrace.sql.catalog;

import dev.millrace.sql.syntax.SqlErrors;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.BaseErrorListener;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Recognizer;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.ATNConfig;
import org.antlr.v4.runtime.atn.ATNConfigSet;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.dfa.DFA;

/**
 * The generated parser, with limits on its depth and on its work. That one would keep what it learns from each text for good, in
 * static tables, so this has tables of its own.
 */
final class BoundedParser extends CatalogSqlParser {
    private static final int MOST_STEPS = 500_000;
    private static final int STEPS_IN_A_CHARGE = 1024;
    private static final int BYTES_PER_STEP = 32;

    /** Each may add a level to the tree, and whatever walks that recurses. */
    private static final int MOST_OPERATORS = 1000;

    private int steps;
    private int operators;

    BoundedParser(List<Token> tokens, LongConsumer hold) {
        super(new CommonTokenStream(new ListTokenSource(tokens)));
        DFA[] decisions = IntStream.range(0, _ATN.getNumberOfDecisions())
                .mapToObj(decision -> new DFA(_ATN.getDecisionState(decision), decision))
                .toArray(DFA[]::new);
        setInterpreter(new ParserATNSimulator(this, _ATN, decisions, new PredictionContextCache()) {
            @Override
            protected void closureCheckingStopState(
                    ATNConfig config,
                    ATNConfigSet configs,
                    Set<ATNConfig> busy,
                    boolean collects,
                    boolean isFull,
                    int depth,
                    boolean endIsEmpty) {
                if (++steps % STEPS_IN_A_CHARGE == 0) {
                    hold.accept((long) STEPS_IN_A_CHARGE * BYTES_PER_STEP);
                }
                if (steps > MOST_STEPS) {
                    throw SqlErrors.pastLimit(getCurrentToken(), MOST_STEPS, "steps to parse a query on the catalogs");
                }
                super.closureCheckingStopState(config, configs, busy, collects, isFull, depth, endIsEmpty);
            }
        });
        getInterpreter().setPredictionMode(PredictionMode.SLL);
        removeErrorListeners();
        addErrorListener(new BaseErrorListener() {
            @Override
            public void syntaxError(
                    Recognizer<?, ?> from,
                    Object found,
                    int line,
                    int column,
                    String message,
                    RecognitionException cause) {
                throw CatalogQuery.unsupported((Token) found, ((Token) found).getText());
            }
        });
    }

    @Override
    public void enterRecursionRule(ParserRuleContext context, int state, int rule, int precedence) {
        checkDepth(context);
        super.enterRecursionRule(context, state, rule, precedence);
    }

    @Override
    public void enterRule(ParserRuleContext context, int state, int rule) {
        checkDepth(context);
        super.enterRule(context, state, rule);
    }

    @Override
    public void pushNewRecursionContext(ParserRuleContext context, int state, int rule) {
        if (++operators > MOST_OPERATORS) {
            throw SqlErrors.pastLimit(getCurrentToken(), MOST_OPERATORS, "operators in a query on the catalogs");
        }
        super.pushNewRecursionContext(context, state, rule);
    }

    private void checkDepth(ParserRuleContext context) {
        if (context.depth() > CatalogQuery.MOST_DEPTH) {
            throw SqlErrors.pastLimit(getCurrentToken(), CatalogQuery.MOST_DEPTH, "levels in a query on the catalogs");
        }
    }
}
