// Reads as much of Lockstep's own HLS playlists as the player needs.

const SCREEN_WIDTH = 600;

/** @typedef {{slot: number, url: URL, init: URL, key?: URL, gap: boolean}} Segment */

/** Returns the rendition that is nearest to the screen's size. @param {string} text @param {URL} master */
export function pickVariant(text, master) {
  const variants = [...text.matchAll(/^#EXT-X-STREAM-INF:.*CODECS="([^",]+)(?:.*RESOLUTION=(\d+))?.*\n([^:?\n]+)(?:\?.*)?$/gm)];
  const misfit = (/** @type {string[]} */ variant) => Math.abs(Number(variant[2] ?? 0) - SCREEN_WIDTH);
  const [nearest] = variants.sort((a, b) => misfit(a) - misfit(b));
  if (!nearest) throw new Error("the playlist has no rendition");
  return { codec: nearest[1], playlist: new URL(nearest[3], master) };
}

/** @param {string} text @param {URL} base @returns {Segment[]} */
export function parsePlaylist(text, base) {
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
