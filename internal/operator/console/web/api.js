// The console's API. The types follow packages console and status, and the control API.
import { sleep } from "./dom.js";

/**
 * @typedef {{state: string, reason?: string}} Health
 * @typedef {Health & {name: string, channels: number, version?: string, viewers?: string}} ClusterNode
 * @typedef {Health & {name: string, nodes: ClusterNode[], encoders?: ClusterNode[], tiebreaker?: boolean, needed?: string}} Place
 * @typedef {{name: string, role: "reader" | "operator" | "admin", signed_in: boolean}} User
 * @typedef {Health & {name: string, lag_ms: number, marks?: string[], at?: string, thumbnail?: string}} Tile
 * @typedef {Health & {names: string[], channels: number}} Reason
 * @typedef {{counts: {word: string, channels: number}[], tiles: Tile[], matches: number, page: number, pages: number,
 *   reasons: Reason[], more_reasons?: number}} Wall
 * @typedef {{site: string, condition: string, detail: string}} Input
 * @typedef {{break?: boolean, slate?: boolean, blackout?: string[], input?: string}} Content
 * @typedef {{from: string, until?: string, outputs?: string[], state: string, first_segment?: number, began?: string, late?: boolean,
 *   asked_until?: string, ended_late?: boolean, called_off?: boolean}} Blackout
 * @typedef {{event: number, start: string, end: string, return?: string, aired?: {from?: string, until?: string, never?: boolean}}} Cue
 * @typedef {Tile & {inputs?: Input[], content?: Content, epoch: string, segment_ms: number, start: string, end?: string, listed?: string,
 *   simulated?: boolean, pushed?: boolean, awaits_push_from?: string, has_backup?: boolean, pinned?: string, blackouts?: Blackout[], cues?: Cue[]}} Channel
 * @typedef {Health & {at: string, now: string, mend?: string, revision: number, sites: Place[], regions: Place[], wall: Wall, selected?: Channel,
 *   user: User, outputs: string[], key_servers?: string[], has_source: boolean, offers?: Record<string, "kill" | "start" | "none">}} Report
 * @typedef {{own: string, chosen: boolean, outranked?: string}} Copy
 * @typedef {{outcome: string, copies: Copy[]}} Track
 * @typedef {{slot: number, start: string, tracks: Track[], why: string[], when?: string[], evidence?: string[], content?: Content}} Slot
 * @typedef {{channel: string, sites: string[], tracks: string[], slots: Slot[]}} Slots
 * @typedef {{kind: "gap" | "late" | "cue" | "cancel" | "unheard" | "input" | "blank" | "filled", from: string, to: string, names: string[], count: number,
 *   what: string}} Incident
 * @typedef {{revision: number, time: string, who: string, action: string, kind: string, name?: string, change?: Record<string, any>}} Change
 * @typedef {{method?: string, query?: Record<string, string>, headers?: Record<string, string>, body?: BodyInit, signal?: AbortSignal}} Options
 */

const PATIENCE_MS = 20_000;
/** How long the voters' word usually takes to reach the plan, at most. */
const VOTERS_WORD_MS = 8000;
const ASK_AGAIN_MS = 250;
const TOKEN = "lockstep-session";

/** The console answered, and says what is wrong. */
export class Refusal extends Error {
  /** @param {number} status @param {string} cause */
  constructor(status, cause) {
    super(cause);
    this.status = status;
  }
}

/** @param {unknown} error @param {number} status */
export const isRefusal = (error, status) => error instanceof Refusal && error.status === status;

/** Asks the console as the user who is signed in. The page's policy lets no request go anywhere else. @param {URL | string} url @param {Options} options */
export async function request(url, { method, headers, body, signal = AbortSignal.timeout(PATIENCE_MS) }) {
  const token = localStorage.getItem(TOKEN);
  const response = await fetch(url, { method, body, signal, headers: token ? { ...headers, Authorization: `Bearer ${token}` } : headers });
  const isOvertaken = response.status === 401 && token !== localStorage.getItem(TOKEN) && !method; // by a sign-in
  if (isOvertaken) return request(url, { headers, signal });
  if (!response.ok) throw new Refusal(response.status, (await response.text()).trim());
  return response;
}

