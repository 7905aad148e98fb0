// The first page: the cluster at a glance.

import { drawAlarms } from "./alarm-table.js";
import { chart } from "./chart.js";
import { HISTORY_MS, STALE_AFTER_MS } from "./cluster.js";
import { PROMISED_MS } from "./delays.js";
import { byId, empty, html, render, table } from "./dom.js";
import { compact, counted, duration, whole } from "./format.js";
import { MOST_NODE_ROWS, rowsOf } from "./graph-rows.js";
import { drawGraph } from "./graph.js";
import { HeatMap } from "./heat-map.js";
import { queryLink } from "./routes.js";
import { drawTiles } from "./tiles.js";

const LISTED = 8;
const SHORTEST_CHART_MS = 30_000;
const NO_RANKING = "No query has given a result in the last few seconds.";

export class OverviewPage {
  #cluster;
  #alarms;
  #sinks;
  #heatMap = new HeatMap(() => this.draw());

  constructor(cluster, alarms, sinks) {
    this.#cluster = cluster;
    this.#alarms = alarms;
    this.#sinks = sinks;
  }

  draw() {
    const { overview, history } = this.#cluster;
    if (!overview) {
      return;
    }
    drawTiles(byId("tiles"), this.#cluster, this.#alarms);
    drawProblems(overview.problems);
    drawBackfills(overview.backfills);
    render(
      byId("graph-note"),
      `${counted(overview.queries, "query", "queries")} on ${counted(overview.streams, "stream")}`,
    );
    drawGraph(byId("graph"), rowsOf(overview.nodes, this.#heatMap.chosen));
    byId("heat-card").hidden = overview.nodes.length <= MOST_NODE_ROWS;
    if (!byId("heat-card").hidden) {
      this.#heatMap.draw(overview.nodes);
    }
    drawDelays(byId("delay"), history, this.#cluster.isStale ? this.#cluster.now : overview.time);
    const { raised, count } = this.#alarms;
    const note = count > LISTED && `${LISTED} of ${counted(count, "raised key")}.`;
    drawAlarms(byId("newest-alarms"), this.#alarms, raised.byTurns().slice(0, LISTED), { brief: true, note });
    this.#sinks.draw(byId("sinks"));
    drawRanking(byId("hottest"), overview.hottest, ["Work/s", "Rows/s"], ({ cost, rows }) => [
      compact(cost),
      compact(rows),
    ]);
    drawRanking(byId("slowest"), overview.slowest, ["Closed with", "Delay"], (slow) => [
      whole(slow.closed_with),
      html("span", { class: slow.delay_ms > PROMISED_MS && "warn" }, duration(slow.delay_ms)),
    ]);
  }
}

function drawProblems(problems) {
  const more =
    problems.length > LISTED ? [`And ${whole(problems.length - LISTED)} more, which "millrace status" lists.`] : [];
  byId("problems-card").hidden = problems.length === 0;
  render(
    byId("problems"),
    [...problems.slice(0, LISTED), ...more].map((problem) => html("li", {}, problem)),
  );
}

function drawBackfills(backfills) {
  byId("backfills-card").hidden = backfills.length === 0;
  render(byId("backfills-note"), backfills.length > LISTED ? `The oldest ${LISTED}; "millrace status" lists more` : "");
  drawRanking(byId("backfills"), backfills, ["Progress", "Done", "Time read"], (each) => [
    html("progress", { max: 100, value: each.percent, "aria-label": `Backfill of ${each.query}` }),
    `${each.percent}%`,
    duration(each.through - each.starts_at),
  ]);
}

function drawDelays(parent, history, now) {
  const series = (look, name) => ({
    look,
    points: history
      .filter((second) => second[name] !== null)
      .map((second) => ({ time: second.time, value: second[name] })),
  });
  render(
    parent,
    chart({
      width: parent.clientWidth,
      height: parent.clientHeight,
      from: Math.max(now - HISTORY_MS, Math.min(history[0].time, now - SHORTEST_CHART_MS)),
      to: now,
      series: [series("quiet", "slowest"), series("series-0", "p99")],
      joinWithinMs: STALE_AFTER_MS,
      include: [0, 1.2 * PROMISED_MS],
      limit: PROMISED_MS,
      show: duration,
      label: `Result delay over time, against ${PROMISED_MS} ms`,
    }),
  );
}

function drawRanking(parent, queries, titles, figuresOf) {
  const columns = [{ title: "Query" }, ...titles.map((title) => ({ title, number: true }))];
  const rows = queries.slice(0, LISTED).map((each) => [queryLink(each.query), ...figuresOf(each)]);
  render(parent, rows.length > 0 ? table(columns, rows) : empty(NO_RANKING));
}
