// A monitor's player: one video track of a live HLS playlist, through Media Source Extensions.
import { clearKey } from "./clearkey.js";
import { sleep } from "./dom.js";

/** Segments behind the live edge at which playing starts. */
const START_BACK = 2;
/** Seconds behind the newest picture at which the player gives up and jumps forwards. */
const MAX_BEHIND = 10;
const SCREEN_WIDTH = 540;

/** @typedef {{slot: number, url: URL, init: URL, key?: URL, gap: boolean}} Segment */

/** @param {URL} url @param {AbortSignal} signal */
async function get(url, signal) {
  const response = await fetch(url, { signal });
  if (!response.ok) throw new Error(`${url.pathname} answers ${response.status}`);
  return response;
}

/** Returns the rendition that is nearest to the screen's size. @param {URL} master @param {AbortSignal} signal */
async function pickVariant(master, signal) {
  const text = await (await get(master, signal)).text();
  const variants = [...text.matchAll(/^#EXT-X-STREAM-INF:.*CODECS="([^",]+)(?:.*RESOLUTION=(\d+))?.*\n([^:\n]+)$/gm)];
  const misfit = (/** @type {string[]} */ variant) => Math.abs(Number(variant[2] ?? 0) - SCREEN_WIDTH);
  const [nearest] = variants.sort((a, b) => misfit(a) - misfit(b));
  if (!nearest) throw new Error("the playlist has no rendition");
  return { codec: nearest[1], playlist: new URL(nearest[3], master) };
}

/** @param {string} text @param {URL} base @returns {Segment[]} */
function parsePlaylist(text, base) {
  const segments = [];
  let slot = 0;
  let init = base;
  let key;
  let gap = false;
  for (const line of text.split("\n")) {
    if (line.startsWith("#EXT-X-MEDIA-SEQUENCE:")) slot = Number(line.split(":")[1]);
    else if (line.startsWith("#EXT-X-MAP:")) init = new URL(line.split('"')[1], base);
    else if (line.endsWith('KEYFORMAT="identity"')) key = new URL(line.split('"')[1], base);
    else if (line === "#EXT-X-GAP") gap = true;
    else if (line && !line.startsWith("#")) {
      segments.push({ slot: slot++, url: new URL(line, base), init, key, gap });
      gap = false;
    }
  }
  return segments;
}

/** @param {EventTarget} target @param {string} name @param {AbortSignal} signal @returns {Promise<unknown>} */
function once(target, name, signal) {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort, { once: true });
    target.addEventListener(name, () => resolve(signal.removeEventListener("abort", abort)), { once: true });
  });
}

/** Moves the playhead over a gap, or up to live. @param {HTMLVideoElement} video */
function keepMoving(video) {
  const { buffered, currentTime } = video;
  if (buffered.length === 0) return;
  const last = buffered.length - 1;
  if (currentTime < buffered.end(last) - MAX_BEHIND) {
    video.currentTime = Math.max(buffered.start(last), buffered.end(last) - MAX_BEHIND / 3);
    return;
  }
  for (let i = 0; i <= last && !video.seeking && video.readyState < video.HAVE_FUTURE_DATA; i++) {
    if (buffered.start(i) > currentTime) video.currentTime = buffered.start(i);
  }
}

/**
 * @param {HTMLVideoElement} video @param {URL} master
 * @param {(caption: string) => void} show @param {AbortSignal} signal
 */
async function follow(video, master, show, signal) {
  const { codec, playlist } = await pickVariant(master, signal);
  const source = new MediaSource();
  video.src = URL.createObjectURL(source);
  await once(source, "sourceopen", signal);
  URL.revokeObjectURL(video.src);
  const buffer = source.addSourceBuffer(`video/mp4; codecs="${codec}"`);
  const append = async (/** @type {URL} */ url) => {
    buffer.appendBuffer(await (await get(url, signal)).arrayBuffer());
    await once(buffer, "updateend", signal);
  };

  const useKey = clearKey(video, codec, async (url) => (await get(url, signal)).arrayBuffer());
  let next = -1;
  let init = "";
  for (;;) {
    const url = next < 0 ? playlist : new URL(`?_HLS_msn=${next}`, playlist);
    const text = await (await get(url, signal)).text();
    if (text.includes("#EXT-X-KEY:") && !text.includes('KEYFORMAT="identity"')) return show("Only a player with a DRM licence can show this channel");
    for (const segment of parsePlaylist(text, playlist).slice(-START_BACK)) {
      if (segment.slot < next) continue;
      next = segment.slot + 1;
      show(`${segment.gap ? "Gap in" : "Live ·"} ${playlist.pathname.split("/").at(-2)} · slot ${segment.slot}`);
      if (segment.gap) continue;
      if (segment.key) await useKey(segment.key);
      if (segment.init.href !== init) await append(segment.init);
      init = segment.init.href;
      await append(segment.url);
    }
    if (text.includes("#EXT-X-ENDLIST")) return show("The channel has ended");
  }
}

/**
 * Plays a channel until signal aborts, and starts again after any failure.
 * @param {HTMLVideoElement} video @param {URL} master
 * @param {(caption: string) => void} show @param {AbortSignal} signal
 */
export async function play(video, master, show, signal) {
  video.autoplay = true;
  const timer = setInterval(() => keepMoving(video), 200);
  signal.addEventListener("abort", () => clearInterval(timer));
  while (!signal.aborted) {
    try {
      return await follow(video, master, show, signal);
    } catch (error) {
      if (!signal.aborted) show(`Cannot play: ${error instanceof Error ? error.message : error}`);
      await sleep(1000);
    }
  }
}
