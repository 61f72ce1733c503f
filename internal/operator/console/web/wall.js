// The wall: one tile for each channel, worst first, and the reasons for those in trouble.
import { go } from "./address.js";
import { byID, element, reconcile, roam } from "./dom.js";

/** @typedef {import("./api.js").Channel} Channel */

const TROUBLES = ["down", "halted", "paused", "late", "off-air", "gap", "degraded"];
const WORST_FIRST = [...TROUBLES, "starting", "ok", "ended"];
/** Up to this many channels get large tiles. */
const FEW = 48;
const REASONS_SHOWN = 4;
const NAMES_SHOWN = 3;

const wall = byID("wall");
const filter = /** @type {HTMLInputElement} */ (byID("filter"));
const keepTabStop = roam(wall);

/** @type {Channel[]} */
let shown = [];

const words = (/** @type {string} */ state) => state.replace("-", " ");
const sought = () => filter.value.trim().toLowerCase();

document.addEventListener("keydown", (event) => {
  const typing = event.target instanceof HTMLInputElement && event.target.type !== "checkbox";
  if (event.key !== "/" || typing || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  filter.focus();
  filter.select();
});

filter.onkeydown = (/** @type {KeyboardEvent} */ event) => {
  if (event.key === "Enter" && shown.length > 0) go((shown.find((ch) => ch.name.toLowerCase() === sought()) ?? shown[0]).name);
  if (event.key === "ArrowDown") {
    event.preventDefault();
    wall.querySelector("button")?.focus();
  }
};

/** @param {Channel} channel */
function label({ state, lag_ms: lag }) {
  if (!["ok", "degraded", "late"].includes(state)) return words(state);
  return lag < 1000 ? `${lag} ms` : `${(lag / 1000).toFixed(lag < 100_000 ? 1 : 0)} s`;
}

/** Gives a line to each of the worst reasons, with the channels that share it. @param {Channel[]} sorted */
function showReasons(sorted) {
  /** @type {Map<string, Channel[]>} */
  const groups = new Map();
  for (const ch of sorted.filter(({ state }) => TROUBLES.includes(state))) {
    const reason = `${words(ch.state)}: ${ch.reason}`;
    if (!groups.get(reason)?.push(ch)) groups.set(reason, [ch]);
  }
  const lines = [...groups].slice(0, REASONS_SHOWN).map(([reason, all]) => {
    const names = all.slice(0, NAMES_SHOWN).map((ch) => ch.name).join(", ");
    const more = all.length > NAMES_SHOWN ? ` and ${all.length - NAMES_SHOWN} more` : "";
    return element("li", { className: all[0].state }, element("b", {}, names + more), ` ${reason}`);
  });
  if (groups.size > lines.length) lines.push(element("li", {}, `and ${groups.size - lines.length} more reasons, none worse`));
  byID("reasons").replaceChildren(...lines);
}

/** @param {Channel[]} channels @param {string} selected */
export function showWall(channels, selected) {
  const counts = WORST_FIRST.map((state) => ({ state, n: channels.filter((ch) => ch.state === state).length }));
  byID("counts").replaceChildren(
    ...counts.filter(({ n }) => n > 0).map(({ state, n }) => element("li", { className: state }, `${n} ${words(state)}`)),
  );

  const text = sought();
  shown = channels
    .filter((ch) => ch.name.toLowerCase().includes(text) || words(ch.state) === words(text))
    .sort((a, b) => WORST_FIRST.indexOf(a.state) - WORST_FIRST.indexOf(b.state));
  showReasons(shown);
  wall.classList.toggle("few", shown.length <= FEW);
  const longest = Math.max(0, ...shown.map((ch) => ch.name.length));
  wall.style.setProperty("--name", String(Math.min(longest, 20)));
  const makeTile = (/** @type {Channel} */ { name }) =>
    element("button", { onclick: () => go(name) }, element("span", {}, name), element("small", {}));
  reconcile(wall, shown, (ch) => ch.name, makeTile, (tile, ch) => {
    tile.className = `tile ${ch.state}`;
    tile.title = `${ch.name}: ${ch.reason ?? ch.state}`;
    tile.ariaPressed = String(ch.name === selected);
    tile.children[1].textContent = label(ch);
  });
  keepTabStop();
}
