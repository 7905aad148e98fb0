package dev.millrace.bench.measure;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** Panels of lines over one axis of time, as SVG. */
public final class Plot {
    private static final int LEFT = 70;
    private static final int WIDTH = 860;
    private static final int HEIGHT = 150;
    private static final int PANEL_HEIGHT = 205;
    private static final int TITLE_HEIGHT = 60;
    private static final int MOST_IN_LEGEND = 4;

    /** The golden angle keeps any number of hues apart. */
    private static final int HUE_STEP = 137;

    /** A named run of values, added in order of time. */
    public static final class Line {
        private record Point(long atMs, double value) {}

        private final String name;
        private final List<Point> points = new ArrayList<>();

        public Line(String name) {
            this.name = name;
        }

        public void add(long atMs, double value) {
            points.add(new Point(atMs, value));
        }
    }

    private final StringBuilder body = new StringBuilder();
    private final long durationMs;
    private int top = TITLE_HEIGHT;

    public Plot(String title, long durationMs) {
        this.durationMs = durationMs;
        text(LEFT, 24, "font-size='16'", title);
    }

    /** Adds a panel below the others. A {@code mark} above 0 is drawn across it as a dashed line. */
    public Plot panel(String title, List<Line> lines, double mark) {
        double highest = lines.stream()
                .flatMap(line -> line.points.stream())
                .mapToDouble(Line.Point::value)
                .reduce(Math.max(1, mark), Math::max);
        double step = roundStep(highest / 4);
        double scale = HEIGHT / (Math.ceil(highest / step) * step);
        text(LEFT, top - 8, "font-weight='bold'", title);
        drawAxes(step, scale);
        if (mark > 0) {
            draw("<path d='M%d %.1fh%d' stroke='#c00' stroke-dasharray='5'/>", LEFT, yOf(mark, scale), WIDTH);
        }
        for (int index = 0; index < lines.size(); index++) {
            String colour = "hsl(%d,65%%,42%%)".formatted((210 + index * HUE_STEP) % 360);
            drawLine(lines.get(index), colour, scale);
            if (lines.size() <= MOST_IN_LEGEND) {
                int x = LEFT + WIDTH - 120 * (lines.size() - index);
                text(x, top - 8, "fill='" + colour + "'", lines.get(index).name);
            }
        }
        top += PANEL_HEIGHT;
        return this;
    }

    public String toSvg() {
        return """
                <svg xmlns='http://www.w3.org/2000/svg' width='%s' height='%s' font-family='sans-serif' font-size='12'>
                <rect width='100%%' height='100%%' fill='white'/>
                %s</svg>
                """.formatted(LEFT + WIDTH + 30, top - 25, body);
    }

    private void drawAxes(double step, double scale) {
        for (int tick = 0; tick * step * scale < HEIGHT + 1; tick++) {
            double y = yOf(tick * step, scale);
            draw("<path d='M%d %.1fh%d' stroke='#ddd'/>", LEFT, y, WIDTH);
            text(LEFT - 6, y + 4, "text-anchor='end'", String.format(Locale.ROOT, "%,.0f", tick * step));
        }
        long stepSeconds = (long) roundStep(durationMs / 10_000.0);
        for (long second = 0; second * 1000 <= durationMs; second += stepSeconds) {
            text(xOf(second * 1000), top + HEIGHT + 16, "text-anchor='middle'", second + " s");
        }
    }

    private void drawLine(Line line, String colour, double scale) {
        String points = line.points.stream()
                .filter(point -> point.atMs >= 0 && point.atMs <= durationMs)
                .map(point -> Math.round(xOf(point.atMs)) + "," + Math.round(yOf(point.value, scale)))
                .collect(Collectors.joining(" "));
        draw(
                "<polyline fill='none' stroke='%s' points='%s'><title>%s</title></polyline>",
                colour, points, escape(line.name));
    }

    private double xOf(long atMs) {
        return LEFT + (double) WIDTH * atMs / durationMs;
    }

    private double yOf(double value, double scale) {
        return top + HEIGHT - value * scale;
    }

    /** The first of 1, 2, 5, 10, 20 and so on that is large enough. */
    private static double roundStep(double least) {
        double power = Math.pow(10, Math.floor(Math.log10(Math.max(1, least))));
        return power * (least <= power ? 1 : least <= 2 * power ? 2 : least <= 5 * power ? 5 : 10);
    }

    private void text(double x, double y, String attributes, String words) {
        draw("<text x='%.0f' y='%.0f' %s>%s</text>", x, y, attributes, escape(words));
    }

    private static String escape(String words) {
        return words.replace("&", "&amp;").replace("<", "&lt;");
    }

    @SuppressWarnings("AnnotateFormatMethod") // The annotation is not among the dependencies.
    private void draw(String format, Object... values) {
        body.append(String.format(Locale.ROOT, format, values)).append('\n');
    }
}
