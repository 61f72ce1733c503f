// Starts each player as an application that embeds it would: with its defaults, unless setup changes them.

/** @typedef {(video: HTMLVideoElement, url: string, log: (line: string) => void, setup: (player: object) => void) => Promise<void>} Start */

/** @param {string} path inside node_modules @returns {Promise<any>} the page's globals */
function load(path) {
  return new Promise((resolve, reject) => {
    const script = document.createElement("script");
    script.src = `/node_modules/${path}`;
    script.onload = () => resolve(globalThis);
    script.onerror = () => reject(new Error(`cannot load ${path}: run npm ci`));
    document.head.append(script);
  });
}

/** @type {Record<string, Start>} */
export const players = {
  async hlsjs(video, url, log, setup) {
    /** @type {typeof import("hls.js").default} */
    const Hls = (await load("hls.js/dist/hls.min.js")).Hls;
    const hls = new Hls();
    hls.on(Hls.Events.ERROR, (_, e) => log(`${e.fatal ? "fatal " : ""}${e.details}: ${e.error.message} ${e.url ?? e.frag?.url ?? ""}`));
    setup(hls);
    hls.loadSource(url);
    hls.attachMedia(video);
  },

  async dashjs(video, url, log, setup) {
    const { dashjs } = await load("dashjs/dist/modern/umd/dash.all.min.js");
    const player = dashjs.MediaPlayer().create();
    // Its default time source is on the internet.
    const defaultTimingSource = { scheme: "urn:mpeg:dash:utc:http-xsdate:2014", value: new URL("/time", url).href };
    player.updateSettings({ streaming: { utcSynchronization: { defaultTimingSource } } });
    player.on("error", (/** @type {{error: {message: string}}} */ e) => log(e.error.message));
    setup(player);
    player.initialize(video, url, true);
  },

  async shaka(video, url, log, setup) {
    const { shaka } = await load("shaka-player/dist/shaka-player.compiled.js");
    const player = new shaka.Player();
    player.addEventListener("error", (/** @type {CustomEvent} */ e) => log(`error ${e.detail.code}`));
    setup(player);
    await player.attach(video);
    await player.load(url);
  },
};
