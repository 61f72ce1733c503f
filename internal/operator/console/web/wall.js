// The wall: a tile for each channel, worst first, and the reasons for those in trouble. The server searches, sorts and pages.
import { go } from "./address.js";
import { request } from "./api.js";
import { byID, element, onKey, reconcile, roam, setText, shortened, words } from "./dom.js";

/** @typedef {import("./api.js").Tile} Tile @typedef {import("./api.js").Wall} Wall */

/** Up to this many channels get large tiles. */
const FEW = 48;
const TILE_LETTERS = 20;
/** @type {Record<string, string>} what a small tile has room for */
const SHORT_MARKS = { slate: "SLATE", blackout: "B/OUT", break: "AD", backup: "BKUP", pinned: "PIN" };

const wall = byID("wall");
const filter = /** @type {HTMLInputElement} */ (byID("filter"));
const keepTabStop = roam(wall);
const keepCountsTabStop = roam(byID("counts"));

/** @type {Tile[]} */
let shown = [];
let page = 0;
/** @type {() => Promise<void>} */
let reload = async () => {};

/** Which tiles to ask for. */
export const wallQuery = () => ({ find: filter.value.trim(), page: String(page) });

/** @param {() => Promise<void>} act fetches and shows the wall */
export const onWallQuery = (act) => void (reload = act);

/** Searches for a text, and returns the first page of matches. @param {string} text */
export async function find(text) {
  [filter.value, page] = [text, 0];
  await reload();
  return shown;
}

/** @param {number} step */
function turn(step) {
  page = Math.max(0, page + step);
  wall.scrollTop = 0;
  void reload();
}

byID("previous").onclick = () => turn(-1);
byID("next").onclick = () => turn(1);
onKey("/", () => {
  filter.focus();
  filter.select();
});
filter.oninput = () => turn(-page);
filter.onkeydown = async (/** @type {KeyboardEvent} */ event) => {
  if (!["Enter", "ArrowDown"].includes(event.key)) return;
  event.preventDefault();
  const sought = filter.value.trim().toLowerCase();
  await reload(); // the wall may still be that of the last letter
  const match = Math.max(0, shown.findIndex(({ name }) => name.toLowerCase() === sought));
  const tile = wall.querySelectorAll("button")[match];
  tile?.focus();
  if (event.key === "Enter") tile?.click();
};

/** @param {Tile} channel */
function label({ state, lag_ms: lag }) {
  if (!["ok", "degraded", "late"].includes(state)) return words(state);
  return lag < 1000 ? `${lag} ms` : `${(lag / 1000).toFixed(lag < 100_000 ? 1 : 0)} s`;
}

/** @param {Wall} answer */
function showReasons({ reasons, more_reasons: moreReasons }) {
  const lines = reasons.map(({ state, reason, names, channels }) => {
    const more = channels > names.length ? ` and ${channels - names.length} more` : "";
    return element("li", { className: state }, element("b", {}, names.join(", ") + more), ` ${words(state)}: ${reason}`);
  });
  if (moreReasons) lines.push(element("li", {}, `and ${moreReasons} more reasons, none worse`));
  byID("reasons").replaceChildren(...lines);
}

/** @param {Wall} answer */
function showCounts({ counts }) {
  const makeCount = (/** @type {{word: string}} */ { word }) =>
    element("button", { className: word, onclick: () => find(filter.value === words(word) ? "" : words(word)) });
  reconcile(byID("counts"), counts, ({ word }) => word, makeCount, (button, { word, channels }) => {
    setText(button, `${channels.toLocaleString("en")} ${words(word)}`);
    button.ariaPressed = String(filter.value === words(word));
  });
  keepCountsTabStop();
}

/** @param {Wall} answer */
function describeMatches({ matches, pages }) {
  const sought = filter.value.trim();
  if (matches === 0) return sought ? `No channel matches “${sought}”.` : "There are no channels.";
  const number = matches === 1 ? "1 channel" : `${matches.toLocaleString("en")} channels`;
  return `${pages > 1 ? `Page ${page + 1} of ${pages}. ` : ""}${number}${sought ? " found" : ""}, worst first, with the publish lag in the slowest region.`;
}

/**
 * The picture is fetched here, since an image's own request has no session. One that fails to load is hidden, so that an old one is
 * never taken for the present.
 * @param {Element} tile @param {string} path
 */
async function showThumbnail(tile, path) {
  const image = tile.querySelector("img");
  if (!path) return image?.remove();
  const shown = image ?? tile.appendChild(element("img", { alt: "" }));
  shown.onload = shown.onerror = () => {
    shown.style.visibility = shown.naturalWidth ? "" : "hidden";
    URL.revokeObjectURL(shown.src);
  };
  if (shown.dataset.path === path) return;
  shown.dataset.path = path;
  const picture = await request(path, {}).then((response) => response.blob()).catch(() => new Blob());
  if (shown.dataset.path !== path) return;
  shown.src = URL.createObjectURL(picture);
}

/** @param {Wall} answer @param {string} selected @param {string} packager has the thumbnails */
export function showWall(answer, selected, packager) {
  [shown, page] = [answer.tiles, answer.page];
  showCounts(answer);
  showReasons(answer);
  setText(byID("matches"), describeMatches(answer));
  byID("channels").classList.toggle("empty", answer.matches === 0);
  byID("pager").hidden = answer.pages === 1;
  byID("previous").ariaDisabled = String(page === 0);
  byID("next").ariaDisabled = String(page === answer.pages - 1);

  const isFew = shown.length <= FEW;
  wall.classList.toggle("few", isFew);
  const longest = Math.max(0, ...shown.map((ch) => ch.name.length));
  wall.style.setProperty("--name", String(Math.min(longest, TILE_LETTERS)));
  const makeTile = (/** @type {Tile} */ { name }) =>
    element("button", {}, element("span", {}, shortened(name, TILE_LETTERS)), element("small", {}), element("em", {}));
  reconcile(wall, shown, (ch) => ch.name, makeTile, (tile, ch) => {
    const { name, state, reason, marks = [] } = ch;
    tile.className = `tile ${state}`;
    tile.title = `${name}: ${[reason ?? state, ...marks].join("; ")}`;
    tile.onclick = () => go(name, ch.at);
    tile.ariaPressed = String(name === selected);
    setText(tile.children[1], label(ch));
    setText(tile.children[2], isFew ? marks.join(" · ") : (SHORT_MARKS[marks[0]] ?? ""));
    tile.children[2].className = marks[0] ?? "";
    void showThumbnail(tile, isFew && ch.thumbnail ? `preview/${packager}/${name}/${ch.thumbnail}` : "");
  });
  keepTabStop();
}
