// The console's API. The types follow package status.

/**
 * @typedef {{state: string, reason?: string}} Health
 * @typedef {Health & {name: string, channels: number, viewers?: string}} ClusterNode
 * @typedef {Health & {name: string, nodes: ClusterNode[]}} Place
 * @typedef {Health & {name: string, edge: number | null, lag_ms: number}} Channel
 * @typedef {Health & {at: string, sites: Place[], regions: Place[], channels: Channel[], running?: Record<string, boolean>}} Report
 * @typedef {{own: string, chosen: boolean}} Copy
 * @typedef {{outcome: string, copies: Copy[]}} Track
 * @typedef {{slot: number, start: string, tracks: Track[], why: string[]}} Slot
 * @typedef {{channel: string, sites: string[], tracks: string[], slots: Slot[]}} History
 */

const PATIENCE_MS = 10_000;

/** @param {string[]} path @param {RequestInit} [options] */
async function call(path, options) {
  const url = `api/${path.map(encodeURIComponent).join("/")}`;
  const response = await fetch(url, { ...options, signal: AbortSignal.timeout(PATIENCE_MS) });
  if (!response.ok) throw new Error((await response.text()).trim());
  return response;
}

/** @returns {Promise<Report>} */
export const getReport = async () => (await call(["report"])).json();

/** @param {string} channel @returns {Promise<History>} */
export const getHistory = async (channel) => (await call(["channels", channel])).json();

/** @param {string} site @param {"kill" | "start"} action */
export const controlSite = (site, action) => call(["sites", site, action], { method: "POST" });

/** @param {string} channel @param {URLSearchParams} body */
export const dropInput = (channel, body) => call(["channels", channel, "drop"], { method: "POST", body });