/** @param {string[]} path @param {Options} [options] */
const call = (path, options = {}) => request(`api/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(options.query)}`, options);

/** @param {Blob} credential */
export async function signIn(credential) {
  const { token } = await (await call(["session"], { method: "POST", body: credential })).json();
  localStorage.setItem(TOKEN, token);
}

export const signOut = () => call(["session"], { method: "DELETE" }).finally(forgetSession);

/** Returns whether there was one. */
export function forgetSession() {
  const token = localStorage.getItem(TOKEN);
  localStorage.removeItem(TOKEN);
  return token !== null;
}

/** @param {Record<string, string>} query which channel is open, and which are on the wall @returns {Promise<Report>} */
export const getReport = async (query) => (await call(["report"], { query })).json();

/**
 * Returns one slot, the slots around one, or else the recent ones. A slot is its number or a time in it.
 * @param {string} channel @param {{slot: string} | {around: string}} query @returns {Promise<Slots>}
 */
export const getSlots = async (channel, query) => (await call(["channels", channel], { query })).json();

/** With no channel, returns the cluster's. @param {string} channel @returns {Promise<{incidents: Incident[], silent?: string[]}>} */
export const getIncidents = async (channel) => (await call(channel ? ["channels", channel, "incidents"] : ["incidents"])).json();

/** The call waits for as long as its end is still to come. @param {string} channel @param {{start: string, end: string}} query */
export const getClip = (channel, query) => call(["channels", channel, "clip"], { query, signal: new AbortController().signal });

/**
 * Calls the control API. A change that is repeated with the same key is made once. With an etag, it is made only if nobody else has made one.
 * With isNew, it is made only if the thing does not exist. With lastBreak, a break is fired only if none has been since that one.
 * @param {string} method @param {string[]} path @param {{query?: Record<string, string>, body?: object, key?: string, etag?: string, isNew?: boolean, lastBreak?: string}} [options]
 * @returns {Promise<{body: any, etag: string}>}
 */
export async function control(method, path, { query, body, key, etag, isNew, lastBreak } = {}) {
  const conditions = { ...(etag && { "If-Match": etag }), ...(isNew && { "If-None-Match": "*" }), ...(lastBreak && { "Lockstep-Last-Break": lastBreak }) };
  const headers = { ...(key && { "Idempotency-Key": key }), ...conditions };
  const response = await call(["v1", ...path], { method, query, headers, body: JSON.stringify(body) });
  return { body: await response.json(), etag: response.headers.get("ETag") ?? "" };
}

/** Returns the tag that holds a change to the channel as it is now. @param {string} channel */
export const tagOf = async (channel) => (await control("GET", ["channels", channel])).etag;

/** Returns a channel's blackouts, and its own time. @param {string} channel @returns {Promise<{blackouts: Blackout[], now: string, unconfirmed?: boolean}>} */
export const getBlackouts = async (channel) => (await control("GET", ["channels", channel, "blackouts"])).body;

/**
 * Reads something until it has the voters' word, or that is overdue. It returns the last reading.
 * @template T @param {() => Promise<T>} read @param {(reading: T) => boolean} hasWord
 */
export async function awaitVoters(read, hasWord) {
  const deadline = performance.now() + VOTERS_WORD_MS;
  let reading = await read();
  while (!hasWord(reading) && performance.now() < deadline) {
    await sleep(ASK_AGAIN_MS);
    reading = await read();
  }
  return reading;
}

/** @param {string} site @param {"kill" | "start"} action */
export const controlSite = (site, action) => call(["sites", site, action], { method: "POST" });

/** @param {string} channel @param {URLSearchParams} body */
export const dropInput = (channel, body) => call(["channels", channel, "drop"], { method: "POST", body });
