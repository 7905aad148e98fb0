// The choices of what a query's page shows. They are kept in the address, so a reload or a link shows the same.

import { byId, html, render } from "./dom.js";
import { currentRoute, setParameters } from "./routes.js";
import { isNumeric } from "./values.js";

export const MOST_SERIES = 6;

/** Each is a parameter of the address, and the end of its list's id. */
const LISTS = ["view", "value", "key", "range"];

const list = (name) => byId(`result-${name}`);
const option = (value, title = value) => html("option", { value }, title);

export class ResultControls {
  #defaults = {};
  #onChange;

  constructor(onChange) {
    this.#onChange = onChange;
    for (const name of LISTS) {
      const alsoChanged = name === "key" ? { only: [] } : {};
      list(name).addEventListener("change", () => this.#choose({ [name]: [list(name).value], ...alsoChanged }));
    }
    byId("result-only").addEventListener("change", ({ target }) => {
      const only = [...new Set([...this.choices.only, target.value])].slice(-MOST_SERIES);
      const isBlank = target.value.trim() === "";
      target.value = "";
      if (!isBlank) {
        this.#choose({ only });
      }
    });
    byId("result-chosen").addEventListener("click", ({ target }) =>
      this.#choose({ only: this.choices.only.filter((each) => each !== target.closest("button")?.dataset.key) }),
    );
  }

  /** `key` and `rangeMs` are null unless there is one. `only` has the keys that were chosen, as they were typed. */
  get choices() {
    const key = list("key").value || null;
    return {
      view: list("view").value,
      value: list("value").value,
      key,
      only: key === null ? [] : currentRoute().parameters.getAll("only"),
      rangeMs: 1000 * list("range").value || null,
    };
  }

  /** `keys` are the columns by which a query over windows groups. Its chart begins with the last other number, by the first of them. */
  offer(columns, keys, hasWindows) {
    const numeric = columns.filter(({ type }) => isNumeric(type));
    const measure = numeric.findLast((column) => !keys.includes(column));
    list("value").replaceChildren(...numeric.map(({ name }) => option(name)));
    list("key").replaceChildren(option("", "nothing"), ...columns.map(({ name }) => option(name)));
    list("view").options[0].disabled = numeric.length === 0;
    this.#defaults = {
      view: hasWindows && measure ? "chart" : "table",
      value: (measure ?? numeric.at(-1))?.name,
      key: keys[0]?.name,
    };
    this.followAddress();
  }

  followAddress() {
    const { parameters } = currentRoute();
    const range = parameters.get("range");
    if (/^[1-9]\d{0,8}$/.test(range) && ![...list("range").options].some(({ value }) => value === range)) {
      list("range").append(option(range, `${range} seconds`));
    }
    for (const name of LISTS) {
      const asked = [...list(name).options].find(({ value, disabled }) => value === parameters.get(name) && !disabled);
      list(name).value = asked?.value ?? this.#defaults[name] ?? "";
    }
    const { key, only } = this.choices;
    byId("result-only").hidden = key === null;
    render(
      byId("result-chosen"),
      only.map((each) => html("button", { "data-key": each, title: "Remove" }, html("bdi", {}, each), " ×")),
    );
  }

  #choose(parameters) {
    setParameters(parameters);
    this.followAddress();
    this.#onChange();
  }
}
