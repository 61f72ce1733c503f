// The controls under the player: rewinding, and marking and saving a highlight.
import { go } from "./address.js";
import { getClip } from "./api.js";
import { DOUBLE_CLICK_MS } from "./dialog.js";
import { byID, element, onKey, setText, sleep } from "./dom.js";
import { announce, notify } from "./notice.js";
import { Player } from "./player.js";
import { mayAct } from "./session.js";
import { length, rfc3339, timeOfDay, when } from "./time.js";

/** How far back the slider reaches. "Go to" reaches any time. */
const SLIDER_MS = 30 * 60_000;
const DRAW_EVERY_MS = 100;

const slider = /** @type {HTMLInputElement} */ (byID("scrub"));
const player = new Player(/** @type {HTMLVideoElement} */ (document.querySelector("video")), (text) => (byID("caption").textContent = text));

/** @type {Map<string, {in?: number, out?: number}>} by channel, so that a look at another loses none */
const allMarks = new Map();
let [isSliding, isSaving] = [false, false];

function marks() {
  const name = player.channel?.name ?? "";
  const found = allMarks.get(name) ?? {};
  allMarks.set(name, found);
  return found;
}

/** A mark on the wrong side of the other takes that away. @param {"in" | "out"} which */
function mark(which) {
  const both = marks();
  both[which] = player.position;
  if ((both.in ?? -Infinity) >= (both.out ?? Infinity)) delete both[which === "in" ? "out" : "in"];
}

async function save() {
  const [name, { in: from = 0, out: to = 0 }] = [player.channel?.name ?? "", marks()];
  if (isSaving) return;
  isSaving = true;
  const doubleClickOver = sleep(DOUBLE_CLICK_MS);
  try {
    const response = await getClip(name, { start: rfc3339(from), end: rfc3339(to) });
    const summary = JSON.parse(response.headers.get("Lockstep-Clip") ?? "");
    const download = /filename="?([^";]+)/.exec(response.headers.get("Content-Disposition") ?? "")?.[1] ?? `${name}.mp4`;
    const href = URL.createObjectURL(await response.blob());
    element("a", { href, download }).click();
    URL.revokeObjectURL(href);
    announce(`Saved ${download}, from ${when(summary.start)} to ${when(summary.end)} UTC.${summary.gaps?.length ? " It has gaps." : ""}`);
  } catch (error) {
    notify("The highlight is not saved", error);
  }
  await doubleClickOver;
  isSaving = false;
}

/** @param {number} direction */
const skip = (direction) => (/** @type {{shiftKey: boolean}} */ { shiftKey }) => {
  player.skip(direction * (shiftKey ? 1000 : 10_000));
};

function goLive() {
  player.goLive();
  if (player.channel) go(player.channel.name);
}

/** @type {[string, string, (event: {shiftKey: boolean}) => void][]} each a button, its key, and what they do */
const CONTROLS = [
  ["back", "j", skip(-1)],
  ["pause", "k", () => player.togglePause()],
  ["forward", "l", skip(1)],
  ["live", "n", goLive],
  ["mark-in", "i", () => mark("in")],
  ["mark-out", "o", () => mark("out")],
  ["save", "s", save],
];
for (const [id, key, act] of CONTROLS) {
  const press = (/** @type {{shiftKey: boolean}} */ event) => {
    if (player.channel && !byID(id).hasAttribute("disabled")) act(event);
    draw();
  };
  byID(id).onclick = press;
  onKey(key, press);
}

slider.oninput = () => (isSliding = true);
slider.onpointerup = slider.onblur = () => setTimeout(() => (isSliding = false)); // there is no change if it is let go where it was
slider.onchange = () => {
  isSliding = false;
  player.seek(slider.value === slider.max ? Infinity : slider.valueAsNumber * 1000);
};

/** @param {import("./api.js").Channel} channel */
function drawSlider({ start, listed = start }) {
  const last = Date.parse(listed);
  const position = player.isLive ? last : (player.position ?? last);
  const first = Math.min(position, Math.max(Date.parse(start), last - SLIDER_MS));
  const [min, max, value] = [first, last, position].map((ms) => String(Math.floor(ms / 1000)));
  Object.assign(slider, { min, max, value, ariaValueText: player.isLive ? "live" : timeOfDay(position) });
  const { in: from = last, out: to = position } = marks();
  for (const [name, time] of Object.entries({ "--in": from, "--out": to })) slider.style.setProperty(name, `${(100 * (time - first)) / (last - first || 1)}%`);
}

function draw() {
  const { channel, isLive, isPaused } = player;
  if (!channel) return;
  if (!isSliding) drawSlider(channel);
  const position = isSliding ? slider.valueAsNumber * 1000 : player.position;
  const { in: from, out: to } = marks();
  const span = from && to ? length(to - from) : "";
  const texts = {
    position: position ? `${when(position)}.${Math.floor(position / 100) % 10}` : "",
    pause: isPaused ? "Play" : "Pause",
    "mark-in": from ? `In ${timeOfDay(from)}` : "Mark in",
    "mark-out": to ? `Out ${timeOfDay(to)}` : "Mark out",
    save: isSaving ? "Saving…" : `Save ${span || "highlight"}`,
  };
  for (const [id, text] of Object.entries(texts)) setText(byID(id), text);
  for (const control of byID("transport").children) {
    control.toggleAttribute("disabled", control.id === "save" ? !span || !mayAct() : !channel.listed);
  }
  byID("save").title = mayAct() ? "S" : "This needs the role operator.";
  byID("channel").classList.toggle("live", isLive && position !== undefined && channel.state !== "ended");
  byID("channel").classList.toggle("rewound", !isLive);
}
setInterval(draw, DRAW_EVERY_MS);

/** @param {import("./api.js").Channel} channel @param {string} packager */
export function showMonitor(channel, packager) {
  player.watch(channel, packager);
  draw();
}

export const stopMonitor = () => player.stop();

/** @param {number | undefined} time is undefined for live */
export const moveMonitor = (time) => (time === undefined ? player.goLive() : player.seek(time));
