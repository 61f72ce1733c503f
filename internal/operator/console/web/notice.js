// The banner that says what an action has done, or why it has failed.
import { byID } from "./dom.js";

const SHOWN_MS = { ok: 6000, degraded: 20_000, down: 15_000 };
const NOTICEABLE_MS = 500;
const notice = byID("notice");
let timer = 0;

notice.onclick = () => (notice.hidden = true);

/** @param {keyof typeof SHOWN_MS} tone @param {string} text */
function show(tone, text) {
  Object.assign(notice, { className: tone, textContent: text, hidden: false });
  clearTimeout(timer);
  timer = window.setTimeout(() => (notice.hidden = true), SHOWN_MS[tone]);
}

/** Leaves out the lines that list each member's own failure. @param {unknown} error */
export const causeOf = (error) => (error instanceof Error ? error.message : String(error)).replace(/^(no member could answer.*):\n[^]*/, "$1");

/** @param {string} result */
export const announce = (result) => show("ok", result);

/** @param {string} what @param {unknown} error */
export const notify = (what, error) => show("down", `${what}: ${causeOf(error)}`);

/** Says what is awaited, if that takes long enough to notice. @template T @param {string} what @param {T | Promise<T>} result */
export async function whileWaiting(what, result) {
  const soon = setTimeout(() => show("degraded", what), NOTICEABLE_MS);
  try {
    return await result;
  } finally {
    clearTimeout(soon);
    if (notice.textContent === what) notice.hidden = true;
  }
}
