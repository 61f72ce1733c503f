// Starts each player as an application that embeds it would: with its defaults, unless setup changes them.
import { loadOnAfterSwitches } from "./advised.js";
import { mended } from "./mended.js";

/** @typedef {(video: HTMLVideoElement, url: string, log: (line: string) => void, setup: (player: object) => void) => Promise<void>} Start */

const isMended = new URLSearchParams(location.search).get("mended") === "true";

/** @param {string} address of a script @returns {Promise<any>} the page's globals */
function load(address) {
  return new Promise((resolve, reject) => {
    const script = document.createElement("script");
    script.src = address;
    script.onload = () => resolve(globalThis);
    script.onerror = () => reject(new Error(`cannot load ${address}: run npm ci`));
    document.head.append(script);
  });
}

/** @type {Record<string, Start>} */
export const players = {
  // The browser's own, for a clip.
  async file(video, url) {
    video.crossOrigin = "anonymous";
    video.src = url;
  },

  async hlsjs(video, url, log, setup) {
    /** @type {typeof import("hls.js").default} */
    const Hls = (await load("/node_modules/hls.js/dist/hls.min.js")).Hls;
    const hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, e) => log(`${e.fatal ? "fatal " : ""}${e.details}: ${e.error.message} ${e.url ?? e.frag?.url ?? ""}`));
    if (isMended) loadOnAfterSwitches(hls);
    setup(hls);
    hls.loadSource(url);
    hls.attachMedia(video);
  },

  async dashjs(video, url, log, setup) {
    const { dashjs } = await load("/node_modules/dashjs/dist/modern/umd/dash.all.min.js");
    const player = dashjs.MediaPlayer().create();
    // Its default time source is on the internet.
    const defaultTimingSource = { scheme: "urn:mpeg:dash:utc:http-xsdate:2014", value: new URL("/time", url).href };
    player.updateSettings({ streaming: { utcSynchronization: { defaultTimingSource } } });
    player.on("error", (/** @type {{error: {message: string}}} */ e) => log(e.error.message));
    setup(player);
    player.initialize(video, url, true);
  },

  async shaka(video, url, log, setup) {
    const released = "/node_modules/shaka-player/dist/shaka-player.compiled.js";
    const { shaka } = await load(isMended ? await mended(released) : released);
    const player = new shaka.Player();
    player.addEventListener("error", (/** @type {CustomEvent} */ e) => log(`error ${e.detail.code}`));
    setup(player);
    await player.attach(video);
    await player.load(url);
  },
};
