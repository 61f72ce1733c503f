// The strip: for each recent slot of a channel, what each site delivered and what was published.
import { go } from "./address.js";
import { getHistory, Refusal } from "./api.js";
import { byID, element, reconcile, roam } from "./dom.js";

/** @typedef {import("./api.js").History} History @typedef {import("./api.js").Slot} Slot */

/** Over all tracks, a cell shows the first of these that any track has. */
const WORST_FIRST = ["gap", "refused", "absent", "short", "outranked", "distrusted", "unknown", "open", "archived", "complete", "chosen", "media"];

/** The outcomes of a track on which nothing was due. */
const IDLE = ["not carried", "no subtitles"];

const strip = byID("strip");
const trackChoice = /** @type {HTMLSelectElement} */ (byID("track"));
const time = /** @type {HTMLInputElement} */ (byID("time"));
const keepTabStop = roam(strip);

const DAY_MS = 86_400_000;

/** What the strip is of. With no `at` it follows the live edge. */
let subject = { channel: "", at: "" };
let now = "";
/** @type {History | undefined} */
let history;
/** @type {Slot | undefined} the slot that the operator clicked or went to; it stays explained when it scrolls away */
let pinned;

trackChoice.onchange = draw;
byID("live").onclick = () => go(subject.channel);
byID("go").onsubmit = (event) => {
  event.preventDefault();
  go(subject.channel, withDate(time.value.trim()));
};

/** Takes a time of day as its last occurrence in UTC, and leaves anything else to the server. @param {string} text */
function withDate(text) {
  const at = Date.parse(`${now.slice(0, 10)}T${text.replace(/^\d:/, "0$&")}Z`);
  if (!text.includes(":") || Number.isNaN(at)) return text;
  return new Date(at > Date.parse(now) ? at - DAY_MS : at).toISOString().replace(".000", "");
}

/** Empties the strip as soon as another channel or time is chosen. @param {string} channel @param {string} at @param {string} clock */
export function chooseStrip(channel, at, clock) {
  now = clock;
  if (channel === subject.channel && at === subject.at) return;
  [subject, history, pinned] = [{ channel, at }, undefined, undefined];
  for (const part of [strip, trackChoice, byID("why")]) part.replaceChildren();
  time.value = at;
  byID("live").hidden = !at;
  byID("slots-title").textContent = at ? "Past slots" : "Recent slots";
}

export async function refreshStrip() {
  const asked = subject;
  try {
    if (asked.channel) await load(asked);
  } catch (error) {
    if (!(error instanceof Refusal)) throw error;
    if (asked === subject) byID("why").textContent = error.message;
  }
}

/** @param {{channel: string, at: string}} asked */
async function load(asked) {
  const { channel, at } = asked;
  const wasPinned = pinned?.slot;
  const slot = String(wasPinned ?? at);
  const [next, apart] = await Promise.all([getHistory(channel, { around: at }), slot ? getHistory(channel, { slot }) : undefined]);
  if (asked !== subject) return;
  if (pinned?.slot === wasPinned) pinned = apart?.slots[0];
  if (next.tracks.length + 1 !== trackChoice.length) {
    trackChoice.replaceChildren(...["all tracks", ...next.tracks].map((name) => element("option", {}, name)));
    strip.replaceChildren(element("div", {}, ...[...next.sites, "published"].map((name) => element("span", {}, name))));
  }
  history = next;
  draw();
}

/** Returns a class for each site's cell, and one for the outcome's. @param {Slot} slot */
function cells(slot) {
  const chosen = slot.tracks.filter((_, i) => [0, i + 1].includes(trackChoice.selectedIndex));
  const tracks = chosen.filter(({ outcome }) => !IDLE.includes(outcome));
  if (tracks.length === 0) return [...chosen[0].copies.map(() => "open"), "open"];
  const worst = (/** @type {string[]} */ words) => WORST_FIRST.find((word) => words.includes(word)) ?? "unknown";
  const sites = tracks[0].copies.map((_, site) =>
    worst(tracks.map(({ outcome, copies: { [site]: { own, chosen, outranked } } }) => {
      if (outranked && !chosen) return "outranked";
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
  const explained = pinned ?? newest("gap") ?? newest("short") ?? newest("outranked") ?? newest("media") ?? slots.at(-1);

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
  keepTabStop();
  if (!explained) return;
  const title = `${subject.channel}, slot ${explained.slot}, ${explained.start.slice(11, 19)} UTC`;
  // Only a slot that was chosen gets the times of every place, and each site's evidence.
  const when = explained.when?.slice(0, pinned ? undefined : 1) ?? [];
  const evidence = (pinned && explained.evidence) ?? [];
  byID("why").replaceChildren(element("b", {}, title), ["", ...explained.why, ...evidence, ...when].join("\n"));
}
