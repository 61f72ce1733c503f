// Gives a video element the keys of a channel that has the built-in source of keys.

/** Keys that stay usable, for media that is buffered and not yet played. */
const KEPT = 8;

/** @param {ArrayLike<number>} bytes */
const base64url = (bytes) => btoa(String.fromCharCode(...Array.from(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");

/** @param {HTMLVideoElement} video @param {string} codec */
async function mediaKeysOf(video, codec) {
  if (video.mediaKeys) return video.mediaKeys;
  if (!isSecureContext) throw new Error("a browser decrypts only on a page from localhost or HTTPS");
  const needs = { initDataTypes: ["keyids"], videoCapabilities: [{ contentType: `video/mp4; codecs="${codec}"`, encryptionScheme: "cbcs" }] };
  const mediaKeys = await (await navigator.requestMediaKeySystemAccess("org.w3.clearkey", [needs])).createMediaKeys();
  await video.setMediaKeys(mediaKeys);
  return mediaKeys;
}

/**
 * Returns a function that makes the key at a URL usable. The file's name is the key's id.
 * @param {HTMLVideoElement} video @param {string} codec @param {(url: URL) => Promise<ArrayBuffer>} read
 */
export function clearKey(video, codec, read) {
  /** @type {{url: string, session: MediaKeySession}[]} */
  const keys = [];
  return async (/** @type {URL} */ url) => {
    if (keys.some((key) => key.url === url.href)) return;
    const digits = url.pathname.slice(url.pathname.lastIndexOf("/") + 1, -".key".length);
    const kid = base64url((digits.match(/../g) ?? []).map((pair) => parseInt(pair, 16)));
    const k = base64url(new Uint8Array(await read(url)));
    const json = (/** @type {object} */ value) => new TextEncoder().encode(JSON.stringify(value));
    const session = (await mediaKeysOf(video, codec)).createSession();
    await session.generateRequest("keyids", json({ kids: [kid] }));
    await session.update(json({ keys: [{ kty: "oct", kid, k }] }));
    keys.push({ url: url.href, session });
    if (keys.length > KEPT) await keys.shift()?.session.close();
  };
}
