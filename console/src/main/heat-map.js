// A cell for each node of a large cluster. It is one stop for the Tab key, and the arrows choose a node.

import { byId, html, render } from "./dom.js";
import { compact, duration, whole } from "./format.js";
import { HIGH_BACKLOG_MS, highest, isRetired, isSilent, rate, work } from "./nodes.js";

const CROWDED = 120;

/** One with `steps` is shaded at those values, and marked past the last. The others go by the busiest node. */
const MEASURES = [
  { title: "backlog", of: (node) => node.backlog_ms, show: duration, steps: [5, 20, 50, HIGH_BACKLOG_MS] },
  { title: "records in", of: (node) => rate([node], "records_entered"), show: perSecond },
  { title: "records folded", of: (node) => work([node], "fold").done, show: perSecond },
  { title: "records routed on", of: (node) => work([node], "ingest").sent, show: perSecond },
  { title: "CPU", of: (node) => rate([node], "cpu_ms"), show: (ms) => `${(ms / 1000).toFixed(2)} cores` },
  { title: "copies short", of: (node) => node.copies_short, show: whole },
];

function perSecond(amount) {
  return `${compact(Math.round(amount))}/s`;
}

export class HeatMap {
  /** The address of the chosen node. */
  chosen = null;
  #nodes = [];

  constructor(onChange) {
    const choose = (index) => {
      this.chosen = this.#nodes[Math.max(0, Math.min(this.#nodes.length - 1, index))].address;
      onChange();
    };
    render(
      byId("heat-measure"),
      MEASURES.map(({ title }) => html("option", {}, title)),
    );
    byId("heat-measure").addEventListener("change", onChange);
    byId("heat").addEventListener(
      "click",
      ({ target }) => target.dataset.index && choose(Number(target.dataset.index)),
    );
    byId("heat").addEventListener("keydown", (event) => {
      const across = getComputedStyle(byId("heat")).gridTemplateColumns.split(" ").length;
      const moves = {
        ArrowLeft: -1,
        ArrowRight: 1,
        ArrowUp: -across,
        ArrowDown: across,
        Home: -Infinity,
        End: Infinity,
      };
      if (event.key in moves) {
        event.preventDefault();
        choose(this.#chosenIndex() + moves[event.key]);
      }
    });
  }

  draw(nodes) {
    this.#nodes = nodes;
    const measure = MEASURES[byId("heat-measure").selectedIndex];
    const most = highest(
      nodes.filter((node) => node.heard),
      measure.of,
    );
    const steps = measure.steps ?? [0.05, 0.35, 0.7, 1].map((part) => part * most);
    const chosen = this.#chosenIndex();
    const cells = nodes.map((node, index) =>
      html("div", {
        id: `node-${index}`,
        role: "option",
        class: `cell heat-${shadeOf(node, measure, steps)}`,
        title: `${node.address}: ${node.heard ? measure.show(measure.of(node)) : stateOf(node)}`,
        "aria-selected": String(index === chosen),
        "data-index": index,
      }),
    );
    render(byId("heat"), cells);
    byId("heat").classList.toggle("crowded", nodes.length > CROWDED);
    byId("heat").setAttribute("aria-activedescendant", chosen < 0 ? "" : `node-${chosen}`);
    render(byId("heat-legend"), legend(measure, steps));
    render(byId("heat-choice"), chosen < 0 ? "Choose a node to give it a row in the graph." : describe(nodes[chosen]));
  }

  #chosenIndex() {
    return this.#nodes.findIndex((node) => node.address === this.chosen);
  }
}

const stateOf = (node) => (isSilent(node) ? "down" : node.state);

function shadeOf(node, measure, steps) {
  if (isSilent(node)) {
    return "silent";
  }
  if (isRetired(node)) {
    return "unused";
  }
  const shade = steps.findIndex((step) => measure.of(node) <= step);
  return shade < 0 ? "over" : shade;
}

function legend(measure, steps) {
  return [
    ...steps.map((step, shade) => [shade, `≤ ${measure.show(step)}`]),
    ...(measure.steps ? [["over", "more"]] : []),
    ["silent", "down"],
    ["unused", "not in use"],
  ].map(([shade, text]) => html("span", {}, html("span", { class: `cell heat-${shade}` }), text));
}

function describe(node) {
  const figures = node.heard ? MEASURES.map(({ title, of, show }) => `${title} ${show(of(node))}`) : [];
  const rack = node.rack === node.address ? [] : [`rack ${node.rack}`];
  return [node.address, stateOf(node), ...node.roles, ...rack, ...figures].join(" · ");
}
