// The wall: one tile for each channel.
import { byID, element, reconcile } from "./dom.js";

/** @typedef {import("./api.js").Channel} Channel */

const STATES = ["ok", "degraded", "gap", "late", "halted", "down", "starting", "ended"];
/** Up to this many channels get large tiles. */
const FEW = 48;

const wall = byID("wall");
const filter = /** @type {HTMLInputElement} */ (byID("filter"));

/** @param {Channel} channel */
function label({ state, lag_ms: lag }) {
  if (!["ok", "degraded", "late"].includes(state)) return state;
  return lag < 1000 ? `${lag} ms` : `${(lag / 1000).toFixed(lag < 100_000 ? 1 : 0)} s`;
}

/** @param {Channel[]} channels @param {string} selected */
export function showWall(channels, selected) {
  const counts = STATES.map((state) => ({ state, n: channels.filter((ch) => ch.state === state).length }));
  byID("counts").replaceChildren(
    ...counts.filter(({ n }) => n > 0).map(({ state, n }) => element("li", { className: state }, `${n} ${state}`)),
  );

  const wanted = filter.value.trim().toLowerCase();
  const shown = channels.filter((ch) => ch.name.toLowerCase().includes(wanted) || ch.state === wanted);
  wall.classList.toggle("few", shown.length <= FEW);
  const longest = Math.max(0, ...shown.map((ch) => ch.name.length));
  wall.style.setProperty("--name", String(Math.min(longest, 20)));
  const makeTile = (/** @type {Channel} */ { name }) =>
    element("button", { onclick: () => (location.hash = name) }, element("span", {}, name), element("small", {}));
  reconcile(wall, shown, (ch) => ch.name, makeTile, (tile, ch) => {
    tile.className = `tile ${ch.state}`;
    tile.title = `${ch.name}: ${ch.reason ?? ch.state}`;
    tile.ariaPressed = String(ch.name === selected);
    tile.children[1].textContent = label(ch);
  });
}
