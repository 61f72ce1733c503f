// The banner that says what an action has done, or why it has failed.
import { byID } from "./dom.js";

const SHOWN_MS = { ok: 6000, down: 15_000 };
const notice = byID("notice");
let timer = 0;

notice.onclick = () => (notice.hidden = true);

/** @param {"ok" | "down"} tone @param {string} text */
function show(tone, text) {
  Object.assign(notice, { className: tone, textContent: text, hidden: false });
  clearTimeout(timer);
  timer = window.setTimeout(() => (notice.hidden = true), SHOWN_MS[tone]);
}

/** @param {unknown} error */
export const causeOf = (error) => (error instanceof Error ? error.message : String(error));

/** @param {string} result */
export const announce = (result) => show("ok", result);

/** @param {string} what @param {unknown} error */
export const notify = (what, error) => show("down", `${what}: ${causeOf(error)}`);
