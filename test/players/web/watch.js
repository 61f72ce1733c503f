// Plays one stream and records what a viewer sees: the number in each picture, and when.
import { advised } from "./advised.js";
import { clearKey } from "./clearkey.js";
import { players } from "./players.js";

/**
 * @typedef {object} Picture
 * @property {number} at     milliseconds of Unix time
 * @property {number} number the bar code: the low 24 bits of the frame's index, or FOREIGN or SLATE
 * @property {number} time   the picture's time on the player's timeline, in seconds
 * @property {number} height
 * @property {number} decoded frames that have left the decoder, whether shown or dropped
 * @typedef {{at: number, time: number, sound: number}} Playhead
 * @typedef {{started: number, pictures: Picture[], playhead: Playhead[], waits: number[], periods: number[], log: string[]}} Record
 */

const BLOCK = 16;
const BITS = 24;
const RATE = 30000 / 1001;
const FOREIGN = -1;
const SLATE = -2;
/** Longer than a part, which may be asked for before it is made. */
const SLOW_MS = 700;

const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const strip = /** @type {OffscreenCanvasRenderingContext2D} */ (
  new OffscreenCanvas((BITS + 2) * BLOCK, 1).getContext("2d", { willReadFrequently: true })
);

/** @type {Record} */
const record = { started: Date.now(), pictures: [], playhead: [], waits: [], periods: [], log: [] };
Object.assign(globalThis, { record });

/** @param {string} line */
const log = (line) => void record.log.push(`${((Date.now() - record.started) / 1000).toFixed(1)} s: ${line}`);

/** Reads the top row of blocks: a dark guard, then the bits. @param {VideoFrame} frame */
function barCode(frame) {
  const { width } = strip.canvas;
  // Whatever is drawn is first converted to RGB whole, so the frame is cut down to two lines.
  const lines = new VideoFrame(frame, { visibleRect: { x: 0, y: BLOCK / 2, width: frame.visibleRect?.width, height: 2 } });
  strip.drawImage(lines, 0, 0, width, 1, 0, 0, width, 1);
  lines.close();
  const { data } = strip.getImageData(0, 0, width, 1);
  const level = (/** @type {number} */ block) => data[4 * (block * BLOCK + BLOCK / 2) + 1];
  let number = 0;
  for (let bit = 1; bit <= BITS; bit++) {
    number = 2 * number + (level(bit) > 128 ? 1 : 0);
  }
  if (data.every((value, i) => i % 4 === 3 || Math.abs(value - 128) < 8)) return SLATE;
  return level(0) < 100 ? number : FOREIGN;
}

function onPicture() {
  video.requestVideoFrameCallback(onPicture);
  if (video.readyState < video.HAVE_CURRENT_DATA) return;
  const decoded = video.getVideoPlaybackQuality().totalVideoFrames;
  if (video.mediaKeys) {
    // A page cannot read decrypted pictures, so they are numbered by their time.
    const index = Math.floor(video.currentTime * RATE);
    const [number, time] = [index % 2 ** BITS, index / RATE];
    return void record.pictures.push({ at: Date.now(), number, time, height: video.videoHeight, decoded });
  }
  // A VideoFrame ties the pixels to their time; the element may move on while it is read.
  const frame = new VideoFrame(video);
  record.pictures.push({ at: Date.now(), number: barCode(frame), time: frame.timestamp / 1e6, height: frame.displayHeight, decoded });
  frame.close();
}

video.autoplay = true;
video.requestVideoFrameCallback(onPicture);
for (const name of ["seeking", "playing", "ended", "error"]) {
  video.addEventListener(name, () => log(`${name} at ${video.currentTime.toFixed(3)} ${video.error?.message ?? ""}`));
}
video.addEventListener("waiting", () => {
  record.waits.push(Date.now());
  const { buffered } = video;
  const ranges = Array.from({ length: buffered.length }, (_, i) => `${buffered.start(i).toFixed(3)} to ${buffered.end(i).toFixed(3)}`);
  log(`waiting at ${video.currentTime.toFixed(3)}, with ${ranges.join(" and ") || "nothing"} buffered, at ${new Date().toISOString()}`);
});
// A failure's log then says whether the player or the origin was slow.
new PerformanceObserver((fetches) => {
  for (const { name, duration } of fetches.getEntries()) {
    if (duration > SLOW_MS && /\.(m4s|mp4|mpd)\b/.test(name)) log(`${duration.toFixed(0)} ms for ${name}`);
  }
}).observe({ type: "resource" });
const sound = () => Reflect.get(video, "webkitAudioDecodedByteCount");
setInterval(() => record.playhead.push({ at: Date.now(), time: video.currentTime, sound: sound() }), 50);

const query = new URLSearchParams(location.search);
const [library, url] = [query.get("player") ?? "", query.get("url") ?? ""];

/** @param {object} player */
function setup(player) {
  Object.assign(globalThis, { player });
  if (library === "dashjs") Reflect.get(player, "on")("periodSwitchCompleted", () => record.periods.push(Date.now()));
  if (query.get("advised") === "true") advised[library](player, video, url);
  const licences = query.get("licences");
  if (licences) clearKey[library](player, licences);
  new Function("player", "video", query.get("setup") ?? "")(player, video);
}

players[library](video, url, log, setup).catch((e) => log(`cannot start: ${e.code ?? e}`));
