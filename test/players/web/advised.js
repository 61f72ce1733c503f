// The settings that docs/players.md advises.

const PATIENCE_MS = 8000;
/** Tracks begin and end up to a frame from a Period's edge. */
const MARGIN_S = 0.1;
/** The length of the channel's live window. */
const WINDOW_S = 20;

/** Calls act whenever the playhead has stood for ms, for want of media.
 * @param {HTMLVideoElement} video @param {number} ms @param {() => void} act */
function whenStuck(video, ms, act) {
  let at = video.currentTime;
  setInterval(() => {
    if (video.currentTime === at && video.readyState < video.HAVE_FUTURE_DATA) act();
    at = video.currentTime;
  }, ms);
}

/** Seeks past a DASH Period that lacks sound or pictures. Players fill their buffers with the other kind, and then wait.
 * @param {HTMLVideoElement} video @param {string} url of the MPD @param {(time: number) => void} seek */
async function skipGap(video, url, seek) {
  const mpd = new DOMParser().parseFromString(await (await fetch(url)).text(), "text/xml");
  const periods = [...mpd.querySelectorAll("Period")].map((period) => ({
    start: parseFloat(period.getAttribute("start")?.slice("PT".length) ?? ""),
    lost: period.querySelector('AdaptationSet:not(:has(> EssentialProperty)) FailoverContent[valid="false"]'),
  }));
  const ahead = periods.filter((_, i) => !(periods[i + 1]?.start <= video.currentTime + MARGIN_S));
  const next = ahead.find((period) => !period.lost);
  if (next && next !== ahead[0]) seek(next.start + MARGIN_S);
}

/** After a change of rendition in mid-segment, hls.js takes the new one's earlier parts to be still due, and may load nothing more while they are listed.
 * @param {any} player */
export function loadOnAfterSwitches(player) {
  player.on("hlsFragBuffered", (/** @type {string} */ _, /** @type {any} */ { frag, part }) => {
    if (!part || frag.type !== "main") return;
    for (const earlier of player.levels[frag.level].details?.partList ?? []) {
      if (earlier.fragment.sn === frag.sn && earlier.index < part.index && !earlier.loaded) earlier.elementaryStreams = part.elementaryStreams;
    }
  });
}

/** @type {Record<string, (player: any, video: HTMLVideoElement, url: string) => void>} */
export const advised = {
  hlsjs(player, video, url) {
    // It outlasts any gap, but does not start on a window that holds nothing else, and gives up when publishing pauses.
    let gaveUp = false;
    player.on("hlsError", (/** @type {string} */ _, /** @type {any} */ error) => (gaveUp ||= error.fatal));
    whenStuck(video, PATIENCE_MS, () => {
      if (video.played.length > 0 && !gaveUp) return;
      gaveUp = false;
      player.detachMedia();
      player.loadSource(url);
      player.attachMedia(video);
      video.play().catch(() => {});
    });
    // It refuses the parts of a segment that is a gap, but only after it has chosen each, and it then waits a second.
    for (const updated of ["hlsLevelUpdated", "hlsAudioTrackUpdated"]) {
      player.on(updated, (/** @type {string} */ _, /** @type {any} */ { details }) => {
        for (const part of details.partList ?? []) part.gap ||= part.fragment.gap;
      });
    }
    loadOnAfterSwitches(player);
  },
  dashjs(player, video, url) {
    // While it waits for this API's answer about a new Period, it may switch to a set that it cannot play.
    player.updateSettings({ streaming: { capabilities: { useMediaCapabilitiesApi: false } } });
    // It stops for good when its retries run out, as they do when publishing pauses.
    let gaveUp = false;
    player.on("error", () => (gaveUp = true));
    whenStuck(video, PATIENCE_MS, () => {
      if (gaveUp) player.attachSource(url);
      gaveUp = false;
    });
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
    // It ignores a seek of the element while one of its own is unfinished.
    whenStuck(video, 1000, () => skipGap(video, url, player.seekToPresentationTime).catch(() => {}));
  },
  shaka(player, video, url) {
    const retryParameters = { maxAttempts: 4, baseDelay: 250 };
    player.configure({
      streaming: { retryParameters, maxDisabledTime: 1 },
      manifest: { retryParameters, hls: { disableClosedCaptionsDetection: true } },
    });
    if (new URL(url).pathname.endsWith(".mpd")) {
      return whenStuck(video, 1000, () => skipGap(video, url, (time) => (video.currentTime = time)).catch(() => {}));
    }
    // At a gap it tries every backup. Meanwhile it can take the window for empty, and a retry that
    // is still waiting when media returns makes it skip a segment.
    player.configure({ manifest: { availabilityWindowOverride: WINDOW_S }, streaming: { retryParameters: { baseDelay: 0 } } });
    // It cuts a recording's tracks to one length before it aligns them by their dates, and then waits for the end that it cut off.
    if (new URL(url).searchParams.has("start")) player.configure("manifest.hls.ignoreManifestProgramDateTimeForTypes", ["audio", "video"]);
    // In HLS it stops fetching at a gap that ends the playlist.
    whenStuck(video, 1000, () => player.retryStreaming());
    whenStuck(video, PATIENCE_MS, () => player.load(url).catch(() => {}));
  },
};
