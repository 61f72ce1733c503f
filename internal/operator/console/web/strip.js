// The strip: for each recent slot of a channel, what each site delivered and what was published.
import { go } from "./address.js";
import { getSlots, Refusal } from "./api.js";
import { byID, element, reconcile, roam } from "./dom.js";
import { moveMonitor } from "./monitor.js";
import { notify } from "./notice.js";
import { readTime, rfc3339 } from "./time.js";

/** @typedef {import("./api.js").Slots} Slots @typedef {import("./api.js").Slot} Slot */

/** Over all tracks, a cell shows the first of these that any track has. */
const WORST_FIRST = ["gap", "refused", "absent", "short", "outranked", "distrusted", "unknown", "open", "archived", "complete", "chosen", "media"];

/** The outcomes of a track on which nothing was due. */
const IDLE = ["not carried", "no subtitles"];

/** These come under a row for each site, and one for the outcome. */
const CONTENT_ROWS = ["ad break", "slate", "input"];

/** The legend has those of these that are in the strip. */
const LEGEND = {
  chosen: "chosen", complete: "complete", outranked: "outranked", short: "short", absent: "absent", refused: "refused", distrusted: "distrusted",
  unknown: "no answer", archived: "archived", gap: "gap", break: "ad break", slate: "slate", blackout: "blackout", primary: "primary", backup: "backup",
};

const strip = byID("strip");
const trackChoice = /** @type {HTMLSelectElement} */ (byID("track"));
const time = /** @type {HTMLInputElement} */ (byID("time"));
const keepTabStop = roam(strip);

/** What the strip is of. With no `at` it follows the live edge. `isReached` says that the player has been sent there. */
let subject = { channel: "", at: "", isReached: false };
/** @type {Slots | undefined} */
let history;
/** @type {Slot | undefined} the slot that the operator clicked or went to; it stays explained when it scrolls away */
let pinned;

trackChoice.onchange = draw;
byID("go").onsubmit = (event) => {
  event.preventDefault();
  const text = time.value.trim().replace(/^go to /i, "");
  try {
    const at = /^\d*$/.test(text) ? text : rfc3339(readTime(text, "last"));
    if (at === subject.at) subject = { ...subject, isReached: false }; // the player may have moved on since
    go(subject.channel, at);
  } catch (error) {
    notify("Cannot go there", error);
  }
};

/** Empties the strip as soon as another channel or time is chosen. @param {string} channel @param {string} at */
export function chooseStrip(channel, at) {
  if (channel === subject.channel && at === subject.at) return;
  [subject, history, pinned] = [{ channel, at, isReached: false }, undefined, undefined];
  for (const part of [strip, trackChoice, byID("legend"), byID("why")]) part.replaceChildren();
  time.value = at;
  byID("slots-title").textContent = at ? "Past slots" : "Recent slots";
  if (!at) moveMonitor(undefined);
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

/** @param {{channel: string, at: string, isReached: boolean}} asked */
async function load(asked) {
  const { channel, at } = asked;
  const wasPinned = pinned?.slot;
  const slot = String((asked.isReached || !at ? wasPinned : undefined) ?? at);
  const [next, apart] = await Promise.all([getSlots(channel, { around: at }), slot ? getSlots(channel, { slot }) : undefined]);
  if (asked !== subject) return;
  if (pinned?.slot === wasPinned) pinned = apart?.slots[0];
  if (at && apart?.slots[0] && !asked.isReached) moveMonitor(Date.parse(/^\d+$/.test(at) ? apart.slots[0].start : at));
  asked.isReached = true;
  if (next.tracks.length + 1 !== trackChoice.length) {
    trackChoice.replaceChildren(...["all tracks", ...next.tracks].map((name) => element("option", {}, name)));
    strip.replaceChildren(element("div", {}, ...[...next.sites, "published", ...CONTENT_ROWS].map((name) => element("span", {}, name))));
  }
  history = next;
  draw();
}

/** Returns a class for each row's cell. @param {Slot} slot */
function cells(slot) {
  if (slot.tracks.every(({ outcome }) => outcome === "archived")) return [...copyCells(slot), ...CONTENT_ROWS].fill("archived");
  const { break: isBreak, slate, blackout, input = "none" } = slot.content ?? {};
  const hidden = blackout ? "blackout" : "none";
  return [...copyCells(slot), isBreak ? "break" : "none", slate ? "slate" : hidden, input];
}

/** Words what viewers got, if it was anything but the programme from its usual input. @param {Slot} slot */
function describeContent({ content = {} }) {
  const sentences = [
    content.break && "It is in an ad break.",
    content.slate && "Every output has the slate.",
    content.blackout && `It is blacked out on ${content.blackout.join(", ")}.`,
    content.input === "backup" && "It was made from the backup input.",
  ];
  return sentences.filter(Boolean).join(" ");
}

/** Returns a class for each site's cell, and one for the outcome's. @param {Slot} slot */
function copyCells(slot) {
  const chosen = slot.tracks.filter((_, i) => [0, i + 1].includes(trackChoice.selectedIndex));
  const tracks = chosen.filter(({ outcome }) => !IDLE.includes(outcome));
  if (tracks.length === 0) return [...chosen[0].copies.map(() => "open"), "open"];
  const worst = (/** @type {string[]} */ words) => WORST_FIRST.find((word) => words.includes(word)) ?? "unknown";
  const sites = tracks[0].copies.map((_, site) =>
    worst(tracks.map(({ outcome, copies: { [site]: { own, chosen, outranked } } }) => {
      if (outranked && !chosen) return "outranked";
      if (own === "tiebreaker" || (own === "absent" && outcome === "open")) return "open";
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
  const present = new Set(slots.flatMap(cells));
  strip.classList.toggle("fed", present.has("primary") || present.has("backup"));
  const entries = Object.entries(LEGEND).filter(([word]) => present.has(word));
  byID("legend").replaceChildren(...entries.map(([word, text]) => element("li", {}, element("i", { className: `cell ${word}` }), text)));
  if (!explained) return;
  const title = `${subject.channel}, slot ${explained.slot}, ${explained.start.slice(11, 19)} UTC`;
  // Only a slot that was chosen gets the times of every place, and each site's evidence.
  const when = explained.when?.slice(0, pinned ? undefined : 1) ?? [];
  const evidence = (pinned && explained.evidence) ?? [];
  const lines = [describeContent(explained), ...explained.why, ...evidence, ...when].filter(Boolean);
  byID("why").replaceChildren(element("b", {}, title), ["", ...lines].join("\n"));
}
