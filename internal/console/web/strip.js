// The strip: for each recent slot of a channel, what each site delivered and what was published.
import { byID, element, reconcile } from "./dom.js";

/** @typedef {import("./api.js").History} History @typedef {import("./api.js").Slot} Slot */

/** Over all tracks, a cell shows the first of these that any track has. */
const WORST_FIRST = ["gap", "absent", "short", "distrusted", "unknown", "open", "archived", "complete", "chosen", "media"];

const strip = byID("strip");
const trackChoice = /** @type {HTMLSelectElement} */ (byID("track"));

/** @type {History | undefined} */
let history;
/** @type {Slot | undefined} the slot that the operator clicked; it stays explained when it scrolls away */
let pinned;

trackChoice.onchange = draw;

/** @param {History} next */
export function showStrip(next) {
  if (next.channel !== history?.channel) {
    pinned = undefined;
    trackChoice.replaceChildren(...["all tracks", ...next.tracks].map((name) => element("option", {}, name)));
    strip.replaceChildren(element("div", {}, ...[...next.sites, "published"].map((name) => element("span", {}, name))));
  }
  history = next;
  draw();
}

/** Returns a class for each site's cell, and one for the outcome's. @param {Slot} slot */
function cells(slot) {
  const tracks = slot.tracks.filter((_, i) => [0, i + 1].includes(trackChoice.selectedIndex));
  const worst = (/** @type {string[]} */ words) => WORST_FIRST.find((word) => words.includes(word)) ?? "unknown";
  const sites = tracks[0].copies.map((_, site) =>
    worst(tracks.map(({ outcome, copies: { [site]: { own, chosen } } }) => {
      if (own === "absent" && outcome === "open") return "open";
      return chosen ? "chosen" : own;
    })),
  );
  return [...sites, worst(tracks.map((track) => track.outcome))];
}

function draw() {
  if (!history) return;
  const { slots } = history;
  // Unless one is pinned, explain the newest gap, or else the newest slot that a site missed.
  const newest = (/** @type {string} */ word) => slots.findLast((slot) => cells(slot).includes(word));
  pinned = slots.find((slot) => slot.slot === pinned?.slot) ?? pinned;
  const explained = pinned ?? newest("gap") ?? newest("short") ?? newest("media") ?? slots.at(-1);

  const makeColumn = (/** @type {Slot} */ slot) => element("button", {}, ...cells(slot).map(() => element("i", {})));
  reconcile(strip, slots, (slot) => String(slot.slot), makeColumn, (column, slot) => {
    cells(slot).forEach((word, row) => (column.children[row].className = `cell ${word}`));
    column.ariaLabel = `Slot ${slot.slot}`;
    column.ariaPressed = String(slot === explained);
    column.onclick = () => {
      pinned = pinned === slot ? undefined : slot;
      draw();
    };
  });
  byID("why").replaceChildren(
    ...(explained ? [element("b", {}, `Slot ${explained.slot}, ${explained.start.slice(11, 19)} UTC`), `\n${explained.why.join("\n")}`] : []),
  );
}
