// The row of headline figures.

import { p99, PROMISED_MS, sharePrompt } from "./delays.js";
import { html, render } from "./dom.js";
import { compact, counted, duration, UNKNOWN, whole } from "./format.js";
import { highest, isRetired, isSilent, rate } from "./nodes.js";
import { copiesShort, isBehind } from "./verdict.js";

export function drawTiles(parent, cluster, alarms) {
  const { overview } = cluster;
  const hasRates = overview.nodes.some((node) => node.per_second);
  const refused = rate(overview.nodes, "requests_refused");
  const short = copiesShort(overview);
  render(
    parent,
    tile("Records in", hasRates ? compact(rate(overview.nodes, "records_entered")) : UNKNOWN, "a second"),
    delayTile(overview, cluster.recentDelays),
    tile("Refused", hasRates ? compact(refused) : UNKNOWN, "requests a second", refused > 0 && "warn"),
    tile("Copies short", whole(short), "batches yet to be fetched", short > 0 && "warn"),
    nodesTile(overview.nodes.filter((node) => !isRetired(node))),
    tile(
      "Raised",
      alarms.isKnown && !alarms.doubt ? whole(alarms.count) : UNKNOWN,
      `by ${counted(overview.alarms, "alarm")}`,
      alarms.count > 0 && "bad",
    ),
  );
}

function delayTile(overview, delays) {
  const title = "Result delay, p99";
  const delayMs = p99(delays);
  if (isBehind(overview)) {
    return tile(title, `> ${duration(overview.behind_ms)}`, "results are behind", "bad");
  }
  if (delayMs === null) {
    return tile(title, UNKNOWN, "no subscriber has had a result");
  }
  const figure = `${delayMs >= delays.bounds_ms.at(-1) ? "> " : ""}${duration(delayMs)}`;
  const percent = Math.floor(1000 * sharePrompt(delays)) / 10;
  return tile(title, figure, `${percent}% within ${PROMISED_MS} ms`, delayMs > PROMISED_MS && "warn");
}

function nodesTile(nodes) {
  const heard = nodes.filter((node) => node.heard);
  const note = `longest backlog ${duration(highest(heard, (node) => node.backlog_ms))}`;
  return tile("Nodes up", `${whole(heard.length)} of ${whole(nodes.length)}`, note, nodes.some(isSilent) && "bad");
}

function tile(title, figure, note, tone) {
  return html(
    "div",
    { class: tone },
    html("dt", {}, title),
    html("dd", { class: "figure" }, figure),
    html("dd", { class: "muted" }, note),
  );
}
