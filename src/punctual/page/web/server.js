// Asking `punctual view` for its documents.
import { find, setText } from "./dom.js";

/** @param {string} path */
export async function fetchJson(path) {
  const patience = new AbortController();
  setTimeout(() => patience.abort("no answer in 5 s"), 5000);
  const response = await fetch(path, { signal: patience.signal });
  if (!response.ok) throw new Error(`${path}: ${response.status}`);
  return response.json();
}

/** @param {unknown} error */
export function showTrouble(error) {
  find("trouble", HTMLElement).hidden = error === null;
  setText("trouble", `punctual view does not answer, so what is shown is old (${error}).`);
}
