// The settings that docs/players.md advises.

const PATIENCE_MS = 8000;

/** No player starts on a window that holds nothing but gaps, or tries again by itself.
 * @param {HTMLVideoElement} video @param {() => void} reload */
function untilStarted(video, reload) {
  const timer = setInterval(reload, PATIENCE_MS);
  video.addEventListener("loadeddata", () => clearInterval(timer));
}

/** @type {Record<string, (player: any, video: HTMLVideoElement, url: string) => void>} */
export const advised = {
  hlsjs(player, video, url) {
    untilStarted(video, () => {
      player.detachMedia();
      player.loadSource(url);
      player.attachMedia(video);
    });
  },
  dashjs(player, video, url) {
    // dash.js reads only the first Location, so send its retries to the others.
    /** @type {string[]} */
    let regions = [];
    const folder = (/** @type {string} */ address) => address.match(/^.*\/live\/[^/]+\//)?.[0];
    player.on("manifestLoaded", (/** @type {any} */ { data }) => {
      regions = (data.Location ?? []).flatMap((/** @type {any} */ location) => folder(location.__text) ?? []);
    });
    player.addRequestInterceptor(async (/** @type {any} */ request) => {
      const failed = folder(request.url);
      const next = regions.filter((region) => region !== failed)[request.customData.request.retryAttempts - 1];
      if (failed && next) request.url = request.url.replace(failed, next);
      return request;
    });
    // It does not outlast a gap that is longer than the window.
    let at = video.currentTime;
    setInterval(() => {
      if (video.currentTime === at && video.readyState < video.HAVE_FUTURE_DATA) player.attachSource(url);
      at = video.currentTime;
    }, PATIENCE_MS);
  },
  shaka(player, video, url) {
    const retryParameters = { maxAttempts: 4, baseDelay: 250 };
    player.configure({
      streaming: { retryParameters, maxDisabledTime: 1 },
      manifest: { retryParameters, hls: { disableClosedCaptionsDetection: true } },
    });
    untilStarted(video, () => player.load(url).catch(() => {}));
  },
};
