// What the page shows is in its address, as #CHANNEL or #CHANNEL@TIME, so that Back works and a link can be kept.

/** @returns {{channel: string, at: string}} at is a time or a slot's number, or empty for live */
export function wanted() {
  const [channel, at = ""] = location.hash.slice(1).split("@");
  return { channel, at };
}

/** @param {string} channel @param {string} [at] */
export const addressOf = (channel, at) => (at ? `#${channel}@${at}` : `#${channel}`);

/** Chooses a channel, and brings it into view in a narrow window. @param {string} channel @param {string} [at] */
export function go(channel, at) {
  location.hash = addressOf(channel, at);
  document.getElementById(at ? "slots" : "channel")?.scrollIntoView({ block: "nearest" });
}
