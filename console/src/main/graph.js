// The mega graph: a column for each step, a row for each node, and the work that flows between them.
// Nodes count what they route, not to whom, so routed work is drawn through one junction under the rows.

import { render, svg } from "./dom.js";
import { compact, duration, UNKNOWN } from "./format.js";
import { HIGH_BACKLOG_MS, highest, rate, sum, work } from "./nodes.js";

const LEAST_WIDTH = 720;
const LABEL_WIDTH = 168;
const LABEL_CHARS = 21;
const HEAD_HEIGHT = 26;
const ROW_HEIGHT = 68;
const FOOT_HEIGHT = 34;
const BOX = { width: 84, height: 46 };
const THICKEST = 12;

/** How much wider the gap before a routed step is, to make room for its junction. */
const ROUTED_GAP = 2;

/** A step that can be routed has the name under which nodes count it. */
const STEPS = [
  { title: "Ingest", unit: "records/s", routed: "ingest", amount: (nodes) => work(nodes, "ingest").done },
  { title: "Match and fold", unit: "records/s", routed: "fold", amount: (nodes) => work(nodes, "fold").done },
  { title: "Combine", unit: "batches/s", isOptional: true, amount: (nodes) => work(nodes, "combine").taken },
  { title: "Windows", unit: "replicas", amount: (nodes) => sum(nodes, (node) => node.partitions) },
  { title: "Deliver", unit: "windows/s", amount: (nodes) => rate(nodes, "windows_delivered") },
];

export function drawGraph(parent, rows) {
  const nodes = rows.flatMap((row) => row.nodes);
  const steps = STEPS.filter((step) => !step.isOptional || step.amount(nodes) > 0);
  const width = Math.max(LEAST_WIDTH, parent.clientWidth);
  const columns = layOut(steps, rows, width);
  const height = HEAD_HEIGHT + ROW_HEIGHT * rows.length + FOOT_HEIGHT;
  const fullest = highest(rows, (row) => highest(["ingest", "fold"], (step) => offered(work(row.nodes, step))));
  const sources = (index) =>
    columns.slice(0, index).findLast((column) => column.amounts.some(Boolean) || column.routed);
  render(
    parent,
    svg(
      "svg",
      { width, height, role: "group", "aria-label": "Each node's work at each step" },
      columns.map((column, index) =>
        svg("g", {}, column.routed ? routedFlows(column, rows, fullest) : sharedFlows(sources(index), column)),
      ),
      columns.map((column) => text(column.left + BOX.width / 2, 14, column.title, { "text-anchor": "middle" })),
      rows.map((row, index) =>
        svg(
          "g",
          {},
          label(row, middleOf(index)),
          columns.map((column) => box(column, row, index)),
        ),
      ),
    ),
  );
}

function layOut(steps, rows, width) {
  const gapsIn = (some) => sum(some, (step) => (step.routed ? ROUTED_GAP : 1));
  const gap = (width - LABEL_WIDTH - BOX.width * steps.length - 1) / gapsIn(steps);
  return steps.map((step, index) => {
    const gapFrom = LABEL_WIDTH + BOX.width * index + gap * gapsIn(steps.slice(0, index));
    return {
      ...step,
      gapFrom,
      left: gapFrom + gap * gapsIn([step]),
      amounts: rows.map((row) => step.amount(row.nodes)),
    };
  });
}

const middleOf = (row) => HEAD_HEIGHT + ROW_HEIGHT * row + BOX.height / 2 + 4;

const offered = ({ kept, sent, taken }) => kept + Math.max(sent, taken);

const text = (x, y, content, attributes) => svg("text", { x, y, ...attributes }, content);

function flow([x1, y1], [x2, y2], thickness, kind = "") {
  const bend = (x1 + x2) / 2;
  const d = `M${x1} ${y1}C${bend} ${y1} ${bend} ${y2} ${x2} ${y2}`;
  return svg("path", { d, class: `flow ${kind}`, "stroke-width": Math.max(1, thickness).toFixed(1) });
}

function routedFlows(column, rows, fullest) {
  const junction = [(column.gapFrom + column.left) / 2, middleOf(rows.length) - 14];
  const works = rows.map((row) => work(row.nodes, column.routed));
  const routed = sum(works, ({ sent }) => sent);
  const thickness = (amount) => (THICKEST * amount) / fullest;
  const flows = works.map(({ kept, sent, taken }, row) => {
    const y = middleOf(row);
    const beside = (amount) => y + (thickness(kept) + thickness(amount)) / 2;
    return [
      kept > 0 && flow([column.gapFrom, y], [column.left, y], thickness(kept)),
      sent > 0 && flow([column.gapFrom, beside(sent)], junction, thickness(sent), "routed"),
      taken > 0 && flow(junction, [column.left, beside(taken)], thickness(taken), "routed"),
    ];
  });
  const [x, y] = junction;
  return [
    flows,
    routed > 0 && svg("circle", { cx: x, cy: y, r: 7, class: "junction" }),
    routed > 0 && text(x, y + 20, `${compact(routed)}/s routed`, { "text-anchor": "middle" }),
  ];
}

/** Every node of one step feeds every node of the next, so these are drawn by the two ends' shares. */
function sharedFlows(from, to) {
  const share = ({ amounts }, row) => amounts[row] / sum(amounts, (amount) => amount);
  return from.amounts.map((given, source) =>
    to.amounts.map((taken, target) => {
      const ends = [
        [from.left + BOX.width, middleOf(source)],
        [to.left, middleOf(target)],
      ];
      return given > 0 && taken > 0 && flow(...ends, THICKEST * share(from, source) * share(to, target), "shared");
    }),
  );
}

function label({ title, nodes, fault, note }, y) {
  const heard = nodes.filter((node) => node.heard);
  const backlogMs = highest(heard, (node) => node.backlog_ms);
  const tone = backlogMs > HIGH_BACKLOG_MS ? "warn" : "series-0";
  const bar = { x: 0, y: y + 16, height: 4, rx: 2 };
  const barWidth = LABEL_WIDTH - 16;
  const shown = title.length > LABEL_CHARS ? `${title.slice(0, LABEL_CHARS - 8)}…${title.slice(-7)}` : title;
  return [
    text(0, y - 8, [shown, svg("title", {}, title)], { class: fault ? "strong bad" : "strong" }),
    text(0, y + 9, heard.length > 0 && `backlog ${duration(backlogMs)}`, { class: tone }),
    text(barWidth, y + 9, fault || note, { "text-anchor": "end", class: fault && "strong bad" }),
    svg("rect", { ...bar, width: barWidth, class: "gauge-track" }),
    svg("rect", { ...bar, width: barWidth * Math.min(1, backlogMs / HIGH_BACKLOG_MS), class: `gauge ${tone}` }),
  ];
}

function box(column, { nodes, fault }, row) {
  const amount = column.amounts[row];
  const isKnown = nodes.some((node) => node.per_second);
  const look = !isKnown && fault ? "silent" : amount === 0 ? "idle" : "";
  const [x, y] = [column.left + BOX.width / 2, middleOf(row)];
  return [
    svg("rect", { x: column.left, y: y - BOX.height / 2, ...BOX, rx: 6, class: `step ${look}` }),
    text(x, y - 2, isKnown ? compact(amount) : UNKNOWN, { "text-anchor": "middle", class: amount > 0 && "strong" }),
    text(x, y + 14, column.unit, { "text-anchor": "middle" }),
  ];
}
