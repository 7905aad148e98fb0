// Asks for a token when the node wants one, and says whose it is.

import { token } from "./api.js";
import { byId, render } from "./dom.js";

/** Each change of token loads the page afresh, so that nothing outlives the right to see it. */
export function setUpSignIn() {
  byId("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    token.set(byId("token").value.trim());
    location.reload();
  });
  byId("sign-out").addEventListener("click", () => {
    token.forget();
    location.reload();
  });
}

export function askForToken(refusal) {
  render(byId("sign-in-error"), token.get() && refusal.message);
  token.forget();
  drawSession(null);
  document.querySelector("main").replaceChildren();
  document.body.classList.add("signed-out");
  document.title = "Sign in · Millrace";
  byId("sign-in").hidden = false;
  byId("token").focus();
}

export function drawSession(session) {
  const user = session?.user && `${session.user} (${session.roles.join(", ")}) on `;
  render(byId("whereabouts"), user, session && `node ${session.node}`);
  byId("sign-out").hidden = !user;
  const mayChange = !user || session.roles.some((role) => role === "define" || role === "admin");
  document.body.classList.toggle("may-only-read", !mayChange);
}
