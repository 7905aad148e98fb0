// Shows a long list a page at a time.

import { html, render } from "./dom.js";
import { whole } from "./format.js";

export class Pager {
  #parent;
  #size;
  #page = 0;

  constructor(parent, size, onTurn) {
    this.#parent = parent;
    this.#size = size;
    parent.addEventListener("click", ({ target }) => {
      this.#page += Number(target.dataset.step ?? 0);
      onTurn();
    });
  }

  rewind() {
    this.#page = 0;
  }

  /** Draws its controls, and gives the items of the page in view. */
  take(items) {
    const lastPage = Math.max(0, Math.ceil(items.length / this.#size) - 1);
    this.#page = Math.min(this.#page, lastPage);
    const first = this.#page * this.#size;
    const shown = items.slice(first, first + this.#size);
    const button = (title, step, isOff) => html("button", { "data-step": step, disabled: isOff && "" }, title);
    render(
      this.#parent,
      lastPage > 0 && [
        button("Previous", -1, this.#page === 0),
        html("span", {}, `${whole(first + 1)} to ${whole(first + shown.length)} of ${whole(items.length)}`),
        button("Next", 1, this.#page === lastPage),
      ],
    );
    return shown;
  }
}
