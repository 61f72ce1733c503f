// Mends three races in Shaka that no manifest avoids, so that a test of our playlists' gaps can be exact.
// They need it to change its audio and its video at once, as it does between backup regions at a gap.
// See "Faults in the players" in docs/players.md. The names are those of the build that package-lock.json fixes.

/** @type {Record<string, [string, string]>} the text to find, and what replaces it */
const mends = {
  // HlsParser.determineDuration_ takes the window for empty if an update ends while no playlist is open.
  window: ["b=b-c||0;isNaN(a.h.availabilityWindowOverride)", "b=b-c;if(isNaN(b))return;isNaN(a.h.availabilityWindowOverride)"],
  // StreamingEngine.handleStreamingError_ runs once for each variant that was tried, and a late one starts a
  // second fetch of the segment after the gap. Each fetch steps on by a segment.
  fetch: ["case 8:return b.Ma=!1,b.pd=!1,", "case 8:if(b.Ma)return n.return();return b.pd=!1,"],
  // The same handler steps over the gap while the segment before it is being fetched again. That fetch then steps on once more.
  step: ["case 3:if(c.handled||c.code!=1011){n.B(6);break}", "case 3:if(c.handled||c.code!=1011){n.B(6);break}if(b.Ma)return n.return();"],
};

/** @param {string} address of Shaka @returns {Promise<string>} that of a mended copy */
export async function mended(address) {
  let source = await (await fetch(address)).text();
  for (const [name, [fault, mend]] of Object.entries(mends)) {
    if (source.split(fault).length !== 2) throw new Error(`Shaka has changed: see whether it still needs the mend "${name}"`);
    source = source.replace(fault, mend);
  }
  return URL.createObjectURL(new Blob([source], { type: "text/javascript" }));
}
