// The banner for things that went wrong.
import { byID } from "./dom.js";

const SHOWN_MS = 5000;
let timer = 0;

/** @param {string} what @param {unknown} error */
export function notify(what, error) {
  const notice = byID("notice");
  notice.textContent = `${what}: ${error instanceof Error ? error.message : error}`;
  notice.hidden = false;
  clearTimeout(timer);
  timer = window.setTimeout(() => (notice.hidden = true), SHOWN_MS);
}
