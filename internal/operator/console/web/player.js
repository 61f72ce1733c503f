// A monitor's player: one video track of a channel, live or rewound, through Media Source Extensions.
import { request } from "./api.js";
import { clearKey } from "./clearkey.js";
import { sleep } from "./dom.js";
import { causeOf } from "./notice.js";
import { parsePlaylist, pickVariant } from "./playlists.js";
import { now, rfc3339, spell } from "./time.js";

/** @typedef {import("./api.js").Channel} Channel */

/** Segments behind the live edge at which playing starts. */
const START_BACK = 2;
/** Seconds behind the newest picture at which a live player jumps forwards, and a rewound one has fetched enough. */
const MAX_BEHIND = 10;
/** Segments that a rewound player asks for at a time. */
const BATCH = 4;
const REPEAT_MS = 2000;

/** @param {EventTarget} target @param {string} name @param {AbortSignal} signal @returns {Promise<unknown>} */
function once(target, name, signal) {
  return new Promise((resolve, reject) => {
    const abort = () => reject(signal.reason);
    signal.addEventListener("abort", abort, { once: true });
    target.addEventListener(name, () => resolve(signal.removeEventListener("abort", abort)), { once: true });
  });
}

/** Its times are milliseconds since 1970. The media's own count from the channel's epoch. */
export class Player {
  /** @type {Channel | undefined} */
  channel;
  isLive = true;
  isPaused = false;

  #video;
  #show;
  #packager = "";
  #skipped = { to: Infinity, at: 0 };
  #run = new AbortController();
  /** @type {number | undefined} where a rewound player will be once it has media */
  #target;

