// The console's API. The types follow package status.

/**
 * @typedef {{state: string, reason?: string}} Health
 * @typedef {Health & {name: string, channels: number, version?: string, viewers?: string}} ClusterNode
 * @typedef {Health & {name: string, nodes: ClusterNode[], encoders?: ClusterNode[], needed?: string}} Place
 * @typedef {{site: string, condition: string, detail: string}} Input
 * @typedef {Health & {name: string, edge: number | null, lag_ms: number, inputs?: Input[]}} Channel
 * @typedef {Health & {at: string, sites: Place[], regions: Place[], channels: Channel[], mend?: string, running?: Record<string, boolean>}} Report
 * @typedef {{own: string, chosen: boolean, outranked?: string}} Copy
 * @typedef {{outcome: string, copies: Copy[]}} Track
 * @typedef {{slot: number, start: string, tracks: Track[], why: string[], when?: string[], evidence?: string[]}} Slot
 * @typedef {{channel: string, sites: string[], tracks: string[], slots: Slot[]}} History
 * @typedef {{kind: "gap" | "late" | "cue" | "unheard" | "input" | "blank" | "filled", from: string, to: string, names: string[], what: string}} Incident
 */

const PATIENCE_MS = 10_000;

/** The console answered, and says what is wrong with the request. */
export class Refusal extends Error {}

/** @param {string[]} path @param {RequestInit} [options] @param {Record<string, string>} [query] */
async function call(path, options, query) {
  const url = `api/${path.map(encodeURIComponent).join("/")}?${new URLSearchParams(query)}`;
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw new Refusal((await response.text()).trim());
  return response;
}

/** @returns {Promise<Report>} */
export const getReport = async () => (await call(["report"])).json();

/**
 * Returns one slot, the slots around one, or else the recent ones. A slot is its number or a time in it.
 * @param {string} channel @param {{slot: string} | {around: string}} which @returns {Promise<History>}
 */
export const getHistory = async (channel, which) => (await call(["channels", channel], {}, which)).json();

/** With no channel, returns the cluster's. @param {string} channel @returns {Promise<{incidents: Incident[], silent?: string[]}>} */
export const getIncidents = async (channel) => (await call(channel ? ["channels", channel, "incidents"] : ["incidents"])).json();

/** @param {string} site @param {"kill" | "start"} action */
export const controlSite = (site, action) => call(["sites", site, action], { method: "POST" });

/** @param {string} channel @param {URLSearchParams} body */
export const dropInput = (channel, body) => call(["channels", channel, "drop"], { method: "POST", body });