  /** @param {HTMLVideoElement} video @param {(caption: string) => void} show */
  constructor(video, show) {
    this.#video = video;
    this.#show = show;
    setInterval(() => this.#keepMoving(), 200);
  }

  /** The time of the picture on the screen, if there is one. */
  get position() {
    const hasMedia = this.#video.readyState > 0 && this.#video.currentTime > 0;
    return this.#target ?? (this.channel && hasMedia ? Math.round(Date.parse(this.channel.epoch) + this.#video.currentTime * 1000) : undefined);
  }

  /** Takes the latest word on what to play, and from where. @param {Channel} channel @param {string} packager */
  watch(channel, packager) {
    const isSame = channel.name === this.channel?.name && this.channel.listed;
    const hasMoved = packager !== this.#packager;
    // While no packager answers, what was listed before still is.
    this.channel = isSame ? { listed: this.channel?.listed, ...channel } : channel;
    this.#packager = packager;
    if (!isSame) this.#start(undefined);
    else if (hasMoved) this.#start(this.isLive ? undefined : this.position);
  }

  stop() {
    this.#empty();
    this.channel = undefined;
  }

  goLive() {
    if (!this.isLive) this.#start(undefined);
  }

  /** Past what is published, it goes live. @param {number} time */
  seek(time) {
    if (!this.channel?.listed) return;
    const [epoch, start, listed] = [this.channel.epoch, this.channel.start, this.channel.listed].map(Date.parse);
    if (time >= listed && this.channel.state !== "ended") return this.goLive();
    const target = Math.max(start, Math.min(time, listed - 100));
    const [seconds, { buffered }] = [(target - epoch) / 1000, this.#video];
    const last = buffered.length - 1;
    if (this.#target !== undefined || last < 0 || seconds < buffered.start(last) || seconds >= buffered.end(last)) return this.#start(target);
    this.isLive = false;
    this.#video.currentTime = seconds;
  }

  /** Steps back in quick succession add up, so that they cross a gap from which each alone would bounce forwards. @param {number} ms */
  skip(ms) {
    if (this.position === undefined) return;
    const isRepeat = ms < 0 && !this.isLive && performance.now() - this.#skipped.at < REPEAT_MS;
    const to = (isRepeat ? Math.min(this.position, this.#skipped.to) : this.position) + ms;
    this.seek(to);
    this.#skipped = { to, at: performance.now() };
  }

  togglePause() {
    if (this.position === undefined) return;
    [this.isPaused, this.isLive] = [!this.isPaused, false];
    this.#video.autoplay = !this.isPaused;
    if (this.isPaused) this.#video.pause();
    else this.#video.play().catch(() => {}); // a seek may cut it short, and then plays
  }

  #empty() {
    this.#run.abort();
    this.#video.removeAttribute("src");
    this.#video.load();
  }

  /** Plays from a time, or live, and starts again after any failure. @param {number | undefined} from @param {string} [caption] */
  #start(from, caption = "Connecting…") {
    const { channel } = this;
    this.#empty();
    [this.#run, this.#target, this.isLive] = [new AbortController(), from, from === undefined];
    this.isPaused &&= !this.isLive;
    this.#video.autoplay = !this.isPaused;
    if (!channel) return;
    const start = Date.parse(channel.start);
    if (channel.awaits_push_from && start > now()) return this.#show("Starts with its push");
    if (!channel.listed) return this.#show(start > now() ? `Starts at ${spell(start)}` : "Nothing is published yet");
    this.#show(caption);
    const { signal } = this.#run;
    this.#follow(channel, signal).catch(async (error) => {
      const failure = `Cannot play: ${causeOf(error)}`;
      if (!signal.aborted) this.#show(failure);
      await sleep(1000);
      if (!signal.aborted) this.#start(this.isLive ? undefined : this.position, failure);
    });
  }

  /** Moves the playhead over a gap, or up to live. */
  #keepMoving() {
    const video = this.#video;
    const { buffered, currentTime } = video;
    const last = buffered.length - 1;
    if (last < 0 || this.#target !== undefined) return;
    if (this.isLive && currentTime < buffered.end(last) - MAX_BEHIND) {
      video.currentTime = Math.max(buffered.start(last), buffered.end(last) - MAX_BEHIND / 3);
      return;
    }
    for (let i = 0; i <= last && !video.seeking && video.readyState < video.HAVE_FUTURE_DATA; i++) {
      if (buffered.start(i) > currentTime) video.currentTime = buffered.start(i);
    }
  }

  /** Whether to fetch the segment around a time now. @param {number} time */
  #wants(time) {
    // A hidden page's held requests would use up the few connections that a browser opens to a console on loopback.
    if (this.isLive) return !document.hidden;
    const { buffered, currentTime } = this.#video;
    const hasEnough = buffered.length > 0 && buffered.end(buffered.length - 1) > currentTime + MAX_BEHIND;
    return !hasEnough && time < Date.parse(this.channel?.listed ?? "");
  }

  /** @param {Channel} channel @param {AbortSignal} signal */
  async #follow({ name, epoch, segment_ms: segmentMs }, signal) {
    const video = this.#video;
    const text = async (/** @type {URL} */ url) => (await request(url, { signal })).text();
    const bytes = async (/** @type {URL} */ url) => (await request(url, { signal })).arrayBuffer();
    const middleOf = (/** @type {number} */ segment) => Date.parse(epoch) + (segment + 0.5) * segmentMs;

    const master = new URL(`preview/${this.#packager}/${name}/master.m3u8`, document.baseURI);
    // A region that cannot show that it is current refuses the live playlists, but still serves the past.
    if (this.#target !== undefined) master.search = `start=${rfc3339(this.#target)}&end=${rfc3339(this.#target + segmentMs)}`;
    const { codec, playlist } = pickVariant(await text(master), master);
    const source = new MediaSource();
    video.src = URL.createObjectURL(source);
    await once(source, "sourceopen", signal);
    URL.revokeObjectURL(video.src);
    const buffer = source.addSourceBuffer(`video/mp4; codecs="${codec}"`);
    const append = async (/** @type {URL} */ url) => {
      buffer.appendBuffer(await bytes(url));
      await once(buffer, "updateend", signal);
    };

    const useKey = clearKey(video, codec, bytes);
    let next = this.#target === undefined ? -1 : Math.floor((this.#target + 1 - Date.parse(epoch)) / segmentMs);
    let [init, hasEnded] = ["", false];
    while (!signal.aborted) {
      const { isLive } = this;
      if (hasEnded || !this.#wants(middleOf(next))) {
        await sleep(200);
        continue;
      }
      const url = new URL(playlist);
      if (!isLive) url.search = `start=${rfc3339(middleOf(next))}&end=${rfc3339(middleOf(next + BATCH - 1))}`;
      else if (next >= 0) url.search = `_HLS_msn=${next}`;
      const listing = await text(url);
      if (listing.includes("#EXT-X-KEY:") && !listing.includes('KEYFORMAT="identity"')) return this.#show("Only a player with a DRM licence can show this channel");
      const segments = parsePlaylist(listing, playlist).slice(isLive ? -START_BACK : 0).filter(({ slot }) => slot >= next);
      for (const segment of segments) {
        next = segment.slot + 1;
        this.#show(`${segment.gap ? "Gap in " : ""}${playlist.pathname.split("/").at(-2)}`);
        if (segment.gap) continue;
        if (segment.key) await useKey(segment.key);
        if (segment.init.href !== init) await append(segment.init);
        init = segment.init.href;
        await append(segment.url);
        if (this.#target !== undefined) video.currentTime = Math.max((this.#target - Date.parse(epoch)) / 1000, buffer.buffered.start(0));
        this.#target = undefined;
      }
      hasEnded = isLive && listing.includes("#EXT-X-ENDLIST");
      if (hasEnded) this.#show("The channel has ended");
      if (segments.length === 0) await sleep(200);
    }
  }
}
